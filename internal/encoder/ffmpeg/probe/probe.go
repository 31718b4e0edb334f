// Package probe describes a source from the packets at its start and its end.
package probe

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/language"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/sourceproxy"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/problem"
)

const (
	maxReportBytes = 4 << 20
	// maxStreamsPerKind is the number of audio streams, and of subtitle streams, that become tracks.
	maxStreamsPerKind = 64
)

// Describe reads the start of source. It sets Stream.End to the declared value,
// which is reliable only for MP4: see MeasureEnds. speedArguments must not change the report of ffprobe.
func Describe(
	ctx context.Context, runner *process.Runner, source *io.SectionReader, speedArguments ...string,
) (*media.Description, error) {
	head, err := readHead(ctx, runner, source, speedArguments...)
	if err != nil {
		return nil, err
	}
	var arguments []string
	if isIncomplete, err := lacksDeclaredFLVStream(source, head); err != nil {
		return nil, err
	} else if isIncomplete {
		arguments = exhaustiveAnalysisArguments
	} else if lacksDecodeTimes(head) || lacksIntraFrame(head) {
		arguments = []string{"-skip_frame", "default"}
	}
	if arguments != nil {
		if head, err = readHead(ctx, runner, source, arguments...); err != nil {
			return nil, err
		}
	}
	description, err := describeHead(ctx, runner, source, head, arguments)
	if err != nil || description.Video == nil || !description.Video.HasGStreamerOffset() {
		return description, err
	}
	// The analysis must pass all audio to find the frame rate.
	if head, err = readHead(ctx, runner, source, exhaustiveAnalysisArguments...); err != nil {
		return nil, err
	}
	return describeHead(ctx, runner, source, head, nil)
}

// lacksDecodeTimes reports whether skipped frames have kept ffprobe from finding the reorder depth of H.264 in a
// container without DTS. It then ignores the first packets when it derives the start and the frame rate of the stream.
func lacksDecodeTimes(head *report) bool {
	return slices.ContainsFunc(head.Streams, func(stream streamReport) bool {
		stream.setEntries(head.Entries)
		return stream.Codec == "h264" && len(stream.packets) > stream.ReorderDepth && stream.packets[stream.ReorderDepth].DTS == nil
	})
}

// lacksIntraFrame reports whether skipped frames can have kept ffprobe from finding the size of any video, although H.264
// has packets. The keyframes of a recording with periodic intra refresh are P-frames.
func lacksIntraFrame(head *report) bool {
	hasSize := func(stream streamReport) bool {
		// The times of AVI also need the reorder depth, which ffprobe guesses if it has decoded no frame.
		return stream.Type == "video" && stream.Width > 0 && (head.Format.Name != "avi" || stream.PixelFormat != "")
	}
	return !slices.ContainsFunc(head.Streams, hasSize) && slices.ContainsFunc(head.Streams, func(stream streamReport) bool {
		stream.setEntries(head.Entries)
		return stream.Codec == "h264" && len(stream.packets) > 0
	})
}

// describeHead completes head, which ffprobe has reported when given arguments.
func describeHead(
	ctx context.Context, runner *process.Runner, source *io.SectionReader, head *report, arguments []string,
) (*media.Description, error) {
	description := &media.Description{
		Start: time.Duration(head.Format.StartTime), DeclaredDuration: time.Duration(head.Format.Duration),
		ProgramCount: len(head.Programs),
	}
	description.Format, _, _ = strings.Cut(head.Format.Name, ",")
	for index := range head.Streams {
		head.Streams[index].setEntries(head.Entries)
	}
	reports := selectProgram(description, head)
	for _, stream := range reports {
		description.Listed = append(description.Listed, media.ListedStream{
			Index: stream.Index, ID: stream.getID(), Type: stream.Type, Codec: stream.Codec, CodecTag: stream.CodecTag,
			ChannelCount: stream.ChannelCount, HasParameters: stream.Width > 0 || stream.SampleRate > 0,
		})
	}
	for _, stream := range selectStreams(reports) {
		if needsMorePackets(&stream, description.Format) {
			selection := []string{"-select_streams", strconv.Itoa(stream.Index)}
			streamHead, err := readHead(ctx, runner, source, slices.Concat(arguments, selection)...)
			if err != nil {
				return nil, err
			}
			stream.setEntries(streamHead.Entries)
		}
		switch {
		case stream.Type == "subtitle":
			description.Subtitles = append(description.Subtitles, new(describeStream(&stream)))
		case len(stream.packets) == 0:
		case stream.Type == "video":
			description.Video = describeVideo(&stream, description.Format, description.DeclaredDuration)
			head.markLateStream(&description.Video.Stream)
			if err := (Scanner{Runner: runner, Source: source, Description: description}).examineBitstream(ctx, &stream); err != nil {
				return nil, err
			}
		case len(stream.frames) > 0:
			audio := describeAudio(&stream)
			head.markLateStream(&audio.Stream)
			head.addAudio(description, audio)
		}
	}
	if len(description.ListMediaStreams()) == 0 {
		return nil, problem.Errorf(problem.UnsupportedMedia, "the source has no decodable video or audio stream")
	}
	alignASFVideo(description)
	alignASFAudio(description)
	if err := cmp.Or(correctCutOgg(source, description), applyDisplayRectangle(source, description)); err != nil {
		return nil, err
	}
	for _, stream := range description.ListMediaStreams() {
		description.Start = min(description.Start, stream.Start.Round(time.Microsecond))
	}
	sortProgramStreamAudio(description)
	assignChannels(description)
	description.Warnings = listIgnoredStreams(description)
	description.SetOrigin()
	return description, Scanner{Runner: runner, Source: source, Description: description}.markUnreliableSeeks(ctx)
}

// needsMorePackets reports whether the first packets of the source hold too few of stream.
func needsMorePackets(stream *streamReport, format string) bool {
	switch stream.Type {
	case "video":
		return len(stream.frames) == 0 || (format == "avi" || format == formatASF) && len(stream.packets) <= 2*stream.ReorderDepth ||
			format == "avi" && stream.Codec == "h264" && stream.ReorderDepth > 0 && len(stream.packets) < stream.ReorderDepth+3
	case "audio":
		return len(stream.frames) < minGridFrameCount
	default:
		return len(stream.packets) == 0 && format == media.FormatMP4
	}
}

func newCommand(source *io.SectionReader, arguments ...string) process.Command {
	// The limits let ffprobe find an audio stream that starts late in a container without a header.
	limits := []string{"-analyzeduration", "15M", "-probesize", "16M"}
	return process.Command{
		IsProbe: true, Source: source, Arguments: slices.Concat(limits, arguments, sourceproxy.ListInputArguments()),
	}
}

func newHeadCommand(source *io.SectionReader, arguments ...string) process.Command {
	return newCommand(source, append(slices.Concat([]string{"-skip_frame", "nokey"}, arguments),
		// Without real_time, ffprobe 5.1 prints a CEA-608 caption that is still shown at the end in an endless loop.
		"-real_time", "1",
		"-of", "json", "-skip_loop_filter", "all",
		"-read_intervals", fmt.Sprint("%+#", media.HeadPacketCount), "-show_entries",
		"format=format_name,start_time,duration:program=program_id:stream:packet=stream_index,pts,dts,pos,flags:"+
			"frame=stream_index,best_effort_timestamp,nb_samples,interlaced_frame,width,height,"+
			"color_space,color_primaries,color_transfer:frame_side_data=displaymatrix")...)
}

func readHead(ctx context.Context, runner *process.Runner, source *io.SectionReader, arguments ...string) (*report, error) {
	return readReport(ctx, runner, newHeadCommand(source, arguments...))
}

func readReport(ctx context.Context, runner *process.Runner, command process.Command) (*report, error) {
	output, err := runner.ReadOutput(ctx, command, maxReportBytes)
	if err != nil {
		return nil, err
	}
	var head report
	if err := json.Unmarshal(output, &head); err != nil {
		return nil, fmt.Errorf("parse the output of ffprobe: %w", err)
	}
	return &head, nil
}

func describeStream(report *streamReport) media.Stream {
	stream := media.Stream{
		Index: report.Index, ID: report.getID(), Codec: report.Codec, IsDefault: report.Disposition["default"] != 0,
		Language: normalizeLanguage(report.Tags["language"]),
		Label:    fmt.Sprintf("%.100s", cmp.Or(report.Tags["title"], report.Tags["name"])), Roles: describeRoles(report),
	}
	if len(report.packets) > 0 && report.packets[0].PTS != nil {
		stream.FirstPacketOffset, stream.FirstPacketPTS = report.packets[0].Position, *report.packets[0].PTS
	}
	stream.Start = report.convertTimestamp(*cmp.Or(report.StartPTS, &stream.FirstPacketPTS))
	stream.End = stream.Start + time.Duration(report.Duration)
	return stream
}

// normalizeLanguage returns the BCP 47 form of an ISO 639 code, or "" if code is invalid or undetermined.
func normalizeLanguage(code string) string {
	tag, err := language.All.Parse(code)
	if err != nil || tag.IsRoot() {
		return ""
	}
	return tag.String()
}
