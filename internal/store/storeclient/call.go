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
)

// entryCall is a request that any one node answers with the entry of key.
type entryCall struct {
	pool         *transport.Pool
	key          segment.Key
	latency      *transport.LatencyEstimator
	template     *storepb.Request
	requestCount int
	lastResponse *storepb.Response
}

func (c *Client) newEntryCall(key segment.Key, latency *transport.LatencyEstimator, template *storepb.Request) *entryCall {
	template.Key = key.AppendTo(make([]byte, 0, segment.KeySize))
	return &entryCall{pool: c.pool, key: key, latency: latency, template: template}
}

// sendAttempt reports whether a node gave a definite response. routingKey selects the node that is asked first.
func (c *entryCall) sendAttempt(ctx context.Context, routingKey segment.Key) bool {
	fanout := transport.Fanout{
		Members: placement.RotateByKey(c.pool.GetMembers(), routingKey), RequiredCount: 1, NewRequest: c.newRequest,
		AcceptResponse: func(_ int, response *storepb.Response) bool {
			c.lastResponse = response
			return response.Code != storepb.Code_UNAVAILABLE
		},
	}
	return fanout.SendHedged(ctx, c.latency, len(c.template.Data))
}

func (c *entryCall) newRequest(int) *storepb.Request {
	c.requestCount++
	template := c.template
	return &storepb.Request{
		Operation: template.Operation, Key: template.Key, IsRepeated: c.requestCount > 1, Upload: template.Upload,
		Data: template.Data, Checksum: template.Checksum, IsSealed: template.IsSealed, Provenance: template.Provenance,
	}
}

// decodeResult returns the entry and the data of the definite response. retryError is the error that ended the attempts.
func (c *entryCall) decodeResult(retryError error) (model.Entry, []byte, error) {
	if retryError != nil {
		cause := cmp.Or(c.lastResponse.GetMessage(), "no node responds")
		return model.Entry{}, nil, fmt.Errorf("the store is unavailable: %s: %w", cause, retryError)
	}
	entry, err := decodeResponse(c.key, c.lastResponse)
	return entry, c.lastResponse.Data, err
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
