package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

var bodyBuffers, prefixBuffers = sync.Pool{New: newBuffer}, sync.Pool{New: newBuffer}

func newBuffer() any { return new([]byte) }

// StartFetch implements viewer.Service. A fetch needs the title, and then the video and the default audio in parallel.
func (r *replay) StartFetch(fetch *viewer.Fetch) {
	if fetch.Viewer == nil {
		r.requests.Go(func() { r.downloadSegment(fetch) })
		return
	}
	session, id, start := r.getSession(fetch.Viewer), fetch.Segment, time.Now()
	ctx, cancel := context.WithCancel(r.ctx)
	session.fetchCancels[fetch] = cancel
	var cmcd string
	if r.Player.HasCMCD {
		cmcd = fetch.Viewer.FormatCMCD()
	}
	r.startRequest(func() {
		defer cancel()
		title := r.waitForTitle(ctx, session, id.TitleIndex)
		if title == nil {
			return
		}
		audioTracks := title.AudioTracks
		if id.Track = r.selectTrack(title, id.Track); id.Track == segment.TrackOriginal && title.Original != nil {
			audioTracks = title.Original.AudioTracks
		}
		rendition := findRendition(title, id.Track)
		if rendition == nil {
			r.results <- func() { r.recorder.AddViolation(fmt.Sprintf("title %.80q has no rendition %s", title.ID, id.Track)) }
			return
		}
		latencies := viewer.Latencies{Title: time.Since(start)}
		var audioRequest sync.WaitGroup
		var wasAudioCold bool
		if audio := findDefaultTrack(audioTracks); audio != nil {
			audioRequest.Go(func() {
				audioID := id
				audioID.Track, _ = segment.ParseTrack(audio.Name)
				wasAudioCold = r.fetchStep(ctx, session, audioID, audio, cmcd)
				latencies.Audio = time.Since(start)
			})
		}
		wasCold := r.fetchStep(ctx, session, id, rendition, cmcd)
		latencies.Video = time.Since(start)
		if audioRequest.Wait(); ctx.Err() == nil {
			r.results <- func() {
				delete(session.fetchCancels, fetch)
				fetch.Latencies = latencies
				r.population.Deliver(fetch, wasCold || wasAudioCold)
			}
		}
	})
}

// downloadSegment repeats a request of the download tool until it succeeds or the trace ends.
func (r *replay) downloadSegment(fetch *viewer.Fetch) {
	ctx, cancel := context.WithDeadline(r.ctx, r.start.Add(r.Trace.Duration))
	defer cancel()
	rendition := findRendition(r.titles[fetch.Segment.TitleIndex].document, fetch.Segment.Track)
	request := client.SegmentRequest{URL: rendition.FormatSegmentURL(int(fetch.Segment.Index)), SessionID: fetch.DownloadSession}
	for ctx.Err() == nil {
		_, err := r.downloadClient.GetSegment(ctx, request)
		if err == nil {
			r.results <- func() { r.population.Deliver(fetch, true) }
			return
		}
		_ = wait.Sleep(ctx, computeRetryDelay(err))
	}
}

// CancelFetch implements viewer.Service.
func (r *replay) CancelFetch(fetch *viewer.Fetch) {
	session := r.getSession(fetch.Viewer)
	session.fetchCancels[fetch]()
	delete(session.fetchCancels, fetch)
}

// fetchSegment retries until it has verified a segment of a resolved title, or until ctx is done.
func (r *replay) fetchSegment(
	ctx context.Context, session *session, id trace.SegmentID, track *client.Track, cmcd string,
) (wasCold bool) {
	state, titleID := &r.titles[id.TitleIndex], r.Trace.Titles[id.TitleIndex].ID
	request := client.SegmentRequest{URL: track.FormatSegmentURL(int(id.Index)), SessionID: session.id, CMCD: cmcd}
	if session.requestsPrefixes && !id.Track.IsCopied() {
		request.PrefixBytes = prefixBytes
	} else if r.HashInterval > 1 && rand.N(r.HashInterval) > 0 {
		request.PrefixBytes, request.DiscardRest = prefixBytes, discardBody
	}
	// With one pool for both, every waiting request for a prefix would come to hold the memory of a whole segment.
	buffers := &bodyBuffers
	if request.PrefixBytes > 0 {
		buffers = &prefixBuffers
	}
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	request.Buffer = *buffer
	exchange := Exchange{
		Method: http.MethodGet, Title: state.document, SegmentID: id, FirstStart: time.Now(), IsStock: r.Player.IsStock,
	}
	wasRefused := r.sendUntilSuccess(ctx, session, &exchange, func(ctx context.Context, gateway *client.Client) (err error) {
		if exchange.Segment, err = gateway.GetSegment(ctx, request); err != nil {
			return err
		}
		if len(exchange.Segment.Data) == request.PrefixBytes && request.PrefixBytes > 0 {
			return nil
		}
		return state.verifySegment(ctx, gateway, titleID, id, track, exchange.Segment.Data)
	})
	if exchange.Err == nil {
		*buffer = exchange.Segment.Data
		version := computeVersion(exchange.Segment)
		r.results <- func() {
			r.recorder.AddVersion(r.Trace, id, version)
			if timeline := state.findTimeline(id.Track); id.Track == segment.TrackOriginal && timeline != nil {
				r.recorder.AddOriginal(id.TitleIndex, timeline.GetStart(id.Index), timeline.GetStart(id.Index+1))
			}
		}
	}
	return exchange.Segment.WasCold || wasRefused
}
