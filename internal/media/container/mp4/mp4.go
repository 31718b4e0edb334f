// Package mp4 indexes MP4 and QuickTime files, fragmented or not.
package mp4

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

// Index maps ffmpeg's stream indexes to tracks. It implements container.Index, and its JSON form is stored.
type Index map[int]Track

// Track locates the index pages of one track.
type Track struct {
	Timescale container.Timescale
	// Shift converts the PTS in the pages to ffmpeg's.
	Shift int64
	// HeaderPage holds the header for the muxer. The sample pages follow it.
	HeaderPage uint32 `output:"-"`
	// PageStarts holds the PTS of the keyframe with which each sample page starts.
	PageStarts []int64 `output:"-"`
	// HasOutlier means that the pages replace a PTS of the source.
	HasOutlier bool `json:",omitempty"`
	// PeakSampleBytes is the highest mean size of peakSampleCount samples. It is known only during the probe.
	PeakSampleBytes int64 `json:"-"`
}

// HasStream implements container.Index.
func (i Index) HasStream(streamIndex int) bool { return len(i[streamIndex].PageStarts) > 0 }

// FindExcerpt implements container.Index.
func (i Index) FindExcerpt(
	reader *container.Reader, loadPage container.PageLoader, timeRange media.TimeRange,
) (*container.Excerpt, error) {
	track := i[timeRange.Stream.Index]
	header, err := loadPage(track.HeaderPage)
	if err != nil {
		return nil, err
	}
	selection, err := track.selectSamples(loadPage, timeRange)
	if err != nil {
		return nil, err
	}
	samples := selection.GetSamples()
	reader.PlanReads(samples...)
	muxer := newMuxer(header, samples)
	return &container.Excerpt{
		Samples: samples, NextKeyframe: selection.FindNextKeyframe(),
		Timescale: track.Timescale, Muxer: muxer, TickOffset: muxer.tickOffset,
	}, nil
}

// ListPages implements container.Index.
func (i Index) ListPages(streamIndex int, start time.Duration) []uint32 {
	track := i[streamIndex]
	return []uint32{track.HeaderPage, track.HeaderPage + 1 + uint32(track.findPage(start))}
}

// findPage returns the index in PageStarts of the page that holds the timestamp instant.
func (t Track) findPage(instant time.Duration) int {
	laterPage, _ := slices.BinarySearch(t.PageStarts, t.Timescale.ConvertToTicks(instant)-t.Shift+1)
	return max(laterPage-1, 0)
}

func (t Track) selectSamples(loadPage container.PageLoader, timeRange media.TimeRange) (*container.Selection, error) {
	selection := &container.Selection{
		Start: t.Timescale.ConvertToTicks(timeRange.Start), End: t.Timescale.ConvertToTicks(timeRange.End),
	}
	skippedPTS := min(selection.Start, selection.End) - t.Shift
	for number := t.findPage(timeRange.Start); number < len(t.PageStarts); number++ {
		page, err := loadPage(t.HeaderPage + 1 + uint32(number))
		if err != nil {
			return nil, err
		}
		for sample := range container.DecodeSamplesFrom(page, skippedPTS) {
			if sample.PTS += t.Shift; !selection.AddSample(sample) {
				return selection, nil
			}
		}
		skippedPTS = math.MinInt64
	}
	return selection, nil
}

// fieldOrders maps the payload of a fiel box to the field that is displayed first.
var fieldOrders = map[string]string{"\x02\x01": "tff", "\x02\x09": "tff", "\x02\x06": "bff", "\x02\x0E": "bff"}

// FindFieldOrder returns probe.Video.FieldOrder as the sample description of an indexed stream states it.
func (i Index) FindFieldOrder(pages container.Pages, streamIndex int) string {
	_, payload, _ := bytes.Cut(pages[i[streamIndex].HeaderPage], []byte("\x00\x00\x0Afiel"))
	return fieldOrders[string(payload[:min(len(payload), 2)])]
}
