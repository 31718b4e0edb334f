package playlist

import (
	"fmt"
	"io"
	"time"

	webvtt "github.com/dimora/playhead/internal/media/subtitles"
	"github.com/dimora/playhead/internal/segment"
)

// maxImageBitsPerPixel bounds a JPEG file of noise.
const maxImageBitsPerPixel = 8

// FormatImageName returns the file name of the image at instant, within the URL directory of an image track.
func FormatImageName(instant time.Duration) string {
	return fmt.Sprint(int64(instant/segment.ImageUnit), GetSegmentExtension(segment.TrackStoryboard))
}

// WriteImageStream follows WriteMultivariant, and offers the storyboard. Players that do not know the tag ignore it.
func WriteImageStream(writer io.Writer, manifest *segment.Manifest, version, query string) (err error) {
	if track := manifest.FindTrack(segment.TrackStoryboard); track != nil {
		_, err = fmt.Fprintf(writer, "#EXT-X-IMAGE-STREAM-INF:BANDWIDTH=%d,RESOLUTION=%dx%d,CODECS=\"jpeg\",URI=\"%s/%s/%s%s\"\n",
			track.Width*track.Height*maxImageBitsPerPixel, track.Width, track.Height, version, track.Track, FileName, query)
	}
	return err
}

// WriteImages is WriteMedia for an image track.
func WriteImages(writer io.Writer, manifest *segment.Manifest, track *segment.TrackInfo, query string) error {
	timeline := segment.Timeline{Starts: manifest.ListPreviewTimes(), End: manifest.Duration}
	file := fmt.Appendf(nil,
		"#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:%d\n#EXT-X-MEDIA-SEQUENCE:0\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-IMAGES-ONLY\n",
		(timeline.FindLongestDuration()+time.Second-1)/time.Second)
	for index, start := range timeline.Starts {
		file = fmt.Appendf(file, "#EXTINF:%.3[1]f,\n#EXT-X-TILES:RESOLUTION=%[2]dx%[3]d,LAYOUT=1x1,DURATION=%.3[1]f\n%[4]s%[5]s\n",
			(timeline.GetStart(uint32(index+1)) - start).Seconds(), track.Width, track.Height, FormatImageName(start), query)
	}
	_, err := writer.Write(append(file, "#EXT-X-ENDLIST\n"...))
	return err
}

// BuildStoryboard returns WebVTT with one cue for each image of track in timeline. version is the directory of the track's URLs.
func BuildStoryboard(timeline segment.Timeline, track *segment.TrackInfo, version, query string) []byte {
	file := []byte("WEBVTT\n\n")
	for index, start := range timeline.Starts {
		file = webvtt.Cue{
			Start: start, End: max(timeline.GetStart(uint32(index+1)), start+segment.ImageUnit),
			Text: fmt.Sprintf("%s/%s/%s%s#xywh=0,0,%d,%d", version, track.Track, FormatImageName(start), query, track.Width, track.Height),
		}.AppendTo(file)
	}
	return file
}

// BuildChapters returns WebVTT with one cue for each chapter.
func BuildChapters(chapters []segment.Chapter) []byte {
	file := []byte("WEBVTT\n\n")
	for _, chapter := range chapters {
		file = webvtt.NewPlainCue(chapter.Start, chapter.End, chapter.Name).AppendTo(file)
	}
	return file
}
