package storeclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/bufferpool"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/upload"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/placement"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

// The resend delays apply after a node has reported a failure.
const (
	minResendDelay = 100 * time.Millisecond
	maxResendDelay = 400 * time.Millisecond
)

// ErrEpochEnded means that no node that can commit has been connected since Content.Epoch.
var ErrEpochEnded = errors.New("the store may have been restored during the publish")

// maxSlack keeps the age of a request within its 32 bits.
const maxSlack = time.Hour

// Publish makes data the object of key unless the key already has one, and
// returns the entry that holds the key. It retries until ctx ends, except after
// ErrRetired and, unless a cold tier may free space, problem.StoreFull.
// The caller must not modify data afterwards,
// because an abandoned request may still be queued.
func (c *Client) Publish(
	ctx context.Context, key segment.Key, data []byte, isSealed bool,
) (winner model.Entry, isWinner bool, err error) {
	return c.PublishContent(ctx, key, Content{Data: data, IsSealed: isSealed})
}

// PublishContent is Publish with all options.
func (c *Client) PublishContent(
	ctx context.Context, key segment.Key, content Content,
) (winner model.Entry, isWinner bool, err error) {
	data := content.Data
	if content.IsSealed {
		if c.config.Sealer == nil {
			return model.Entry{}, false, fmt.Errorf("no segment key is configured to seal %s", key)
		}
		if data, err = c.config.Sealer.Seal(key, data); err != nil {
			return model.Entry{}, false, fmt.Errorf("seal %s: %w", key, err)
		}
	}
	if err := storepb.CheckSizes(len(data), content.Provenance); err != nil {
		return model.Entry{}, false, fmt.Errorf("publish %s: %w", key, err)
	}
	p := &publication{Client: c, content: content, object: upload.Object{
		Key: key, Upload: model.UploadID(rand.Uint64()), Data: data, Priority: storepb.Priority_URGENT,
		DueTime: time.Now().Add(min(content.Slack, maxSlack)), Series: content.Series,
	}}
	if content.IsDeferrable {
		p.object.Priority = storepb.Priority_DEFERRABLE
	}
	if winner, err = p.retryAttempts(ctx); content.IsSealed && p.isDataUnused {
		defer bufferpool.Put(data)
	}
	if winner.Revision > 0 {
		// A recode between two attempts has replaced the upload ID.
		return winner, winner.Digest == segment.ComputeDigest(data), nil
	}
	return winner, err == nil && winner.Placement.Upload == p.object.Upload, err
}

// publication is the state that the attempts of one publish share.
type publication struct {
	*Client
	content   Content
	object    upload.Object
	getDigest func() segment.Digest
	// upload is nil until this client writes shards. processIDs, indexed by node ID, were recorded before its first write.
	upload        *upload.Upload
	processIDs    [model.MaxNodeCount + 1]uint64
	hasEpochEnded bool
	// isDataUnused means that the only attempt has a receipt for each of its writes, and has computed the digest.
	isDataUnused bool
	attemptCount int
	// attemptCounts, indexed by node ID, counts the attempts that ended at each coordinator.
	attemptCounts [model.MaxNodeCount + 1]int
}

func (p *publication) retryAttempts(ctx context.Context) (model.Entry, error) {
	// A coordinator batches the copies of small objects. The client has nothing to batch them with.
	sendAttempt := p.sendToCoordinator
	if len(p.object.Data) > storepb.MaxUngrantedBytes && !p.config.UsesCoordinator && !p.content.UsesCoordinator {
		sendAttempt = p.writeAndCommit
		p.getDigest = sync.OnceValue(func() segment.Digest { return segment.ComputeDigest(p.object.Data) })
		go p.getDigest()
	}
	var lastFailure *storepb.Response
	for backoff := wait.NewBackoff(minResendDelay, maxResendDelay); ctx.Err() == nil; _ = backoff.Sleep(ctx) {
		p.attemptCount, p.isDataUnused = p.attemptCount+1, false
		switch response := sendAttempt(ctx); {
		case p.hasEpochEnded:
			return model.Entry{}, ErrEpochEnded
		case response == nil:
		// NOT_FOUND follows KEY_TAKEN if the store was restored in between.
		case response.Code == storepb.Code_UNAVAILABLE || response.Code == storepb.Code_NOT_FOUND,
			response.Code == storepb.Code_FULL && p.mayFreeSpace():
			lastFailure = response
		default:
			return decodeResponse(p.object.Key, response)
		}
	}
	if lastFailure.GetCode() == storepb.Code_FULL && !p.isFreeingSpace() {
		return decodeResponse(p.object.Key, lastFailure)
	}
	if err := p.CheckReadiness(); err != nil {
		return model.Entry{}, newUnavailableError(err.Error(), ctx.Err())
	}
	return model.Entry{}, newUnavailableError(lastFailure.GetMessage(), ctx.Err())
}

func (p *publication) newRequest(operation storepb.Operation) *storepb.Request {
	request := &storepb.Request{
		Operation: operation, Key: p.object.Key.AppendTo(make([]byte, 0, segment.KeySize)), Upload: uint64(p.object.Upload),
		IsSealed: p.content.IsSealed, Provenance: p.content.Provenance,
		Priority: p.object.Priority, AgeMilliseconds: storepb.ComputeAge(p.object.DueTime),
	}
	if p.content.AbsentKey != nil {
		request.AbsentKey = p.content.AbsentKey.AppendTo(nil)
	}
	return request
}

// listMembersByKey puts the nodes that would end the epoch last. Before them come the coordinators
// of failed attempts, because a node that can commit may still reach too few others to store the object.
func (p *publication) listMembersByKey() []transport.Member {
	var current, reconnected []transport.Member
	members := placement.OrderByKey(p.pool.GetMembers(), p.object.Key)
	slices.SortStableFunc(members, func(left, right transport.Member) int {
		return p.attemptCounts[left.ID] - p.attemptCounts[right.ID]
	})
	for _, member := range members {
		if p.isAfterEpoch(member) {
			reconnected = append(reconnected, member)
		} else {
			current = append(current, member)
		}
	}
	return append(current, reconnected...)
}

func (p *publication) isAfterEpoch(member transport.Member) bool {
	return p.content.Epoch != nil && member.HasReconnectedSince(*p.content.Epoch)
}

// checkEpoch returns request, which has a ProcessId, or nil if member must not commit it.
func (p *publication) checkEpoch(member transport.Member, request *storepb.Request) *storepb.Request {
	if p.hasEpochEnded = p.isAfterEpoch(member); p.hasEpochEnded {
		return nil
	}
	return request
}

// sendToCoordinator has one node write the shards. It returns nil if ctx ends first.
func (p *publication) sendToCoordinator(ctx context.Context) *storepb.Response {
	var coordinator model.NodeID
	defer func() { p.attemptCounts[coordinator]++ }()
	return p.pool.CallCoordinator(ctx, p.listMembersByKey, func(member transport.Member) *storepb.Request {
		coordinator = member.ID
		request := p.object.AddSeries(p.newRequest(storepb.Operation_PUBLISH))
		request.Data, request.Checksum = p.object.Data, storepb.ComputeChecksum(p.object.Data)
		request.ProcessId = member.GetLastState().GetProcessId()
		return p.checkEpoch(member, request)
	})
}

// writeAndCommit writes the missing shards from this process. It may return nil if ctx ends first.
func (p *publication) writeAndCommit(ctx context.Context) *storepb.Response {
	if _, err := p.pool.WaitUntilWritable(ctx); err != nil {
		return nil
	}
	if p.upload == nil {
		p.upload = p.writer.NewUpload(p.object)
		for _, member := range p.pool.GetMembers() {
			p.processIDs[member.ID] = member.GetLastState().GetProcessId()
		}
	}
	written, err := p.upload.WriteShards(ctx)
	switch {
	case err == nil:
		return p.commitUpload(ctx, written)
	case errors.Is(err, upload.ErrUnreachable):
		return p.sendToCoordinator(ctx) // A fault of this client's links must not lower k.
	case errors.Is(err, upload.ErrKeyTaken):
		return p.pool.CallCoordinator(ctx, p.listMembersByKey,
			func(transport.Member) *storepb.Request { return p.newRequest(storepb.Operation_REFRESH) })
	case errors.Is(err, model.ErrSeriesEnded):
		return &storepb.Response{Code: storepb.Code_SERIES_ENDED}
	case errors.Is(err, model.ErrFull):
		return storepb.NewFailure(storepb.Code_FULL, "%v", err)
	default:
		return storepb.NewFailure(storepb.Code_UNAVAILABLE, "%v", err)
	}
}

func (p *publication) commitUpload(ctx context.Context, written model.Upload) *storepb.Response {
	digest := p.getDigest()
	p.isDataUnused = p.attemptCount == 1 && !p.upload.MayBeSending()
	commit := written.AppendTo(digest[:])
	response := p.pool.CallCoordinator(ctx, p.listCommitters, func(member transport.Member) *storepb.Request {
		request := p.newRequest(storepb.Operation_COMMIT)
		request.Commit, request.Size, request.ProcessId = commit, uint32(len(p.object.Data)), p.processIDs[member.ID]
		return p.checkEpoch(member, request)
	})
	if stale := model.NodeSet(response.GetStaleNodes()); stale == model.AllNodes {
		p.upload = nil
	} else {
		p.upload.DiscardReceipts(stale)
	}
	return response
}

// listCommitters puts the leader first, which saves a round trip, and the nodes that would reject the receipts last.
func (p *publication) listCommitters() []transport.Member {
	getRank := func(member transport.Member) int {
		switch state := member.GetState(); {
		case state.GetProcessId() != p.processIDs[member.ID] || p.isAfterEpoch(member):
			return 2
		case state.GetLeaderId() != uint32(member.ID):
			return 1
		default:
			return 0
		}
	}
	members := p.listMembersByKey()
	slices.SortStableFunc(members, func(left, right transport.Member) int { return getRank(left) - getRank(right) })
	return members
}
