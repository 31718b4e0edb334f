package workerclient

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/stage"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// routingPeriod is the media time of a title that goes to one worker, which then has its index
	// and source blocks cached. It is short enough to spread a popular title over many workers.
	routingPeriod = time.Minute
	// workerPollInterval applies while no worker is reachable.
	workerPollInterval = 50 * time.Millisecond
)

// Result is the response of a worker.
type Result struct {
	// Segments are verified against their digests, and the caller owns their memory. A split pair has none.
	Segments []storeclient.Object
	// IsCommitted means that this call has made them ready.
	IsCommitted bool
	CommitTime  time.Duration
	// TransferTime is the time outside the worker, beyond the latency of an idle network. It is zero without Segments.
	TransferTime time.Duration
}

type overdueHookKey struct{}

type overdueHook struct {
	delay time.Duration
	call  func()
}

// WithOverdueHook makes Remux run call once a response has been arriving for delay longer than on an idle network.
func WithOverdueHook(ctx context.Context, delay time.Duration, call func()) context.Context {
	return context.WithValue(ctx, overdueHookKey{}, overdueHook{delay, call})
}

// Remux returns the segments of request, which start at position.
// It tries other workers while they are slow or unreachable, until ctx is done.
// It fails with media.ErrNeedsEncode if the segment cannot be copied.
func (p *Pool) Remux(ctx context.Context, request *workerpb.RemuxRequest, position time.Duration) (result Result, err error) {
	key := request.GetTitle().Decode().Key(segment.Track(request.GetTrack()), request.GetIndex())
	routingHash := uint64(key.Title.Version) + uint64(position/routingPeriod)
	request = proto.CloneOf(request)
	request.FailsOnDamage = key.Track.IsPair() && len(request.GetStoredDigests()) == 0
	for err == nil {
		var response *workerpb.RemuxResponse
		if response, err = p.sendHedged(ctx, request, key, routingHash); response.GetNeedsEncode() {
			return result, media.ErrNeedsEncode
		} else if response != nil {
			result.IsCommitted, result.CommitTime = response.GetIsCommitted(), time.Duration(response.GetCommitTimeUs())*time.Microsecond
			result.TransferTime = stage.DecodeTimes(response.GetStagesUs())[stage.RemuxTransfer]
			result.Segments, err = p.openResponse(key, response)
			return result, err
		}
		if request.GetFailsOnDamage() && problem.GetCode(err) == problem.SourceDamaged {
			request.FailsOnDamage, err = false, nil // The damage is confirmed, so a worker may split the pair.
		} else if err == nil {
			err = wait.Sleep(ctx, workerPollInterval)
		}
	}
	return result, err
}

func (p *Pool) openResponse(key segment.Key, response *workerpb.RemuxResponse) (built []storeclient.Object, err error) {
	tracks, epoch := key.Track.ListMembers(), segment.Epoch(response.GetEpoch())
	if count := len(response.GetSegments()); count == 0 && key.Track.IsPair() {
		return nil, nil
	} else if count != len(tracks) || count != len(response.GetDigests()) {
		return nil, fmt.Errorf("the response for %s has %d segments and %d digests, expected %d",
			key, count, len(response.GetDigests()), len(tracks))
	}
	for offset, data := range response.GetSegments() {
		object := storeclient.Object{Data: data, IsSealed: response.GetIsSealed()}
		object.Epochs = segment.EpochRange{First: epoch, Last: epoch}
		copy(object.Digest[:], response.GetDigests()[offset])
		switch key.Track = tracks[offset]; {
		case object.IsSealed && p.unsealer == nil:
			err = problem.Errorf(problem.WrongKey, "%s is sealed and no segment key is configured", key)
		case object.IsSealed:
			object.Data, err = p.unsealer.OpenWithDigest(key, object.Digest, data)
		case offset >= len(response.GetChecksums()) ||
			workerpb.ComputeChecksum(data, object.Digest[:]) != response.GetChecksums()[offset]:
			err = problem.Errorf(problem.Busy, "%s differs from the checksum that its worker has computed", key)
		}
		if err != nil {
			return nil, err
		}
		built = append(built, object)
	}
	return built, nil
}
