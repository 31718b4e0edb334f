package transport

import (
	"encoding/binary"
	"fmt"
	"io"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/api/storepb"
)

const (
	codecName        = "playhead-exchange-v1"
	lengthPrefixSize = 4
)

func init() { encoding.RegisterCodecV2(batchCodec{}) }

// batchCodec encodes a batch as length-prefixed sections: the protobuf message
// without its data fields, and then each data field. Data is not copied when it
// is sent, and once when it is received. The protobuf codec would copy it three times.
type batchCodec struct{}

func (batchCodec) Name() string { return codecName }

func listDataFields(batch any) (fields []*[]byte) {
	switch batch := batch.(type) {
	case *storepb.RequestBatch:
		for _, request := range batch.Requests {
			fields = append(fields, &request.Data)
		}
	case *storepb.ResponseBatch:
		for _, response := range batch.Responses {
			fields = append(fields, &response.Data)
		}
	}
	return fields
}

// Marshal clears the data fields of batch.
func (batchCodec) Marshal(batch any) (mem.BufferSlice, error) {
	fields := listDataFields(batch)
	buffers := make(mem.BufferSlice, 2*(len(fields)+1))
	prefixes := make([]byte, lengthPrefixSize*(len(fields)+1))
	setSection := func(number int, section []byte) {
		prefix := prefixes[number*lengthPrefixSize:][:lengthPrefixSize]
		binary.BigEndian.PutUint32(prefix, uint32(len(section)))
		buffers[2*number], buffers[2*number+1] = mem.SliceBuffer(prefix), mem.SliceBuffer(section)
	}
	for offset, field := range fields {
		setSection(offset+1, *field)
		*field = nil
	}
	header, err := proto.Marshal(batch.(proto.Message))
	setSection(0, header)
	return buffers, err
}

func (batchCodec) Unmarshal(encoded mem.BufferSlice, batch any) error {
	reader := encoded.Reader()
	defer reader.Close()
	header, err := readSection(reader)
	if err != nil {
		return err
	}
	if err := proto.Unmarshal(header, batch.(proto.Message)); err != nil {
		return err
	}
	for _, field := range listDataFields(batch) {
		if *field, err = readSection(reader); err != nil {
			return err
		}
	}
	return nil
}

// readSection allocates each section separately, so that a cached object does not retain its whole batch.
func readSection(reader *mem.Reader) ([]byte, error) {
	var prefix [lengthPrefixSize]byte
	if count, _ := reader.Read(prefix[:]); count < lengthPrefixSize {
		return nil, io.ErrUnexpectedEOF
	}
	size := int(binary.BigEndian.Uint32(prefix[:]))
	if size > reader.Remaining() {
		return nil, fmt.Errorf("a section has %d bytes, but only %d remain in the batch", size, reader.Remaining())
	}
	section := make([]byte, size)
	_, err := io.ReadFull(reader, section)
	return section, err
}
