// Package mediatest generates H.264 sources whose packets change in mid-title. Each frame shows its number as
// ten vertical bars, least significant bit on the left, above a half of RGB 0, 160, 0.
package mediatest

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/media/h264"
)

const (
	// GOPCount is the number of GOPs of every clip.
	GOPCount    = 12
	fillerBytes = 10 << 20
)

// Clip is a video track in memory.
type Clip struct {
	// FrameRate is a number or a fraction.
	FrameRate string
	GOPFrames int
	// Filter, X264Parameters and Size are optional.
	Filter, X264Parameters, Size string
	// IsLarge adds filler data, so that a probe reads only some of the packets.
	IsLarge bool

	// The GOPs from openGOPs[0] up to openGOPs[1] start with a recovery point instead of an IDR frame.
	openGOPs         [2]int
	hasFalseKeyframe bool
	init             *mp4.InitSegment
	samples          []mp4.FullSample
}

func runFFmpeg(t testing.TB, format string, values ...any) []byte {
	var log strings.Builder
	command := exec.Command("ffmpeg", strings.Fields("-y -v error -filter_threads 1 "+fmt.Sprintf(format, values...))...)
	command.Stderr = &log
	output, err := command.Output()
	require.NoError(t, err, "%s: %s", command, &log)
	return output
}

// Encode returns a copy of c with samples, whose SPS describes no colours unless c.Filter sets them.
func (c Clip) Encode(t testing.TB) *Clip {
	options := strings.Trim(c.X264Parameters, ":")
	if c.openGOPs != [2]int{} {
		options = fmt.Sprintf("open-gop=1:%s -forced-idr 1 -force_key_frames expr:not(mod(n,%[2]d)+between(n/%[2]d,%d,%d))",
			options, c.GOPFrames, c.openGOPs[0], c.openGOPs[1]-1)
	}
	file, err := mp4.DecodeFile(bytes.NewReader(runFFmpeg(t,
		"-f lavfi -i color=s=10x2:r=%s -frames %d -vf format=gbrp,geq=r=%[3]s:g=%[3]s+160*Y:b=%[3]s,scale=%s:flags=neighbor,"+
			"format=gbrp,format=yuv420p,setsar=1,noise=c0s=6,setparams=range=unknown:colorspace=unknown,%s -fps_mode vfr -threads 1 "+
			"-preset veryfast -x264-params keyint=%d:scenecut=0:b-adapt=0:%s -movflags empty_moov+frag_custom+default_base_moof -f mp4 -",
		c.FrameRate, GOPCount*c.GOPFrames, "'255*not(Y)*mod(floor(N/pow(2,X)),2)'", cmp.Or(c.Size, "160x96"),
		cmp.Or(c.Filter, "null"), c.GOPFrames, options)))
	require.NoError(t, err)
	c.init = file.Init
	c.samples, err = file.Segments[0].Fragments[0].GetFullSamples(file.Init.Moov.Mvex.Trex)
	require.NoError(t, err)
	return &c
}

func (c *Clip) getConfiguration() *mp4.AvcCBox { return c.init.Moov.Trak.Mdia.Minf.Stbl.Stsd.AvcX.AvcC }

func (c *Clip) listParameterSets() [][]byte {
	return slices.Concat(c.getConfiguration().SPSnalus, c.getConfiguration().PPSnalus)
}

// WriteFile writes the clip in the container that the extension of path names.
func (c *Clip) WriteFile(t testing.TB, path, muxerOptions string) {
	fragment, err := mp4.CreateFragment(1, 1)
	require.NoError(t, err)
	for _, sample := range c.samples {
		if c.IsLarge {
			filler := slices.Concat([]byte{byte(avc.NALU_FILL)}, bytes.Repeat([]byte{0xff}, fillerBytes/len(c.samples)), []byte{0x80})
			sample.Data = slices.Concat(sample.Data, h264.JoinUnits([][]byte{filler}))
		}
		sample.Size = uint32(len(sample.Data))
		fragment.AddFullSample(sample)
	}
	var data bytes.Buffer
	fragmentedPath := filepath.Join(t.TempDir(), "fragmented.mp4")
	if c.hasFalseKeyframe {
		fragmentedPath = path // ffmpeg would correct the flag.
	}
	require.NoError(t, cmp.Or(c.init.Encode(&data), fragment.Encode(&data), os.WriteFile(fragmentedPath, data.Bytes(), 0o600)))
	if !c.hasFalseKeyframe {
		seconds := float64(fragment.Moof.Traf.Trun.Duration(0)) / float64(c.init.Moov.Trak.Mdia.Mdhd.Timescale)
		runFFmpeg(t, "-i %s -f lavfi -i anullsrc=d=%f -c:v copy -c:a aac -aac_coder fast %s %s",
			fragmentedPath, seconds, muxerOptions, path)
	}
}
