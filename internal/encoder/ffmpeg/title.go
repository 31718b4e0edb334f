package ffmpeg

import (
	"context"
	"io"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

// ListIndexPages implements encoder.PageLister.
func (e *Encoder) ListIndexPages(job encoder.Job) []uint32 {
	data, err := reader.DecodeTitleData(job.Manifest)
	if err != nil || job.Manifest.FindTrack(job.Track) == nil || job.Track.Kind() == segment.KindSubtitles {
		return nil
	}
	stream := data.Description.ListMediaStreams()[0]
	if job.Track.Kind() == segment.KindAudio {
		stream = &data.Description.ListAudioTracks()[job.Track.ToEncoded().Ordinal()][0].Stream
	}
	index := data.GetIndex()
	if data.PCM.HasStream(stream.Index) {
		index = data.PCM
	} else if !index.HasStream(stream.Index) {
		return nil
	}
	start := job.Manifest.GetTimeline(job.Manifest.FindTrack(job.Track)).GetStart(job.Segments.Start)
	return index.ListPages(stream.Index, data.Description.Origin+start)
}

// titleReader reads the source of one job, and tells the job's gate what its output assumes about other bytes.
type titleReader struct {
	*reader.Reader
	gate      *publishGate
	isPassage bool
	// probeGap is nil if the probe has met no missing or damaged chunk in Source.
	probeGap *probeGap
	// inputStart is the media time at which the latest input of the video starts.
	inputStart atomic.Int64
	// latestSeek is the latest argument of assumeKnownSets that has needed a scan.
	latestSeek atomic.Pointer[seek]
}

// newTitleReader opens job.File, which data describes: the whole source, or a passage of it.
func newTitleReader(
	ctx context.Context, job encoder.Job, data reader.TitleData, gate *publishGate, logger *slog.Logger,
) *titleReader {
	r := &titleReader{gate: gate}
	if gate != nil {
		ranges := container.Passage{{End: job.File.Size()}}
		if file, isPassage := job.File.(*reader.PassageFile); isPassage {
			ranges, r.isPassage = file.Ranges, true
		}
		r.probeGap = findProbeGap(ctx, gate.job.File, gate.title, ranges)
	}
	if data.Matroska != nil && job.Track.Kind() != segment.KindVideo {
		data.Matroska = new(*data.Matroska) // Remuxes share data.
		data.Matroska.OnSearchLimit = func(timeRange media.TimeRange) {
			if timeRange.Kind == segment.KindAudio {
				r.assumeSearchIsComplete("a gap in the audio", math.MaxInt64)
			} else if data.Matroska.AwaitsLongCues() || r.probeGap != nil {
				r.assumeSearchIsComplete("the subtitles", timeRange.End-data.Description.Origin)
			}
		}
	}
	r.Reader = reader.Open(ctx, job, data, logger)
	openSource := r.OpenSource
	r.Source, r.Repairer = r.watchTransportKeyframes(r.Source), r
	r.OpenSource = func() *io.SectionReader { return r.watchTransportKeyframes(openSource()) }
	return r
}

// assumeSearchIsComplete follows a search for packets that has ended at its limit.
// It tells the gate that the other packets before the media time until do not change subject.
func (r *titleReader) assumeSearchIsComplete(subject string, until time.Duration) {
	if !r.Data.IsComplete || r.probeGap != nil {
		r.gate.addAssumption(assumption{ScanNeed: encoder.ScanNeed{Kind: encoder.ScanPackets, Until: until}, subject: subject})
	}
}
