package transcode

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/media"
)

func TestListRenditions(t *testing.T) {
	transposed := media.Orientation{IsTransposed: true}
	for expected, video := range map[string]media.Video{
		"[640x360 1280x720 1920x1080]": {Width: 3840, Height: 2160, PixelAspectRatio: 1},
		"[640x266 1280x534 1920x800]":  {Width: 1920, Height: 800, PixelAspectRatio: 1},
		"[640x360 1280x718 1916x1076]": {Width: 1916, Height: 1076, PixelAspectRatio: 1},
		"[360x640 720x1280]":           {Width: 1280, Height: 720, PixelAspectRatio: 1, Orientation: transposed},
		"[640x360]":                    {Width: 720, Height: 576, PixelAspectRatio: 64.0 / 45},
		"[480x270]":                    {Width: 481, Height: 271, PixelAspectRatio: 1},
	} {
		var sizes []string
		for _, track := range ListRenditions(&video) {
			sizes = append(sizes, fmt.Sprintf("%dx%d", track.Width, track.Height))
		}
		require.Equal(t, expected, fmt.Sprint(sizes))
	}
}
