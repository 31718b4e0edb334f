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

func getHeartbeatInterval(request *workerpb.LoadRequest) time.Duration {
	return heartbeatInterval + time.Duration(request.GetExtraHeartbeatIntervalMs())*time.Millisecond
}

// Server implements workerpb.SliceServiceServer.
type Server struct {
	workerpb.UnimplementedSliceServiceServer

	Holder *sealed.SliceHolder
	// Client relays calls.
	Client *Client
	// ShouldRefuseCiphertext reports whether the worker has no CPU time to spare for transfers.
	ShouldRefuseCiphertext func() bool
}

// Load implements workerpb.SliceServiceServer.
func (s Server) Load(request *workerpb.LoadRequest, stream grpc.ServerStreamingServer[workerpb.SealedMessage]) error {
	var response []byte
	done := make(chan error, 1)
	go func() {
		var err error
		response, err = s.answerRequest(stream.Context(), request)
		done <- err
	}()
	for {
		select {
		case err := <-done:
			if err != nil {
				return err
			}
			return stream.Send(&workerpb.SealedMessage{Data: response})
		case <-time.After(getHeartbeatInterval(request)):
			if err := stream.Send(&workerpb.SealedMessage{}); err != nil {
				return err
			}
		}
	}
}

func (s Server) answerRequest(ctx context.Context, request *workerpb.LoadRequest) ([]byte, error) {
	if address := request.GetOwnerAddress(); address != "" {
		return s.Client.callLoad(ctx, address,
			&workerpb.LoadRequest{Data: request.GetData(), ExtraHeartbeatIntervalMs: request.GetExtraHeartbeatIntervalMs()})
	}
	response, err := s.Holder.AnswerRequest(ctx, request.GetData())
	if err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	return response, nil
}

// GetCiphertext implements workerpb.SliceServiceServer.
func (s Server) GetCiphertext(ctx context.Context, request *workerpb.CiphertextRequest) (*workerpb.Ciphertext, error) {
	if address := request.GetOwnerAddress(); address != "" {
		request.OwnerAddress = ""
		return s.Client.callGetCiphertext(ctx, address, request)
	}
	if s.ShouldRefuseCiphertext() {
		return &workerpb.Ciphertext{}, nil
	}
	var id sealed.SliceID
	copy(id[:], request.GetSliceId())
	within := source.Range{Start: request.GetStart(), End: request.GetEnd()}
	return &workerpb.Ciphertext{Data: s.Holder.FindCiphertext(id, within)}, nil
}
