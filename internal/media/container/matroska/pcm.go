package matroska

import (
	"math"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

const (
	// pcmTick is the timestamp scale of a PCM excerpt. It is shorter than a sample.
	pcmTick = time.Microsecond
	// pcmMargin widens a time range, so that its timestamps cover the range of rounding errors.
	pcmMargin = 2 * time.Second
	// maxPCMJitter is the largest spread of timestamp errors that is not a gap.
	maxPCMJitter = 12 * time.Millisecond
)

// PCMTrack describes PCM whose packet sizes follow no grid that could correct their rounded timestamps.
type PCMTrack struct {
	SampleRate, BytesPerSecond int64
	// HeaderPage holds a header with the timestamp scale pcmTick.
	HeaderPage uint32 `output:"-"`
}

// describePCMTrack returns nil unless audio, whose TrackEntry is entry, is such PCM.
func describePCMTrack(audio *media.Audio, entry element, pages *container.Pages) *PCMTrack {
	format := entry.findChild(idAudio)
	bytesPerSecond := max(format.getInteger(idChannels), 1) * format.getInteger(idBitDepth) / 8 * audio.SampleRate
	if !strings.HasPrefix(audio.Codec, "pcm_") || audio.FrameStep > 0 || bytesPerSecond <= 0 ||
		entry.findChild(idContentEncodings) != nil {
		return nil
	}
	return &PCMTrack{
		SampleRate: audio.SampleRate, BytesPerSecond: bytesPerSecond,
		HeaderPage: pages.AddPages(buildFileHeader(int64(pcmTick), entry)),
	}
}

// removeLacing reduces each sample of a PCM excerpt to its audio, which makes the frames of a block one packet.
func removeLacing(reader *container.Reader, excerpt *container.Excerpt) error {
	for index := range excerpt.Samples {
		sample := &excerpt.Samples[index]
		block, err := reader.ReadRange(sample.Offset, sample.Size)
		if err != nil {
			return err
		}
		_, headerSize := parseLacing(block)
		sample.Offset, sample.Size = sample.Offset+int64(headerSize), sample.Size-int64(headerSize)
	}
	excerpt.PayloadOffset = 0
	return nil
}

// refineTimestamps converts excerpt to pcmTick and removes the rounding errors of its timestamps.
func (t *PCMTrack) refineTimestamps(excerpt *container.Excerpt) {
	var elapsedSeconds, residuals []float64
	var byteCount int64
	for index, sample := range excerpt.Samples {
		elapsedSeconds = append(elapsedSeconds, float64(byteCount)/float64(t.BytesPerSecond))
		residuals = append(residuals, excerpt.Timescale.ConvertToDuration(sample.PTS).Seconds()-elapsedSeconds[index])
		byteCount += sample.Size
	}
	excerpt.Timescale = container.Timescale(time.Second / pcmTick)
	rate := float64(t.SampleRate)
	for run := range container.ListPCMRuns(residuals, maxPCMJitter.Seconds()) {
		startSeconds := math.Round((residuals[run.MinIndex]+residuals[run.MaxIndex])/2*rate) / rate
		for index := run.Start; index < run.End; index++ {
			excerpt.Samples[index].PTS = int64(math.Round((startSeconds + elapsedSeconds[index]) / pcmTick.Seconds()))
		}
	}
}
