package slicerpc

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/sealed"
)

// heartbeatInterval exceeds the usual time to read a slice, so most calls have one response.
const heartbeatInterval = 75 * time.Millisecond

// Server implements workerpb.SliceServiceServer.
type Server struct {
	workerpb.UnimplementedSliceServiceServer

	Holder *sealed.SliceHolder
}

// Load implements workerpb.SliceServiceServer.
func (s Server) Load(request *workerpb.SealedMessage, stream grpc.ServerStreamingServer[workerpb.SealedMessage]) error {
	var response []byte
	done := make(chan error, 1)
	go func() {
		var err error
		response, err = s.Holder.AnswerRequest(stream.Context(), request.GetData())
		done <- err
	}()
	for {
		select {
		case err := <-done:
			if err != nil {
				return status.Error(codes.FailedPrecondition, err.Error())
			}
			return stream.Send(&workerpb.SealedMessage{Data: response})
		case <-time.After(heartbeatInterval):
			if err := stream.Send(&workerpb.SealedMessage{}); err != nil {
				return err
			}
		}
	}
}

// GetCiphertext implements workerpb.SliceServiceServer.
func (s Server) GetCiphertext(_ context.Context, request *workerpb.CiphertextRequest) (*workerpb.Ciphertext, error) {
	var id sealed.SliceID
	copy(id[:], request.GetSliceId())
	within := source.Range{Start: request.GetStart(), End: request.GetEnd()}
	return &workerpb.Ciphertext{Data: s.Holder.FindCiphertext(id, within)}, nil
}
