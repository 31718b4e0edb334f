package sizing

import (
	"context"
	"errors"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg"
	"github.com/dimora/playhead/internal/gateway/playlist"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/sealed"
)

const (
	// maxIndexedBytes is the part of a source whose index pass is timed.
	maxIndexedBytes = 128 << 20
	// maxWarmedTitleCount limits the slow titles whose warming is measured.
	maxWarmedTitleCount = 3
	// A title of GCM chunks in S3 takes onboardRequestCount requests in onboardRoundTripCount round trips.
	onboardRequestCount, onboardRoundTripCount = 13, 10
	// onboardParallelism is the default of "onboard --parallel-titles".
	onboardParallelism = 16
)

var errEnoughBytes = errors.New("the index pass has read maxIndexedBytes")

// Step is the work of one step of the preparation of an archive.
type Step struct {
	TitleCount float64 `json:"title_count"`
	// Seconds is the elapsed time. In the sums of a Sample, it is that of one title at a time.
	Seconds            float64 `json:"time_s"`
	SourceRequestCount float64 `json:"source_request_count"`
}

// Preparation holds the steps from an archive of chunks to one that is indexed, and whose slow titles are warm.
type Preparation struct {
	SlotCount int  `json:"slot_count"`
	Onboard   Step `json:"onboard"`
	Index     Step `json:"index"`
	WarmSlow  Step `json:"warm_slow"`
}

func (s *Step) addTitle(used usage, factor float64) {
	s.TitleCount++
	s.Seconds += factor * used.elapsedSeconds
	s.SourceRequestCount += factor * used.sourceRequestCount
}

// scale returns the work for factor times as many titles, parallelism at a time.
func (s Step) scale(factor float64, parallelism int) Step {
	return Step{
		TitleCount: factor * s.TitleCount, Seconds: factor * s.Seconds / float64(parallelism),
		SourceRequestCount: factor * s.SourceRequestCount,
	}
}

// PredictPreparation returns the work for titleCount titles like the sampled ones, on slotCount idle slots.
func (s *Sample) PredictPreparation(titleCount, slotCount int) Preparation {
	factor := float64(titleCount) / float64(s.PlayableCount+s.FailedCount)
	return Preparation{
		SlotCount: slotCount, Onboard: s.onboarding.scale(factor, min(onboardParallelism, titleCount)),
		Index:    s.indexing.scale(factor, min(slotCount, titleCount)),
		WarmSlow: s.warming.scale(factor*float64(len(s.SlowTitles))/max(s.warming.TitleCount, 1), slotCount),
	}
}

func (s *Sample) addPreparation(ctx context.Context, title *probedTitle) error {
	pass, err := title.measureIndexPass(ctx)
	if err != nil {
		return err
	}
	record, timing, err := title.measureEncodeTimes(ctx)
	if err != nil {
		return err
	}
	pass.elapsedSeconds += timing.elapsedSeconds
	pass.sourceRequestCount += timing.sourceRequestCount
	s.indexing.addTitle(pass, 1)
	if sealed.IsManifestName(title.name) {
		s.onboarding.addTitle(usage{
			elapsedSeconds: onboardRoundTripCount * title.probeUsage.latency.Seconds(), sourceRequestCount: onboardRequestCount,
		}, 1)
	}
	if !record.IsSlow() {
		return nil
	}
	s.SlowTitles = append(s.SlowTitles, describeSlowTitle(title.name, len(title.probe.Manifest.Original.Tracks) > 0, record))
	if len(s.SlowTitles) > maxWarmedTitleCount {
		return nil
	}
	tracks := playlist.ListDefaultEncodes(title.probe.Manifest)
	used, err := title.measureTracks(ctx, tracks...)
	if err != nil {
		return err
	}
	// Each track is read by another worker. Reads overlap the encodes.
	used.elapsedSeconds, used.sourceRequestCount = used.cpuSeconds, float64(len(tracks))*used.sourceRequestCount
	s.warming.addTitle(used, title.probe.Manifest.Duration.Seconds()/max(used.mediaSeconds, 1))
	return nil
}

// measureIndexPass extrapolates the pass over a large source from its progress after the first report.
func (t *probedTitle) measureIndexPass(ctx context.Context) (usage, error) {
	var remainder usage
	used, err := t.measureUsage(ctx, func(tool *ffmpeg.Encoder, file source.File, used *usage) error {
		var first usage
		var firstOffset int64
		_, err := tool.IndexSource(ctx, t.ref, file, func(offset int64) error {
			current := used.sampleCounters()
			if firstOffset == 0 {
				first, firstOffset = current, offset
			} else if offset-firstOffset >= maxIndexedBytes && offset < file.Size() {
				ratio := float64(file.Size()-offset) / float64(offset-firstOffset)
				remainder = usage{
					elapsedSeconds:     ratio * (current.elapsedSeconds - first.elapsedSeconds),
					sourceRequestCount: ratio * (current.sourceRequestCount - first.sourceRequestCount),
				}
				return errEnoughBytes
			}
			return nil
		})
		if remainder.elapsedSeconds > 0 {
			return nil
		}
		return err
	})
	used.elapsedSeconds += remainder.elapsedSeconds
	used.sourceRequestCount += remainder.sourceRequestCount
	return used, err
}

// measureEncodeTimes runs the encodes with which an index pass ends.
func (t *probedTitle) measureEncodeTimes(ctx context.Context) (record segment.IndexRecord, total usage, err error) {
	_, err = t.measureUsage(ctx, func(tool *ffmpeg.Encoder, file source.File, used *usage) error {
		job := encoder.Job{Title: t.ref, Manifest: t.probe.Manifest, File: file, LoadIndexPage: t.probe.LoadIndexPage}
		record = encoder.MeasureEncodeTimes(ctx, tool, job, func() time.Duration { return time.Since(used.startedAt) })
		total = used.sampleCounters()
		return nil
	})
	return record, total, err
}
