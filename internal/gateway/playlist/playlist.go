// Package playlist writes the HLS playlists (RFC 8216) of a title from its manifest.
// Every URI is relative, and ends with the query that the caller passes down.
package playlist

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/segment"
)

// File names within the URL directory of a track.
const (
	FileName     = "playlist.m3u8"
	InitFileName = "init.mp4"
	// KeyDirectory precedes a key ID in the path of a key.
	KeyDirectory = "keys/"
)

const header = "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-INDEPENDENT-SEGMENTS\n"

const (
	// peakAudioRatio is segment.PeakVideoRatio for encoded audio. Noise and pulses reach 1.2.
	peakAudioRatio = 1.5
	// minTargetDuration is twice the longest wait for a must segment, because AVPlayer
	// abandons a request after about one target duration: see journal/playlist-attributes.md.
	minTargetDuration = 6 * time.Second
)

// GetSegmentExtension returns what follows the index in the file name of a segment of track.
func GetSegmentExtension(track segment.Track) string {
	if track.Kind() == segment.KindSubtitles {
		return ".vtt"
	}
	return ".m4s"
}

func filterTracks(manifest *segment.Manifest, kind segment.TrackKind) []segment.TrackInfo {
	return slices.DeleteFunc(slices.Clone(manifest.Tracks), func(track segment.TrackInfo) bool { return track.Track.Kind() != kind })
}

// WriteMultivariant writes the playlist that lists the selected tracks of one title
// version. query is empty or starts with "?", and is URL-encoded.
func WriteMultivariant(
	writer io.Writer, manifest *segment.Manifest, selection Selection, bounds Bounds, version segment.Version, epoch segment.Epoch,
	query string,
) error {
	output := bufio.NewWriter(writer)
	fmt.Fprint(output, header)
	formatURI := func(track segment.Track) string {
		trackVersion := cmp.Or(manifest.FindTrack(track).Version, version)
		return fmt.Sprintf("%s/%s/%s%s", trackVersion.FormatInEpoch(epoch), track, FileName, query)
	}
	variants := listBoundedVariants(manifest, selection, bounds)
	audioGroups := listAudioGroups(manifest, variants)
	if bounds.DecodesCopiedAudio || bounds.CannotAdapt && selection == SelectOriginal {
		audioGroups = audioGroups[:1]
	} else if bounds.CannotAdapt || !audioGroups[0].hasOneChannelCount() {
		audioGroups = audioGroups[len(audioGroups)-1:]
	}
	// The groups declare the same bit rates, so that a player takes the first one that it can decode.
	var audioPeak, audioAverage int
	attributes := make([]string, len(audioGroups))
	for index, group := range audioGroups {
		for _, track := range group.tracks {
			audioPeak, audioAverage = max(audioPeak, computePeakBitrate(&track.TrackInfo)), max(audioAverage, track.BitsPerSecond)
		}
		if len(group.tracks) > 1 || len(group.tracks) == 1 && len(variants) > 0 {
			attributes[index] = writeGroup(output, "AUDIO", group.id, group.tracks, formatURI)
		}
	}
	var subtitleAttribute string
	if subtitles := ListAlternatives(manifest, segment.KindSubtitles); len(subtitles) > 0 {
		subtitleAttribute = writeGroup(output, "SUBTITLES", "subtitles", subtitles, formatURI)
	}
	if len(variants) == 0 {
		variants = []segment.TrackInfo{{Track: cmp.Or(FindDefaultAudio(manifest), &segment.TrackInfo{}).Track}}
	}
	for index, group := range audioGroups {
		for _, variant := range variants {
			fmt.Fprintf(output, "#EXT-X-STREAM-INF:BANDWIDTH=%d,AVERAGE-BANDWIDTH=%d",
				computePeakBitrate(&variant)+audioPeak, variant.BitsPerSecond+audioAverage)
			if codecs := strings.Trim(variant.Codec+","+group.getCodec(), ","); codecs != "" {
				fmt.Fprintf(output, `,CODECS="%s"`, sanitizeText(codecs))
			}
			if variant.Width > 0 {
				fmt.Fprintf(output, ",RESOLUTION=%dx%d,FRAME-RATE=%.3f,CLOSED-CAPTIONS=NONE",
					variant.Width, variant.Height, float64(variant.FrameRate.Frames)/float64(variant.FrameRate.Seconds))
			}
			fmt.Fprintf(output, "%s%s\n%s\n", attributes[index], subtitleAttribute, formatURI(variant.Track))
		}
	}
	return output.Flush()
}

// estimateAverageBitrate assumes that the highest rendition needs no more bits than the source. A player's bandwidth
// estimate on a cold title is a small multiple of the real bitrate, so it would never reach a nominal one far above that.
func estimateAverageBitrate(manifest *segment.Manifest, variant *segment.TrackInfo) int {
	renditions := filterTracks(manifest, segment.KindVideo)
	if manifest.SourceBitsPerSecond == 0 {
		return variant.BitsPerSecond
	}
	highest := renditions[len(renditions)-1].BitsPerSecond
	return variant.BitsPerSecond * min(manifest.SourceBitsPerSecond, highest) / highest
}

// computePeakBitrate returns an upper bound of the peak segment bit rate of RFC 8216.
func computePeakBitrate(track *segment.TrackInfo) int {
	ratio := segment.PeakVideoRatio
	if track.Track.Kind() == segment.KindAudio {
		ratio = peakAudioRatio
	}
	return cmp.Or(track.PeakBitsPerSecond, int(float64(track.BitsPerSecond)*ratio))
}

// computeTargetDuration returns the value that all media playlists of a title share (RFC 8216, section 6.2.4).
func computeTargetDuration(manifest *segment.Manifest) time.Duration {
	targetDuration := minTargetDuration
	for _, track := range manifest.Original.Tracks {
		targetDuration = max(targetDuration, manifest.GetTimeline(&track).FindLongestDuration().Round(time.Second))
	}
	return targetDuration
}

// WriteMedia writes the playlist that lists every segment of track. query is as for WriteMultivariant.
// Unless keyID is empty, the segments are encrypted with a key that derives from that segment key.
func WriteMedia(writer io.Writer, manifest *segment.Manifest, track *segment.TrackInfo, keyID, query string) error {
	timeline := manifest.GetTimeline(track)
	output := bufio.NewWriterSize(writer, 32<<10)
	fmt.Fprintf(output, "%s#EXT-X-TARGETDURATION:%d\n#EXT-X-MEDIA-SEQUENCE:0\n#EXT-X-PLAYLIST-TYPE:VOD\n",
		header, computeTargetDuration(manifest)/time.Second)
	if len(track.InitSegment) > 0 {
		fmt.Fprintf(output, "#EXT-X-MAP:URI=\"%s%s\"\n", InitFileName, query)
	}
	suffix := GetSegmentExtension(track.Track) + query + "\n"
	if keyID != "" { // After the map, which is not encrypted and so needs no IV.
		fmt.Fprintf(output, "#EXT-X-KEY:METHOD=AES-128,URI=\"%s%s%s\"\n", KeyDirectory, keyID, query)
		suffix = "." + keyID + suffix
	}
	var entry []byte
	for index, start := uint32(0), computeSegmentStart(timeline, track, 0); index < timeline.CountSegments(); index++ {
		end := computeSegmentStart(timeline, track, index+1)
		entry = appendSeconds(append(entry[:0], "#EXTINF:"...), max(min(end, timeline.End)-start, time.Millisecond))
		entry, start = append(strconv.AppendUint(append(entry, ",\n"...), uint64(index), 10), suffix...), end
		if _, err := output.Write(entry); err != nil {
			return err
		}
	}
	fmt.Fprint(output, "#EXT-X-ENDLIST\n")
	return output.Flush()
}

// appendSeconds appends duration with six decimals. It is several times as fast as strconv.AppendFloat.
func appendSeconds(text []byte, duration time.Duration) []byte {
	microseconds := duration.Round(time.Microsecond).Microseconds()
	text = strconv.AppendInt(text, microseconds/1e6, 10)
	point := len(text)
	text = strconv.AppendInt(text, 1e6+microseconds%1e6, 10)
	text[point] = '.'
	return text
}

// computeSegmentStart returns the time of the first frame of the segment at index.
func computeSegmentStart(timeline segment.Timeline, track *segment.TrackInfo, index uint32) time.Duration {
	rate := track.FrameRate
	if rate.Frames == 0 || timeline.Starts != nil {
		return timeline.GetStart(index)
	}
	// Whole microseconds are printed exactly, so rounding errors do not accumulate over a playlist.
	return time.Duration(rate.FirstFrame(index)*rate.Seconds*1e6/rate.Frames) * time.Microsecond
}
