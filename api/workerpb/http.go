// Package workerpb holds the messages and calls that gateways and workers send to a worker.
package workerpb

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"strconv"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/internal/bufferpool"
)

// A remux is a POST of a RemuxRequest. The response is a length-delimited RemuxResponse, followed by its segments.
const (
	remuxPath                        = "/remux"
	maxRequestBytes, maxSegmentBytes = 64 << 10, 64 << 20
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum binds an unsealed segment to its digest, as the tag of a sealed one does.
// It costs a tenth as much as that digest.
func ComputeChecksum(data, digest []byte) uint32 {
	return crc32.Update(crc32.Checksum(data, castagnoliTable), castagnoliTable, digest)
}

// RemuxHandler serves CallRemux. It passes the segments of each response to bufferpool.Put.
type RemuxHandler func(ctx context.Context, request *RemuxRequest) (*RemuxResponse, error)

// ServeHTTP implements http.Handler.
func (h RemuxHandler) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	request, response := &RemuxRequest{}, &RemuxResponse{}
	body, err := io.ReadAll(http.MaxBytesReader(writer, httpRequest.Body, maxRequestBytes))
	if err == nil {
		err = proto.Unmarshal(body, request)
	}
	if err == nil {
		response, err = h(httpRequest.Context(), request)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	segments, byteCount := response.GetSegments(), 0
	response.Segments = nil
	for _, data := range segments {
		response.SegmentLengths, byteCount = append(response.SegmentLengths, uint32(len(data))), byteCount+len(data)
	}
	var header bytes.Buffer
	_, _ = protodelim.MarshalTo(&header, response) // After a failure, the caller cannot parse the response.
	writer.Header()["Content-Length"] = []string{strconv.Itoa(header.Len() + byteCount)}
	writer.Header()["Content-Type"] = []string{"application/octet-stream"}
	_, _ = writer.Write(header.Bytes())
	for _, data := range segments {
		_, _ = writer.Write(data)
		bufferpool.Put(data)
	}
}

// CallRemux calls the RemuxHandler at address. It receives the segments into the memory of bufferpool.Get.
func CallRemux(ctx context.Context, transport http.RoundTripper, address string, request *RemuxRequest) (*RemuxResponse, error) {
	body, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://worker"+remuxPath, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	// The empty key lets net/http repeat a request whose idle connection was closed.
	httpRequest.URL.Host, httpRequest.Header["Idempotency-Key"] = address, nil
	httpResponse, err := transport.RoundTrip(httpRequest)
	if err != nil {
		return nil, err
	}
	defer httpResponse.Body.Close()
	if httpResponse.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("worker %s has answered a remux with status %d", address, httpResponse.StatusCode)
	}
	// The smallest buffer passes the reads of segments through.
	reader, response := bufio.NewReaderSize(httpResponse.Body, 0), &RemuxResponse{}
	if err := protodelim.UnmarshalFrom(reader, response); err != nil {
		return nil, err
	}
	for _, length := range response.GetSegmentLengths() {
		if length > maxSegmentBytes {
			return nil, fmt.Errorf("worker %s has sent a segment of %d bytes, expected at most %d", address, length, maxSegmentBytes)
		}
		data := bufferpool.Get(int(length))
		if _, err := io.ReadFull(reader, data); err != nil {
			return nil, err
		}
		response.Segments = append(response.Segments, data)
	}
	return response, nil
}
