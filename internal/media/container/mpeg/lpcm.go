package mpeg

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

const (
	// lpcmMargin widens a time range, so that it has a packet that starts with an audio frame.
	lpcmMargin = 6 * time.Second
	// lpcmHeaderBytes covers the substream ID, the frame count and pointer, and the sample format.
	lpcmHeaderBytes = 7
	// samplesPerBlock samples of each channel are a whole number of blocks in every sample format.
	samplesPerBlock = 4
	// mono24SampleBytes is the size of a 24-bit sample of one channel.
	mono24SampleBytes = 3
	// outputDelay keeps the timestamps of the rewritten packets positive.
	outputDelay = time.Minute
)

// lpcmPacket is a PES packet of DVD LPCM.
type lpcmPacket struct {
	// seconds is the PTS relative to a reference, or NaN if the packet has none.
	seconds float64
	header  [lpcmHeaderBytes]byte
	samples []byte
}

// getFormat returns the size of samplesPerBlock samples of all channels, and the data rate.
func (p lpcmPacket) getFormat() (blockBytes int, bytesPerSecond float64) {
	format := int(p.header[5])
	bitDepth, sampleRate, channelCount := 16+format>>6*4, [...]int{48000, 96000, 44100, 32000}[format>>4&3], 1+format&7
	return samplesPerBlock * channelCount * bitDepth / 8, float64(sampleRate*channelCount*bitDepth) / 8
}

// BuildLPCMStream returns a program stream with a time range of DVD LPCM.
// A PTS belongs to the first audio frame that starts in its packet, and a packet
// can start inside a block of samples. ffmpeg allows for neither after a seek, so
// the result has packets of whole blocks with the PTS of their first sample.
func BuildLPCMStream(
	reader *container.Reader, timeRange media.TimeRange,
) (stream []byte, timestampOffset time.Duration, err error) {
	// A whole second is a whole number of both ticks and samples.
	reference := timeRange.Start.Truncate(time.Second)
	packets, err := readLPCMPackets(reader, byte(timeRange.Stream.ID), int64(reference/time.Second)*ticksPerSecond,
		-lpcmMargin.Seconds(), (timeRange.End - reference + lpcmMargin).Seconds())
	if err != nil {
		return nil, 0, err
	}
	if len(packets) == 0 {
		return nil, 0, fmt.Errorf("%w: no LPCM packet near %v", container.ErrUnsupported, timeRange.Start)
	}
	var residuals []float64
	var elapsedSeconds, maxPacketSeconds float64
	for _, packet := range packets {
		_, bytesPerSecond := packet.getFormat()
		residuals = append(residuals, packet.seconds-elapsedSeconds)
		packetSeconds := float64(len(packet.samples)) / bytesPerSecond
		elapsedSeconds, maxPacketSeconds = elapsedSeconds+packetSeconds, max(maxPacketSeconds, packetSeconds)
	}
	for run := range container.ListPCMRuns(residuals, maxPacketSeconds+time.Millisecond.Seconds()) {
		stream = appendAlignedPackets(stream, packets[run.Start:run.End], run.MinIndex-run.Start)
	}
	return stream, reference - outputDelay, nil
}

// startsInsideMonoPair reports whether 24-bit mono samples start in the middle of
// a pair, which holds two high words and then two low bytes. Timestamps cannot
// show this if all packets do, but the high byte of a pair varies less than a low one.
func startsInsideMonoPair(samples []byte) bool {
	const pairBytes = 2 * mono24SampleBytes
	sumVariation := func(offset int) (sum float64) {
		for ; offset+pairBytes < len(samples); offset += pairBytes {
			sum += math.Abs(float64(int8(samples[offset+pairBytes] - samples[offset])))
		}
		return sum
	}
	return sumVariation(mono24SampleBytes) < sumVariation(0)
}

// appendAlignedPackets appends the samples of run to stream. The packet at anchorIndex starts with an audio frame.
func appendAlignedPackets(stream []byte, run []lpcmPacket, anchorIndex int) []byte {
	const blocksPerPacket = 128
	var samples []byte
	var position int // Relative to the anchor.
	for index, packet := range run {
		if index == anchorIndex {
			position = -len(samples)
		}
		samples = append(samples, packet.samples...)
	}
	anchor := run[anchorIndex]
	blockBytes, bytesPerSecond := anchor.getFormat()
	partialBytes := -position % blockBytes
	samples, position = samples[partialBytes:], position+partialBytes
	if blockBytes == samplesPerBlock*mono24SampleBytes && startsInsideMonoPair(samples) {
		samples = samples[mono24SampleBytes:] // The frame starts one sample after the anchor.
	}
	for chunk := range slices.Chunk(samples[:len(samples)-len(samples)%blockBytes], blocksPerPacket*blockBytes) {
		seconds := outputDelay.Seconds() + anchor.seconds + float64(position)/bytesPerSecond
		extension := []byte{0x80, 0x80, timestampBytes, 0x21, 0, 0, 0, 0} // MPEG-2 flags and a PTS.
		putTimestamp(extension[3:], int64(math.Round(seconds*ticksPerSecond)))
		body := slices.Concat(extension, anchor.header[:], chunk)
		stream = append(append(stream, startCodePrefix...), privateStreamID)
		stream = append(binary.BigEndian.AppendUint16(stream, uint16(len(body))), body...)
		position += len(chunk)
	}
	return stream
}
