package storeclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

// lookupEntry returns the entry and the data of the response that sendLookup selects.
func (c *Client) lookupEntry(ctx context.Context, key segment.Key, operation storepb.Operation) (model.Entry, []byte, error) {
	response, err := c.sendLookup(ctx, key, operation, true)
	if err != nil {
		return model.Entry{}, nil, err
	}
	entry, err := decodeResponse(key, response)
	return entry, response.Data, err
}

// IsMissingOnMajority reports whether a majority of the members serves reads and lacks key. It needs no commit.
func (c *Client) IsMissingOnMajority(ctx context.Context, key segment.Key) bool {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	members, encodedKey := c.pool.ListIndexReaders(key), key.AppendTo(nil)
	fanout := transport.Fanout{
		Members: members, RequiredCount: len(members)/2 + 1,
		NewRequest: func(int) *storepb.Request {
			return &storepb.Request{Operation: storepb.Operation_LOOKUP, Key: encodedKey}
		},
		AcceptResponse: func(_ int, response *storepb.Response) bool { return response.Code == storepb.Code_NOT_FOUND },
	}
	return fanout.SendHedged(ctx, c.lookupHedging, 0)
}

// ConfirmEntry is RefreshEntry for a decision that needs the current placement. It fails unless a node passes a read barrier.
func (c *Client) ConfirmEntry(ctx context.Context, key segment.Key) (model.Entry, error) {
	response, err := c.sendLookup(ctx, key, storepb.Operation_REFRESH, false)
	if err != nil {
		return model.Entry{}, err
	}
	return decodeResponse(key, response)
}

// sendLookup returns the first definite response to operation. The placement from a node that cannot commit may be
// stale. If no node has a better answer to REFRESH or RELAY, and acceptsStale is set, the highest revision wins.
func (c *Client) sendLookup(
	ctx context.Context, key segment.Key, operation storepb.Operation, acceptsStale bool,
) (*storepb.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	encodedKey := key.AppendTo(make([]byte, 0, segment.KeySize))
	needsBarrier := operation == storepb.Operation_REFRESH || operation == storepb.Operation_RELAY
	var lastResponse, staleResponse *storepb.Response
	fanout := transport.Fanout{
		RequiredCount: 1,
		NewRequest:    func(int) *storepb.Request { return &storepb.Request{Operation: operation, Key: encodedKey} },
		AcceptResponse: func(_ int, response *storepb.Response) bool {
			lastResponse = response
			isStale := needsBarrier && response.Code == storepb.Code_OK && !response.HasPassedBarrier && len(response.Data) == 0
			if isStale && acceptsStale && (staleResponse == nil || getRevision(response) > getRevision(staleResponse)) {
				staleResponse = response
			}
			return response.Code != storepb.Code_UNAVAILABLE && !isStale
		},
	}
	if err := retryWithBackoff(ctx, func() bool {
		fanout.Members = c.pool.ListIndexReaders(key)
		if fanout.SendHedged(ctx, c.lookupHedging, 0) {
			return true
		}
		lastResponse = cmp.Or(staleResponse, lastResponse)
		return staleResponse != nil
	}); err != nil {
		return nil, newUnavailableError(lastResponse.GetMessage(), err)
	}
	return lastResponse, nil
}

func getRevision(response *storepb.Response) uint32 {
	entry, _ := model.DecodeEntry(response.Entry) // decodeResponse reports a malformed entry.
	return entry.Revision
}

func retryWithBackoff(ctx context.Context, send func() bool) error {
	return wait.NewBackoff(minRetryDelay, maxRetryDelay).Retry(ctx, send)
}

// ErrUnavailable means that no node has given a definite answer in time.
var ErrUnavailable = errors.New("the store is unavailable")

// newUnavailableError wraps the error that ended the retries. lastFailure may be empty.
func newUnavailableError(lastFailure string, retryError error) error {
	return fmt.Errorf("%w: %s: %w", ErrUnavailable, cmp.Or(lastFailure, "no node responds"), retryError)
}

func decodeResponse(key segment.Key, response *storepb.Response) (model.Entry, error) {
	switch response.Code {
	case storepb.Code_OK:
		return model.DecodeEntry(response.Entry)
	case storepb.Code_NOT_FOUND:
		return model.Entry{}, model.ErrNotFound
	case storepb.Code_RETIRED:
		return model.Entry{}, problem.Errorf(problem.VersionGone, "%w", model.ErrRetired)
	case storepb.Code_SERIES_ENDED:
		return model.Entry{}, problem.Errorf(problem.VersionGone, "%w", model.ErrSeriesEnded)
	case storepb.Code_CONDITION_FAILED:
		return model.Entry{}, model.ErrConditionFailed
	case storepb.Code_FULL:
		return model.Entry{}, problem.Errorf(problem.StoreFull, "%s", response.Message)
	default:
		return model.Entry{}, fmt.Errorf("the store rejected the request for %s: %s", key, response.Message)
	}
}
