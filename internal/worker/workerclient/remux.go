package workerclient

import (
	"context"
	"time"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// routingPeriod is the media time of a title that goes to one worker, which then has its index
	// and source blocks cached. It is short enough to spread a popular title over many workers.
	routingPeriod = time.Minute
	// workerPollInterval applies while no worker is reachable.
	workerPollInterval = 50 * time.Millisecond
	probeTimeout       = 8 * time.Second
)

// Remux returns the segment of request, which starts at position, and whether this call made it ready.
// It tries other workers while they are slow or unreachable, until ctx is done.
// It fails with media.ErrNeedsEncode if the segment cannot be copied.
func (p *Pool) Remux(
	ctx context.Context, request *workerpb.RemuxRequest, position time.Duration,
) (built storeclient.Object, isCommitted bool, err error) {
	key := request.GetTitle().Decode().Key(segment.Track(request.GetTrack()), request.GetIndex())
	routingHash := uint64(key.Title.Version) + uint64(position/routingPeriod)
	for err == nil {
		var response *workerpb.RemuxResponse
		if response, err = p.sendHedged(ctx, request, key, routingHash); response.GetNeedsEncode() {
			return built, false, media.ErrNeedsEncode
		} else if response != nil {
			built, err = p.openResponse(key, response)
			return built, response.GetIsCommitted(), err
		} else if err == nil {
			err = wait.Sleep(ctx, workerPollInterval)
		}
	}
	return built, false, err
}

func (p *Pool) openResponse(key segment.Key, response *workerpb.RemuxResponse) (built storeclient.Object, err error) {
	if built.Data, built.IsSealed = response.GetData(), response.GetIsSealed(); built.IsSealed && p.unsealer == nil {
		err = problem.Errorf(problem.WrongKey, "%s is sealed and no segment key is configured", key)
	} else if built.IsSealed {
		built.Data, err = p.unsealer.OpenInPlace(key, built.Data)
	}
	epoch := segment.Epoch(response.GetEpoch())
	built.Digest, built.Epochs = segment.ComputeDigest(built.Data), segment.EpochRange{First: epoch, Last: epoch}
	return built, err
}

// StartProbe asks a worker to probe title at once, unless such a call is in progress. The caller also demands the probe.
func (p *Pool) StartProbe(title segment.TitleRef) {
	p.probes.DoChan(title.String(), func() (any, error) {
		member := p.selectWorker(uint64(title.Version), nil)
		if member == nil {
			return nil, nil
		}
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		return workerpb.NewRemuxServiceClient(member.connection).Probe(ctx, schedulerpb.EncodeTitleRef(title))
	})
}
