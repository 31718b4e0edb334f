package mpeg

import (
	"io"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

const (
	timescale = container.Timescale(ticksPerSecond)
	// maxSectionDuration is below the 26.5 hours after which timestamps repeat.
	maxSectionDuration = 26 * time.Hour
	// sectionMargin is the time on each side of a time range that its section includes.
	sectionMargin = 30 * time.Minute
)

// Checkpoint relates a byte offset to a source timestamp that does not wrap around. Its JSON form is stored.
type Checkpoint struct {
	Offset int64
	Time   time.Duration
}

// Section is a byte range that ffmpeg reads as a file of its own.
type Section struct {
	Source *io.SectionReader
	// TimestampOffset converts the timestamps in Source to source timestamps.
	TimestampOffset time.Duration
}

// HasRepeatedTimestamps reports whether the source lasts so long that ffmpeg can only read sections of it.
func (l Layout) HasRepeatedTimestamps() bool {
	return len(l.Checkpoints) > 0 && l.Checkpoints[len(l.Checkpoints)-1].Time > maxSectionDuration
}

// FindSection returns the section of source that holds the timestamps from start to end, without the bytes before minOffset.
func (l Layout) FindSection(source *io.SectionReader, minOffset int64, start, end time.Duration) Section {
	first, endOffset := l.Checkpoints[0], source.Size()
	for _, checkpoint := range l.Checkpoints {
		if !l.HasRepeatedTimestamps() {
			break
		}
		if checkpoint.Offset <= minOffset || checkpoint.Time <= start-sectionMargin {
			first = checkpoint
		} else if checkpoint.Time > max(end, first.Time)+sectionMargin {
			endOffset = min(endOffset, checkpoint.Offset)
		}
	}
	startOffset := max(first.Offset, minOffset)
	section := Section{
		Source: io.NewSectionReader(source, startOffset, endOffset-startOffset),
		// A whole second is a whole number of both ticks and audio samples.
		TimestampOffset: (first.Time - l.Checkpoints[0].Time).Truncate(time.Second),
	}
	if section.TimestampOffset > 0 {
		section.Source = ApplySpans(section.Source, []Span{{Shift: -timescale.ConvertToTicks(section.TimestampOffset)}})
	}
	return section
}

// FindTimeRangeSection returns the section that holds timeRange, or all of a source without checkpoints.
func (l Layout) FindTimeRangeSection(source *io.SectionReader, timeRange media.TimeRange) Section {
	if len(l.Checkpoints) == 0 {
		return Section{Source: source}
	}
	return l.FindSection(source, timeRange.Stream.StartOffset, min(timeRange.Start, timeRange.Stream.End), timeRange.End)
}
