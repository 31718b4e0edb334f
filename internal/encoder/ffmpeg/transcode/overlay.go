package transcode

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
)

// maxOverlayBytes allows a new picture of two lines of text in each frame of a job.
const maxOverlayBytes = 128 << 20

// RenderOverlay lets the next encodes show the bitmap subtitles of a Matroska file, whose time 0 is the source
// timestamp start. If file is nil, they show none. The canvas of the subtitles is fitted into the picture.
func (j *Job) RenderOverlay(ctx context.Context, video *media.Video, file []byte, start time.Duration) (err error) {
	if j.overlay, j.overlayStart = nil, start; file == nil {
		return nil
	}
	// Only the canvas of standard definition has the pixel aspect ratio of its video.
	track, aspectRatio := j.getTrackInfo(), fmt.Sprintf("(a*if(lte(iw,720),%f,1))", video.PixelAspectRatio)
	j.overlay, err = j.Runner.ReadOutput(ctx, process.Command{
		Arguments: strings.Fields(fmt.Sprintf("-xerror -copyts -err_detect explode -f matroska -i pipe:0 -filter_complex_threads 1 "+
			"-filter_complex [0:s]scale=w='min(%[1]d,%[2]d*%[3]s)':h='min(%[2]d,%[1]d/%[3]s)',format=rgba,"+
			"settb=AVTB,setpts='max(PREV_OUTPTS+1,PTS)' "+ // ffmpeg can give several frames one timestamp.
			"-fps_mode passthrough -enc_time_base 1:1000000 -c:v png -compression_level 1 -threads 1 -f nut pipe:1",
			track.Width, track.Height, aspectRatio)),
		Feed: func(stdin io.Writer) error {
			_, err := stdin.Write(file)
			return err
		},
		Suspension: j.Suspension, Priority: j.computePriority(),
	}, maxOverlayBytes)
	return err
}

// buildOverlayFilter continues a filter chain whose time 0 is the output frame firstFrame.
func (j *Job) buildOverlayFilter(firstFrame int64) string {
	if j.overlay == nil {
		return ""
	}
	shift := j.overlayStart - j.Origin - ComputeFrameTime(j.getTrackInfo().FrameRate, firstFrame) - media.TimestampPrecision
	return fmt.Sprintf("[picture];movie=f=nut:filename=%s,settb=AVTB,setpts=PTS+(%d),"+
		"scale=out_color_matrix=bt709:out_range=tv,format=yuva420p[subtitles];[picture][subtitles]overlay=(W-w)/2:(H-h)/2",
		process.AttachmentURL, shift.Microseconds())
}
