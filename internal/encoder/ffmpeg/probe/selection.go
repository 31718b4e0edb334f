package probe

import (
	"cmp"
	"slices"

	"github.com/dimora/playhead/internal/media"
)

// maxStillFrameCount is the number of frames up to which a stream is a picture, if another stream has many more.
const maxStillFrameCount = 2

// selectStreams returns the main video stream, the audio streams and the text subtitle streams.
func selectStreams(streams []streamReport) []streamReport {
	var video, audio, subtitles []streamReport
	for _, stream := range streams {
		switch {
		case mayHoldText(&stream) && len(subtitles) < maxStreamsPerKind:
			stream.Type, stream.Codec = "subtitle", cmp.Or(stream.Codec, stream.CodecTag)
			subtitles = append(subtitles, stream)
		case stream.Codec == "" || stream.ChannelCount > maxChannelCount:
		case stream.Type == "video" && stream.Width > 0 && stream.Height > 0 && stream.Disposition["attached_pic"] == 0:
			video = append(video, stream)
		case stream.Type == "audio" && stream.SampleRate > 0 && len(audio) < maxStreamsPerKind:
			audio = append(audio, stream)
		}
	}
	return slices.Concat(selectMainVideo(video), audio, subtitles)
}

// selectMainVideo returns at most one of streams. It prefers one that is not auxiliary, then the default, then the largest.
func selectMainVideo(streams []streamReport) []streamReport {
	computeRank := func(stream streamReport) []int {
		rank := []int{1, stream.Disposition["default"], stream.Width * stream.Height}
		if slices.ContainsFunc(streams, stream.isAuxiliaryTo) {
			rank[0] = 0
		}
		return rank
	}
	if len(streams) == 0 {
		return nil
	}
	compareRanks := func(a, b streamReport) int { return slices.Compare(computeRank(a), computeRank(b)) }
	return []streamReport{slices.MaxFunc(streams, compareRanks)}
}

// isAuxiliaryTo reports whether the stream is a picture, a series of thumbnails or a short clip beside other.
func (s *streamReport) isAuxiliaryTo(other streamReport) bool {
	duration := s.getDeclaredDuration()
	return s.Disposition["timed_thumbnails"] != 0 || s.isStillBeside(&other) ||
		duration > 0 && duration < other.getDeclaredDuration()/2 && !other.isStillBeside(s)
}

func (s *streamReport) isStillBeside(other *streamReport) bool {
	countFrames := func(stream *streamReport) int64 {
		return max(stream.getDeclaredFrameCount(), int64(len(stream.packets)))
	}
	return countFrames(s) <= maxStillFrameCount && countFrames(other) > 2*maxStillFrameCount
}

// selectProgram sets ProgramStreamIDs and returns the streams of the played program. Each program of a
// transport stream is a separate channel with its own clock, so only that of the main stream is played.
func selectProgram(description *media.Description, head *report) []streamReport {
	selected := selectStreams(head.Streams)
	if len(head.Programs) < 2 || len(selected) == 0 {
		return head.Streams
	}
	for _, program := range head.Programs {
		isOutside := func(stream streamReport) bool {
			return !slices.ContainsFunc(program.Streams, func(member streamReport) bool { return member.Index == stream.Index })
		}
		if !isOutside(selected[0]) && slices.ContainsFunc(head.Streams, isOutside) {
			reports := slices.DeleteFunc(slices.Clone(head.Streams), isOutside)
			for _, stream := range reports {
				description.ProgramStreamIDs = append(description.ProgramStreamIDs, stream.getID())
			}
			return reports
		}
	}
	return head.Streams
}
