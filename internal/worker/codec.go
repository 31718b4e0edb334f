package worker

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/bufferpool"
)

var remuxDataField = new(workerpb.RemuxResponse).ProtoReflect().Descriptor().Fields().ByName("data").Number()

// remuxCodec is the protobuf codec, except that it takes the Data of a
// sealed workerpb.RemuxResponse without a copy, and recycles it after the write.
type remuxCodec struct{ encoding.CodecV2 }

func (c remuxCodec) Marshal(message any) (mem.BufferSlice, error) {
	response, _ := message.(*workerpb.RemuxResponse)
	if !response.GetIsSealed() { // A publish can still be sending unsealed data.
		return c.CodecV2.Marshal(message)
	}
	data := response.GetData()
	response.Data = nil
	header, err := proto.Marshal(response)
	header = protowire.AppendVarint(protowire.AppendTag(header, remuxDataField, protowire.BytesType), uint64(len(data)))
	return mem.BufferSlice{mem.SliceBuffer(header), mem.NewBuffer(&data, recyclingPool{})}, err
}

// recyclingPool passes the buffers that gRPC frees to package bufferpool.
type recyclingPool struct{ mem.NopBufferPool }

func (recyclingPool) Put(buffer *[]byte) { bufferpool.Put(*buffer) }
