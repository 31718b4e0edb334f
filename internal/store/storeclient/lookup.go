package storeclient

import (
	"cmp"
	"context"
	"fmt"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/placement"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

// lookupEntry returns the entry and the data of the first definite response to operation.
func (c *Client) lookupEntry(ctx context.Context, key segment.Key, operation storepb.Operation) (model.Entry, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	encodedKey := key.AppendTo(make([]byte, 0, segment.KeySize))
	var lastResponse *storepb.Response
	fanout := transport.Fanout{
		RequiredCount: 1,
		NewRequest:    func(int) *storepb.Request { return &storepb.Request{Operation: operation, Key: encodedKey} },
		AcceptResponse: func(_ int, response *storepb.Response) bool {
			lastResponse = response
			return response.Code != storepb.Code_UNAVAILABLE
		},
	}
	if err := retryWithBackoff(ctx, func() bool {
		fanout.Members = placement.RotateByKey(c.pool.GetMembers(), key)
		return fanout.SendHedged(ctx, c.lookupHedging, 0)
	}); err != nil {
		return model.Entry{}, nil, newUnavailableError(lastResponse.GetMessage(), err)
	}
	entry, err := decodeResponse(key, lastResponse)
	return entry, lastResponse.Data, err
}

func retryWithBackoff(ctx context.Context, send func() bool) error {
	return wait.NewBackoff(minRetryDelay, maxRetryDelay).Retry(ctx, send)
}

// newUnavailableError wraps the error that ended the retries. lastFailure may be empty.
func newUnavailableError(lastFailure string, retryError error) error {
	return fmt.Errorf("the store is unavailable: %s: %w", cmp.Or(lastFailure, "no node responds"), retryError)
}

func decodeResponse(key segment.Key, response *storepb.Response) (model.Entry, error) {
	switch response.Code {
	case storepb.Code_OK:
		return model.DecodeEntry(response.Entry)
	case storepb.Code_NOT_FOUND:
		return model.Entry{}, model.ErrNotFound
	case storepb.Code_RETIRED:
		return model.Entry{}, problem.Errorf(problem.VersionGone, "%w", model.ErrRetired)
	case storepb.Code_FULL:
		return model.Entry{}, problem.Errorf(problem.StoreFull, "%s", response.Message)
	default:
		return model.Entry{}, fmt.Errorf("the store rejected the request for %s: %s", key, response.Message)
	}
}
