package h264

import (
	"cmp"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/stretchr/testify/require"
)

var testPictures = []string{"testsrc2=s=320x192,noise=alls=12:allf=t", "mandelbrot=s=640x96", "smptebars=s=640x96"}

// encodeKeyframes returns the parameter sets and the slices of two IDR frames.
func encodeKeyframes(t testing.TB, picture, x264Parameters string) (*ParameterSets, [][]byte) {
	stream, err := exec.Command("ffmpeg", strings.Fields("-v error -f lavfi -i "+picture+
		" -frames 2 -pix_fmt yuv420p -threads 1 -x264-params keyint=1:ipratio=1:"+x264Parameters+" -f h264 -")...).Output()
	require.NoError(t, err)
	units := avc.ExtractNalusFromByteStream(stream)
	sets := NewParameterSets(units)
	return sets, slices.DeleteFunc(units, func(unit []byte) bool { return !isSlice(unit) })
}

// A wrong table entry or context makes the parser miss the end of a slice.
func TestWholeSlicesParseAtEveryQP(t *testing.T) {
	t.Parallel()
	variants := []string{"", ":8x8dct=0", ":slices=3", ":cqm=jvt"}
	for qp := 1; qp <= 51; qp += 2 {
		sets, units := encodeKeyframes(t, testPictures[qp%len(testPictures)], fmt.Sprint("crf=", qp, variants[qp/2%len(variants)]))
		for index, unit := range units {
			require.True(t, sets.canParseSlice(unit, 1<<20), "crf %d, slice %d", qp, index)
		}
		require.False(t, sets.canParseSlice(units[0][:len(units[0])*9/10], 1<<20), "crf %d, truncated", qp)
	}
}

func TestSlicesOfOtherParameterSetsAreRejected(t *testing.T) {
	t.Parallel()
	for _, picture := range testPictures {
		sets, _ := encodeKeyframes(t, picture, "crf=23")
		for _, parameters := range []string{"crf=22", "crf=30", "cabac=0", "8x8dct=0", "sps-id=1"} {
			ownSets, units := encodeKeyframes(t, picture, parameters)
			require.True(t, ownSets.CanParsePacket(JoinUnits(units[:1])), "%s, %s", picture, parameters)
			require.False(t, sets.CanParsePacket(JoinUnits(units[:1])), "%s, %s", picture, parameters)
		}
	}
}

func FuzzParameterSetsAndSlice(f *testing.F) {
	sets, units := encodeKeyframes(f, "testsrc2=s=48x32", "crf=30")
	f.Add(sets.ListUnits()[0], sets.ListUnits()[1], units[0])
	f.Fuzz(func(t *testing.T, sps, pps, slice []byte) {
		_, _ = SetDisplayProperties(sps, nil, nil)
		sets := NewParameterSets([][]byte{sps, pps})
		sets.CanParsePacket(JoinUnits([][]byte{slice}))
		require.False(t, sets.addUnit(pps))
		require.False(t, IsSliceless(append(JoinUnits(units[:1]), slice...)))
	})
}

func TestSetDisplayPropertiesChangesNothingElse(t *testing.T) {
	t.Parallel()
	units := [][]byte{[]byte("\x67\x42\xc0\x0a\xda\x79")} // Baseline without a VUI.
	for _, parameters := range []string{"cqm=jvt:sar=7/5", "overscan=crop:colormatrix=bt709", "8x8dct=0:keyint=9"} {
		sets, _ := encodeKeyframes(t, "color=s=50x34", parameters)
		units = append(units, sets.ListUnits()[0])
	}
	for _, unit := range units {
		expected, err := avc.ParseSPSNALUnit(unit, true)
		require.NoError(t, err)
		unit, err = SetDisplayProperties(unit, &mp4.PaspBox{HSpacing: 4, VSpacing: 3},
			&mp4.ColrBox{ColorPrimaries: 1, TransferCharacteristics: 13, MatrixCoefficients: 6, FullRangeFlag: true})
		require.NoError(t, err)
		actual, err := avc.ParseSPSNALUnit(unit, true)
		require.NoError(t, err)
		vui := cmp.Or(expected.VUI, &avc.VUIParameters{})
		vui.SampleAspectRatioWidth, vui.SampleAspectRatioHeight, vui.VideoFormat = 4, 3, 5
		vui.VideoSignalTypePresentFlag, vui.VideoFullRangeFlag, vui.ColourDescriptionFlag = true, true, true
		vui.ColourPrimaries, vui.TransferCharacteristics, vui.MatrixCoefficients = 1, 13, 6
		expected.VUI, expected.NrBytesRead = vui, actual.NrBytesRead
		require.Equal(t, expected, actual)
	}
}
