// Package framecode generates videos in which each frame shows the number of its title
// and its own number as black and white cells, and verifies segments made from them.
package framecode

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/segment"
)

const (
	framesPerSecond  = 12
	framesPerSegment = framesPerSecond * int(segment.Duration/time.Second)
	// A frame has one cell for each bit of its code. The low frameNumberBits are the frame's number.
	columnCount, rowCount = 8, 4
	cellCount             = columnCount * rowCount
	frameNumberBits       = 20
	black, white          = 0, 255
)

// Video describes one title.
type Video struct {
	Number       int
	SegmentCount int
	// CellPixels is the width and height of a cell.
	CellPixels       int
	KeyframeInterval time.Duration
	// NoiseStrength, from 0 to 100, makes segments larger and costlier to encode.
	NoiseStrength int
	// BitrateKbps, unless it is 0, is a constant bit rate that filler data maintains.
	BitrateKbps int
}

// WriteFile encodes the video, with H.264 and silent AAC, in the container that the extension of path selects.
func (v Video) WriteFile(ctx context.Context, path string) error {
	var cells []byte
	for frameNumber := range v.SegmentCount * framesPerSegment {
		for bit := range cellCount {
			cells = append(cells, white*byte(v.computeCode(frameNumber)>>bit&1))
		}
	}
	x264Parameters := "scenecut=0"
	if v.BitrateKbps > 0 {
		x264Parameters += fmt.Sprintf(":filler=1:bitrate=%[1]d:vbv-maxrate=%[1]d:vbv-bufsize=%[1]d", v.BitrateKbps)
	}
	_, _, err := runFFmpeg(ctx, cells,
		"-f", "rawvideo", "-pix_fmt", "gray", "-s", fmt.Sprint(columnCount, "x", rowCount), "-r", fmt.Sprint(framesPerSecond),
		"-i", "-", "-f", "lavfi", "-i", fmt.Sprint("anullsrc=r=48000:cl=mono:d=", v.SegmentCount*framesPerSegment/framesPerSecond),
		"-vf", fmt.Sprintf("scale=iw*%[1]d:ih*%[1]d:flags=neighbor,format=yuv420p,noise=c0s=%d", v.CellPixels, v.NoiseStrength),
		"-c:v", "libx264", "-preset", "superfast", "-threads", "1", "-x264-params", x264Parameters,
		"-g", fmt.Sprint(v.KeyframeInterval.Seconds()*framesPerSecond), "-c:a", "aac", "-aac_coder", "fast", "-y", path)
	return err
}

func (v Video) computeCode(frameNumber int) int { return v.Number<<frameNumberBits | frameNumber }

func runFFmpeg(ctx context.Context, input []byte, arguments ...string) (output, errorOutput []byte, err error) {
	var errorBuffer bytes.Buffer
	command := exec.CommandContext(ctx, "ffmpeg", slices.Concat([]string{"-v", "error", "-filter_threads", "1"}, arguments)...)
	command.Stdin, command.Stderr = bytes.NewReader(input), &errorBuffer
	if output, err = command.Output(); err != nil {
		return nil, nil, fmt.Errorf("ffmpeg: %w: %.300s", err, errorBuffer.Bytes())
	}
	return output, errorBuffer.Bytes(), nil
}
