package framecode

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

// splitStream cuts one stream of the file at path with ffmpeg's own HLS muxer.
func splitStream(t *testing.T, path, streamType string, segmentCount int) Track {
	directory := t.TempDir()
	_, _, err := runFFmpeg(t.Context(), nil, "-i", path, "-map", streamType, "-bf", "0", "-g", fmt.Sprint(framesPerSegment),
		"-sc_threshold", "0", "-hls_segment_type", "fmp4", "-hls_time", "2", filepath.Join(directory, "s.m3u8"))
	require.NoError(t, err)
	track := Track{Segments: map[uint32][]byte{}, IsAudio: streamType == "a"}
	track.InitSegment, err = os.ReadFile(filepath.Join(directory, "init.mp4"))
	require.NoError(t, err)
	for index := range uint32(segmentCount) {
		track.Segments[index], err = os.ReadFile(filepath.Join(directory, fmt.Sprint("s", index, ".m4s")))
		require.NoError(t, err)
	}
	return track
}

func TestVerifyTrackRejectsForeignMisplacedAndTruncatedSegments(t *testing.T) {
	video := Video{Number: 5, SegmentCount: 3, CellPixels: 16, KeyframeInterval: segment.Duration}
	path := filepath.Join(t.TempDir(), "video.mp4")
	require.NoError(t, video.WriteFile(t.Context(), path))
	for _, streamType := range []string{"v", "a"} {
		track := splitStream(t, path, streamType, video.SegmentCount)
		require.NoError(t, video.VerifyTrack(t.Context(), track))
		if !track.IsAudio {
			require.ErrorContains(t, Video{Number: 4}.VerifyTrack(t.Context(), track), "shows frame 0 of title 5")
		}
		first := track.Segments[0]
		for _, wrong := range [][]byte{track.Segments[1], first[:len(first)-100]} {
			track.Segments = map[uint32][]byte{0: wrong}
			require.Error(t, video.VerifyTrack(t.Context(), track))
		}
	}
}
