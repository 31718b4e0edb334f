package mp4

import (
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/problem"
)

const (
	// maxEditRate and its reciprocal exclude the encodings of 1 with another fixed point or byte order.
	maxEditRate = 128
	// maxPulldownDeviation covers the rates 1000/1001 and 1001/1000.
	maxPulldownDeviation = 0.002
)

// editRate is the rate of an edit that lasts for duration.
type editRate struct {
	duration time.Duration
	value    float64
}

// listEditRates omits dwell edits. It reports 1 for a rate that is invalid, or that the duration of its edit contradicts.
func (b *trackBuilder) listEditRates() (rates []editRate) {
	for index, value := range b.edits.rates {
		duration := b.tables.getMovieTimescale().ConvertToDuration(b.edits.ranges[index][1] - b.edits.ranges[index][0])
		mediaEnd := max(b.countPresentableTicks()+b.edits.starts[0], b.endPTS)
		remaining := b.getTimescale().ConvertToDuration(mediaEnd - b.edits.starts[index])
		errorAtRate1, excess := (duration - remaining).Abs(), duration.Seconds()*value-remaining.Seconds()
		if value < 1.0/maxEditRate || value > maxEditRate || len(b.edits.rates) == 1 && errorAtRate1 <= boundTolerance ||
			excess > (errorAtRate1+boundTolerance).Seconds() {
			value = 1
		}
		if !b.edits.isDwell(index) {
			rates = append(rates, editRate{duration: duration, value: value})
		}
	}
	return rates
}

// findDeviatingRate returns the rate of the longest edit that drifts by over boundTolerance if it plays at playedRate.
func (b *trackBuilder) findDeviatingRate(playedRate float64) (rate float64, isFound bool) {
	var longest editRate
	for _, edit := range b.listEditRates() {
		if edit.duration.Seconds()*math.Abs(edit.value/playedRate-1) > boundTolerance.Seconds() && edit.duration > longest.duration {
			longest = edit
		}
	}
	return longest.value, longest.duration > 0
}

// applyEditRates multiplies the timescale of each track by the rate that all its edits have, since ffmpeg ignores that.
// It changes the moov box, whose payload lies at payloadOffset, and records that in Patches. It leaves a file whose
// audio has a rate to CheckEditRates, because a timescale does not change the tempo of samples.
func (t *Tables) applyEditRates(payloadOffset int64) {
	for _, builder := range t.builders {
		if _, hasRate := builder.findDeviatingRate(1); hasRate && builder.media.findBox("hdlr").getWord(2) == box("soun").getWord(0) {
			return
		}
	}
	for track := range t.movie.listChildren("trak") {
		builder := t.builders[track.findBox("tkhd").getWordAfterTimes()]
		rate, hasRate := builder.findDeviatingRate(1)
		header, timescale := builder.media.findBox("mdhd"), float64(builder.getTimescale())
		scaled := math.Round(timescale * rate)
		if !hasRate || header.getWordAfterTimes() == 0 || scaled < 1 || scaled > math.MaxInt32 {
			continue
		} else if _, hasOtherRate := builder.findDeviatingRate(scaled / timescale); hasOtherRate {
			continue
		}
		position := (3 + 2*header.getVersion()) * wordBytes
		patch := Patch{Offset: payloadOffset + int64(cap(t.movie)-cap(header)) + position, Data: buildWords(int64(scaled))}
		copy(header[position:], patch.Data)
		t.Patches, builder.isRetimed = append(t.Patches, patch), true
		for index, value := range builder.edits.rates {
			builder.edits.rates[index] = min(math.Ceil(value), 1) // A dwell edit keeps its 0.
		}
	}
}

// CheckEditRates fails with problem.UnsupportedMedia if a video or audio stream would play at another rate than an edit states.
// It accepts a pull-down that all of them share, which keeps them in sync at rate 1.
func (t *Tables) CheckEditRates(description *media.Description) error {
	builders := t.listMediaBuilders(description)
	for _, builder := range builders {
		rate, hasRate := builder.findDeviatingRate(1)
		hasOtherRate := func(other *trackBuilder) bool {
			_, isFound := other.findDeviatingRate(rate)
			return isFound
		}
		if hasRate && (math.Abs(rate-1) > maxPulldownDeviation || slices.ContainsFunc(builders, hasOtherRate)) {
			return problem.Errorf(problem.UnsupportedMedia, "the edit list plays a track at rate %.4g, but a rate other than 1 is "+
				"supported only for the whole video track of an unfragmented file: export the source with its edits rendered", rate)
		}
	}
	return nil
}

// IsRetimed reports whether a video or audio stream has a rate, a dwell edit or a gap, which ffmpeg alone would ignore.
func (t *Tables) IsRetimed(description *media.Description) bool {
	return slices.ContainsFunc(t.listMediaBuilders(description), func(builder *trackBuilder) bool { return builder.isRetimed })
}

func (t *Tables) listMediaBuilders(description *media.Description) (builders []*trackBuilder) {
	for _, stream := range description.ListMediaStreams() {
		if builder := t.builders[stream.ID]; builder != nil {
			builders = append(builders, builder)
		}
	}
	return builders
}

func (t *Tables) getMovieTimescale() container.Timescale {
	return container.Timescale(max(t.movie.findBox("mvhd").getWordAfterTimes(), 1))
}
