package mp4

import (
	"math"
	"slices"
	"strings"

	"github.com/dimora/playhead/internal/media/container"
)

const (
	muxedTrackID = 1
	// fragmentHeaderBytes is the length of the result of muxer.BuildSampleHeader.
	fragmentHeaderBytes = 112
)

var identityMatrix = buildWords(1<<16, 0, 0, 0, 1<<16, 0, 0, 0, 1<<30)

// geometryBoxRemover matches a box by its size and type.
var geometryBoxRemover = strings.NewReplacer("\x00\x00\x10pasp", "\x00\x00\x10free", "\x00\x00\x28clap", "\x00\x00\x28free")

// buildHeader returns the moov box of a fragmented file whose only track has
// the timescale, handler and sample description of the mdia box media.
func buildHeader(media box) []byte {
	return buildBox("moov",
		buildBox("trak",
			buildBox("tkhd", buildWords(1, 0, 0, muxedTrackID, 0, 0, 0, 0, 0, 0), identityMatrix, buildWords(0, 0)),
			buildBox("mdia",
				buildBox("mdhd", buildWords(0, 0, 0, media.findBox("mdhd").getWordAfterTimes(), 0, 0)),
				buildBox("hdlr", media.findBox("hdlr")),
				buildBox("minf", buildBox("stbl", buildBox("stsd", media.findBox("minf", "stbl", "stsd")))))),
		buildBox("mvex", buildBox("trex", buildWords(0, muxedTrackID, 1, 0, 0, 0))))
}

// muxer implements container.Muxer with one fragment per sample, so that any sample can be left out.
type muxer struct {
	header  []byte
	samples []container.Sample
	// decodeTimes increase strictly and never exceed the PTS. tickOffset is the first of them.
	decodeTimes []int64
	tickOffset  int64
}

func newMuxer(header []byte, samples []container.Sample) *muxer {
	m := &muxer{header: header, samples: samples, decodeTimes: make([]int64, len(samples)), tickOffset: math.MaxInt64}
	for index, sample := range slices.Backward(samples) {
		m.tickOffset = min(sample.PTS, m.tickOffset-1)
		m.decodeTimes[index] = m.tickOffset
	}
	return m
}

// BuildHeader disables the pasp and clap boxes, so that every version of ffmpeg yields frames as the bitstream describes them.
func (m *muxer) BuildHeader() []byte {
	return []byte(geometryBoxRemover.Replace(string(m.header)))
}

func (m *muxer) BuildSampleHeader(index int, size int64) []byte {
	sample, decodeTime := m.samples[index], m.decodeTimes[index]-m.tickOffset
	flags := int64(dependentSampleFlags)
	if sample.IsKeyframe {
		flags = 0
	}
	const version1 = 1 << 24
	fragment := buildBox("moof",
		buildBox("mfhd", buildWords(0, int64(index+1))),
		buildBox("traf",
			buildBox("tfhd", buildWords(isBaseAtFragment, muxedTrackID)),
			buildBox("tfdt", buildWords(version1, decodeTime>>32, decodeTime)),
			buildBox("trun", buildWords(hasDataOffset|hasDurations|hasSizes|hasSampleFlags|hasCompositionOffsets, 1,
				fragmentHeaderBytes, sample.Duration, size, flags, sample.PTS-m.decodeTimes[index]))))
	return slices.Concat(fragment, buildWords(boxHeaderBytes+size), []byte("mdat"))
}
