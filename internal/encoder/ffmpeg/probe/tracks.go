package probe

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/subtitles"
	"github.com/dimora/playhead/internal/segment"
)

// mayHoldText includes the subtitle streams that ffmpeg cannot identify, which the container's index may.
func mayHoldText(stream *streamReport) bool {
	return subtitles.IsSupportedCodec(cmp.Or(stream.Codec, stream.CodecTag)) || stream.Type == "subtitle" && stream.Codec == ""
}

func describeRoles(stream *streamReport) segment.Roles {
	hasFlag := func(name string) bool { return stream.Disposition[name] != 0 }
	return segment.Roles{
		IsForced: hasFlag("forced") && stream.Type == "subtitle", IsCommentary: hasFlag("comment"),
		IsDescription:        hasFlag("visual_impaired") || hasFlag("descriptions"),
		IsForHearingImpaired: hasFlag("hearing_impaired") || hasFlag("captions") || stream.Codec == subtitles.CodecCEA608,
	}
}

// listIgnoredStreams returns a warning for each audio or subtitle stream that description lacks.
func listIgnoredStreams(description *media.Description) (warnings []string) {
	described := append(description.ListMediaStreams(), description.Subtitles...)
	for _, stream := range description.Listed {
		switch codec := cmp.Or(stream.Codec, stream.CodecTag); {
		case slices.ContainsFunc(described, func(other *media.Stream) bool { return other.Index == stream.Index }):
		case stream.Type == "audio":
			warnings = append(warnings, fmt.Sprintf(
				"audio stream %d (%s, %d channels) has no track: only the first %d decodable streams of up to %d channels are played",
				stream.Index, codec, stream.ChannelCount, maxStreamsPerKind, maxChannelCount))
		case stream.Type == "subtitle" || codec == "stpp":
			warnings = append(warnings, FormatSubtitleWarning(stream.Index, codec))
		}
	}
	return warnings
}

// FormatSubtitleWarning returns the element of Description.Warnings for a subtitle stream that has no track.
func FormatSubtitleWarning(streamIndex int, codec string) string {
	return fmt.Sprintf("subtitle stream %d (%s) has no track: only the first %d SubRip, WebVTT, SubStation Alpha, "+
		"timed text or CEA-608 streams of an indexed MP4 or Matroska file become WebVTT", streamIndex, codec, maxStreamsPerKind)
}
