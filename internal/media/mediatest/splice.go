package mediatest

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// A GOP of a Splice is one segment, whose frames are compared at thumbnailSize.
	spliceGOPFrames = 2
	thumbnailSize   = "64x48"
	// maxSquaredError is the mean at a PSNR of 34 dB.
	maxSquaredError = 26
)

// annexBSyntax holds what a Splice needs to know of a codec.
type annexBSyntax struct {
	encoderOptions string
	// delimiter starts each access unit, and fillerHeader a unit of filler data.
	delimiter, fillerHeader string
	// delimiterTail is the rest of a delimiter that allows every slice type.
	delimiterTail string
	// setHeaders holds the first byte of each kind of parameter set.
	setHeaders string
}

const startCode = "\x00\x00\x01"

var annexBSyntaxes = map[string]annexBSyntax{
	"h264": {"-c:v libx264 -preset veryfast -x264-params threads=1", startCode + "\x09", "\x0c", "\xf0", "\x67\x68"},
	"hevc": {
		"-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=1:frame-threads=1:info=0",
		startCode + "\x46", "\x4c\x01", "\x01\x50", "\x40\x42\x44",
	},
}

// Splice is video whose GOPs from Start up to End come from another encode. Only the keyframes at Start and End carry
// parameter sets, and the container has those of the first encode.
type Splice struct {
	// Codec is h264 or hevc. OtherParameters follow Parameters in the options of its encoder.
	Codec, Parameters, OtherParameters string
	GOPCount, Start, End, FillerBytes  int
	// The first RepeatCount keyframes carry the parameter sets of the first encode too. It is at most Start.
	RepeatCount int
	// HasEarlySets moves the parameter sets of the keyframe at Start to the packet before it.
	HasEarlySets bool
	// FrameSize is 128x96 by default.
	FrameSize string

	sequentialPixels []byte
}

// encodeAccessUnits returns each access unit without its delimiter and parameter sets, and those sets.
func (s *Splice) encodeAccessUnits(t testing.TB, parameters string) (accessUnits [][]byte, sets []byte) {
	syntax := annexBSyntaxes[s.Codec]
	stream := runFFmpeg(t, "-f lavfi -i testsrc2=s=%s:r=1 -frames %d -colorspace bt709 "+
		"%s:aud=1:bframes=0:open-gop=0:scenecut=0:keyint=%d:%s -f %s -",
		cmp.Or(s.FrameSize, "128x96"), (s.GOPCount+1)*spliceGOPFrames, syntax.encoderOptions, spliceGOPFrames, parameters, s.Codec)
	for _, accessUnit := range bytes.Split(stream, []byte(syntax.delimiter))[1:] {
		var kept []byte
		for _, unit := range bytes.Split(accessUnit, []byte(startCode))[1:] {
			if unit = bytes.TrimRight(unit, "\x00"); !bytes.Contains([]byte(syntax.setHeaders), unit[:1]) {
				kept = slices.Concat(kept, []byte(startCode), unit)
			} else if !bytes.Contains(sets, unit) {
				sets = slices.Concat(sets, []byte(startCode), unit)
			}
		}
		accessUnits = append(accessUnits, kept)
	}
	return accessUnits, sets
}

// Generate returns the video in the container that the extension of name selects.
func (s *Splice) Generate(t testing.TB, name string) []byte {
	parameters := "crf=20:" + s.Parameters
	first, firstSets := s.encodeAccessUnits(t, strings.Trim(parameters, ":"))
	other, otherSets := s.encodeAccessUnits(t, strings.Trim(parameters, ":")+":"+s.OtherParameters)
	// An additional first GOP gives the container its parameter sets, and is then cut off.
	start, end := (s.Start+1)*spliceGOPFrames, (s.End+1)*spliceGOPFrames
	copy(first[start:], other[start:end])
	filler := annexBSyntaxes[s.Codec].fillerHeader + strings.Repeat("\xff", s.FillerBytes/s.GOPCount/spliceGOPFrames) + "\x80"
	var stream []byte
	sets := map[int][]byte{0: firstSets, start: otherSets, end: firstSets}
	if s.HasEarlySets {
		sets[start-1], sets[start], first[start-1] = otherSets, nil, other[start-1]
	}
	for index := range s.RepeatCount {
		sets[(index+1)*spliceGOPFrames] = firstSets
	}
	for index, accessUnit := range first {
		if strings.HasSuffix(name, "ts") { // Without a delimiter, the muxer would repeat the first parameter sets.
			stream = append(stream, annexBSyntaxes[s.Codec].delimiter+annexBSyntaxes[s.Codec].delimiterTail...)
		}
		stream = append(append(stream, sets[index]...), accessUnit...)
		stream = append(stream, startCode+filler...)
	}
	streamPath, path := filepath.Join(t.TempDir(), "stream"), filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(streamPath, stream, 0o600))
	runFFmpeg(t, "-r 1 -f %s -i %s -ss %d -c copy -bsf setts=pts=DTS %s", s.Codec, streamPath, spliceGOPFrames, path)
	s.sequentialPixels = decodeThumbnails(t, path)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

func decodeThumbnails(t testing.TB, path string) []byte {
	return runFFmpeg(t, "-threads 1 -i %s -vf fps=1 -s %s -f rawvideo -", path, thumbnailSize)
}

// MatchesGOP reports whether a file decodes to about the pixels that the GOP at index has in a sequential decode.
func (s *Splice) MatchesGOP(t testing.TB, index int, file []byte) bool {
	path := filepath.Join(t.TempDir(), "segment.mp4")
	require.NoError(t, os.WriteFile(path, file, 0o600))
	pixels, squaredError := decodeThumbnails(t, path), 0
	require.Equal(t, len(s.sequentialPixels), s.GOPCount*len(pixels))
	for offset, value := range pixels {
		difference := int(value) - int(s.sequentialPixels[index*len(pixels)+offset])
		squaredError += difference * difference
	}
	return squaredError/len(pixels) <= maxSquaredError
}
