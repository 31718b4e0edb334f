package workerpb

import (
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/internal/bufferpool"
)

// segmentsTag precedes each element of RemuxResponse.Segments, which is field 1.
const segmentsTag = 1<<3 | byte(protowire.BytesType)

// Codec is the protobuf codec, except for RemuxResponse.Segments. It sends them without a copy and
// then passes them to bufferpool.Put, and receives them into the memory of bufferpool.Get.
var Codec encoding.CodecV2 = codec{encoding.GetCodecV2(grpcproto.Name)}

type codec struct{ encoding.CodecV2 }

func (c codec) Marshal(message any) (mem.BufferSlice, error) {
	response, isResponse := message.(*RemuxResponse)
	if !isResponse {
		return c.CodecV2.Marshal(message)
	}
	var buffers mem.BufferSlice
	for _, data := range response.GetSegments() {
		header := protowire.AppendVarint([]byte{segmentsTag}, uint64(len(data)))
		buffers = append(buffers, mem.SliceBuffer(header), mem.NewBuffer(&data, recyclingPool{}))
	}
	response.Segments = nil
	otherFields, err := proto.Marshal(response)
	return append(buffers, mem.SliceBuffer(otherFields)), err
}

func (c codec) Unmarshal(data mem.BufferSlice, message any) error {
	response, isResponse := message.(*RemuxResponse)
	if !isResponse {
		return c.CodecV2.Unmarshal(data, message)
	}
	reader := data.Reader()
	defer reader.Close()
	for reader.Remaining() > 0 {
		if tag, _ := reader.ReadByte(); tag != segmentsTag {
			otherFields := append([]byte{tag}, make([]byte, reader.Remaining())...)
			_, _ = io.ReadFull(reader, otherFields[1:])
			return proto.UnmarshalOptions{Merge: true}.Unmarshal(otherFields, response)
		}
		length, err := binary.ReadUvarint(reader)
		if err != nil || length > uint64(reader.Remaining()) {
			return fmt.Errorf("a segment of a remux response has length %d, expected at most %d", length, reader.Remaining())
		}
		received := bufferpool.Get(int(length))
		_, _ = io.ReadFull(reader, received) // The bytes are in memory.
		response.Segments = append(response.Segments, received)
	}
	return nil
}

// frameBytes is the size of gRPC's HTTP/2 data frames.
const frameBytes = 16 << 10

// FramePool holds the frames of received responses. Unlike gRPC's default, it does not zero them before they are overwritten.
var FramePool mem.BufferPool = &framePool{}

type framePool struct{ frames sync.Pool }

func (p *framePool) Get(length int) *[]byte {
	frame, _ := p.frames.Get().(*[]byte)
	if frame == nil || length > frameBytes {
		frame = new(make([]byte, max(length, frameBytes)))
	}
	*frame = (*frame)[:length]
	return frame
}

func (p *framePool) Put(frame *[]byte) {
	if cap(*frame) == frameBytes {
		p.frames.Put(frame)
	}
}

// recyclingPool passes the buffers that gRPC frees to package bufferpool.
type recyclingPool struct{ mem.NopBufferPool }

func (recyclingPool) Put(buffer *[]byte) { bufferpool.Put(*buffer) }
