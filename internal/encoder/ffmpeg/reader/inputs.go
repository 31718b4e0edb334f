package reader

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/mpeg"
	"github.com/dimora/playhead/internal/media/framegrid"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// TryInputs implements transcode.Job.TryInputs. It first pipes the needed packets, and then lets ffmpeg seek.
func (r *Reader) TryInputs(ctx context.Context, timeRange media.TimeRange, attempt func(input.Input) error) error {
	repaired, err := r.RepairAudio(timeRange)
	if err != nil {
		return err // The other inputs would replace the frames that need a repair with silence.
	} else if repaired != nil {
		if err = attempt(repaired.buildInput()); !IsDecodingFailure(err) {
			return err
		}
	}
	for _, buildInput := range r.listDemultiplexers(timeRange) {
		var in input.Input
		if in, err = buildInput(timeRange); errors.Is(err, errNotIndexed) {
			continue
		} else if err == nil {
			err = r.attemptInput(in, timeRange, attempt)
		}
		if !IsDecodingFailure(err) {
			return err
		}
		r.Logger.WarnContext(ctx, "indexed packets did not yield the segment", "error", err)
	}
	for _, in := range r.listSeekingInputs(timeRange) {
		if err = r.attemptInput(in, timeRange, attempt); problem.GetCode(err) == problem.SourceDamaged && !IsDecodingFailure(err) {
			return r.tryAfterFLVGaps(ctx, timeRange, attempt, err)
		} else if !IsDecodingFailure(err) {
			return err
		}
		r.Logger.DebugContext(ctx, "seek did not yield the segment", "error", err)
	}
	return err
}

// matrixRemovers holds, by codec, the bitstream filter that declares the colour matrix unknown.
var matrixRemovers = map[string]string{
	"h264": "h264_metadata=matrix_coefficients=2", "hevc": "hevc_metadata=matrix_coefficients=2",
	"av1": "av1_metadata=matrix_coefficients=2", "mpeg2video": "mpeg2_metadata=matrix_coefficients=2",
	"vp9": "vp9_metadata=color_space=unknown", "prores": "prores_metadata=colorspace=bt709",
}

// attemptInput repeats attempt if ffmpeg 7 or later has rejected the reserved matrix 3, which it does before any filter.
func (r *Reader) attemptInput(in input.Input, timeRange media.TimeRange, attempt func(input.Input) error) error {
	in = r.addDecoderOptions(in, timeRange)
	err := attempt(in)
	if exit, hasExited := errors.AsType[*process.ExitError](err); !hasExited || !strings.Contains(exit.Log, "Invalid color space") {
		return err
	}
	options := []string{"-colorspace", "unknown", "-bsf:v", cmp.Or(matrixRemovers[timeRange.Stream.Codec], "null")}
	in.Command.Arguments, in.Command.FeedsExcerpt = append(options, in.Command.Arguments...), false
	return attempt(in)
}

// inputBuilder returns an input for a time range.
type inputBuilder func(media.TimeRange) (input.Input, error)

// errNotIndexed is the error of an inputBuilder whose index omits the time range.
var errNotIndexed = errors.New("the index omits the time range")

// listDemultiplexers returns nothing if only ffmpeg can find the packets of timeRange.
func (r *Reader) listDemultiplexers(timeRange media.TimeRange) []inputBuilder {
	switch description, video, isVideo := r.Data.Description, r.Data.Description.Video, timeRange.Kind == segment.KindVideo; {
	case description.Format == "aac" && timeRange.Stream.HasUnreliableSeeks:
		return []inputBuilder{func(timeRange media.TimeRange) (input.Input, error) {
			return input.BuildADTSInput(r.Source, description, timeRange)
		}}
	case timeRange.Stream.HasUnreliableSeeks,
		isVideo && (video.HasUnorderedTimestamps || video.DecoderDelay > 0 || video.HasUnknownKeyframes),
		isVideo && video.HasUnindexedInheritedSets:
		return nil
	case r.Data.GetIndex().HasStream(timeRange.Stream.Index):
		return []inputBuilder{r.BuildIndexedInput}
	case r.Data.PCM.HasStream(timeRange.Stream.Index):
		return []inputBuilder{r.buildPCMInput}
	case len(r.Data.MXF) > 0:
		return []inputBuilder{r.buildMXFInput}
	case isVideo && mpeg.CanDemultiplexVideo(description):
		return []inputBuilder{r.buildProgramStreamInput}
	case isVideo && mpeg.HasHEVCVideo(description):
		return []inputBuilder{r.buildTransportInput, func(timeRange media.TimeRange) (input.Input, error) {
			return input.BuildHEVCInput(r.Data.Layout, r.Source, description, timeRange)
		}}
	case description.Format == media.FormatMPEGPS && timeRange.Stream.Codec == media.CodecDVDLPCM:
		return []inputBuilder{func(timeRange media.TimeRange) (input.Input, error) {
			return input.BuildLPCMInput(container.NewReader(r.Source), timeRange)
		}}
	default:
		return []inputBuilder{r.buildTransportInput}
	}
}

func (r *Reader) buildPCMInput(timeRange media.TimeRange) (input.Input, error) {
	reader := container.NewReader(r.Source)
	excerpt, err := r.Data.PCM.FindExcerpt(reader, r.LoadPage, timeRange)
	if err != nil {
		return input.Input{}, err
	}
	return input.NewExcerptInput(excerpt, reader, timeRange, KeepEveryPacket), nil
}

func (r *Reader) buildMXFInput(timeRange media.TimeRange) (input.Input, error) {
	reader := container.NewReader(r.OpenSource())
	excerpt, err := r.Data.MXF.FindExcerpt(reader, r.LoadPage, r.Data.Description.Video, timeRange)
	if excerpt == nil {
		return input.Input{}, cmp.Or(err, errNotIndexed)
	}
	return input.NewExcerptInput(excerpt, reader, timeRange, KeepEveryPacket), nil
}

// buildTransportInput returns an input that pipes the packets that r.Data.MPEG locates, as a transport stream.
func (r *Reader) buildTransportInput(timeRange media.TimeRange) (input.Input, error) {
	excerpt, err := r.Data.MPEG.FindExcerpt(r.LoadPage, timeRange)
	if excerpt == nil {
		return input.Input{}, cmp.Or(err, errNotIndexed)
	}
	feed := func(stdin io.Writer) error {
		return excerpt.WriteStream(stdin, r.OpenSource(), r.Data.Description, r.Data.Layout)
	}
	return input.Input{
		Command:         input.NewPipedCommand(feed),
		TimestampOffset: excerpt.GetTimestampOffset(), MayStartLate: !excerpt.StartsStream, MayLosePackets: true,
	}, nil
}

func (r *Reader) listSeekingInputs(timeRange media.TimeRange) []input.Input {
	if r.Data.Description.IsMPEG() {
		return input.ListSectionInputs(r.Data.Layout, r.Source, r.Data.Description, timeRange)
	}
	return input.ListSeekingInputs(r.Source, 0, r.Data.Description, timeRange)
}

// addDecoderOptions adds the input options that unusual video needs.
func (r *Reader) addDecoderOptions(in input.Input, timeRange media.TimeRange) input.Input {
	if timeRange.Kind != segment.KindVideo {
		return in
	}
	var options []string
	video := r.Data.Description.Video
	if in.PacketFormat = container.InferPacketFormat(r.Data.Description); video.HasUnorderedTimestamps && !video.NeedsInferredDTS {
		options = append(options, "-fflags", "+nofillin") // An inferred DTS would be wrong.
	}
	if video.HasSparseEnd && in.MayStartLate {
		// This keeps the frames that media.RecoveryPacketCount describes. The filters drop those before the keyframe.
		options = append(options, "-flags", "+output_corrupt")
	}
	if video.X264Build > 0 {
		options = append(options, "-x264_build", strconv.Itoa(video.X264Build))
	}
	in.Command.Arguments = append(options, in.Command.Arguments...)
	in.Command.FeedsExcerpt = in.Command.FeedsExcerpt && options == nil
	return in
}

func (r *Reader) buildProgramStreamInput(timeRange media.TimeRange) (input.Input, error) {
	detector := &mpeg.ZeroRunDetector{Source: r.Source}
	content := io.NewSectionReader(detector, 0, r.Source.Size())
	excerpt, reader, err := r.Data.MPEG.FindVideoExcerpt(r.LoadPage, content, r.Data.Description, timeRange)
	if err != nil {
		return input.Input{}, err
	}
	in := input.NewExcerptInput(excerpt, reader, timeRange, KeepEveryPacket)
	in.MayLosePackets = !detector.HasZeroRun // Zeros are padding only if every frame decodes.
	return in, nil
}

// KeepEveryPacket is the isDisposable function of a stream that needs all its packets.
func KeepEveryPacket([]byte) (isDisposable bool) { return false }

// BuildIndexedInput returns an input that pipes the packets that the index lists for timeRange.
func (r *Reader) BuildIndexedInput(timeRange media.TimeRange) (input.Input, error) {
	reader, video, isVideo := container.NewReader(r.Source), r.Data.Description.Video, timeRange.Kind == segment.KindVideo
	excerpt, err := r.Data.GetIndex().FindExcerpt(reader, r.LoadPage, timeRange)
	isOpenGOP := err == nil && isVideo && video.Codec == "h264" && !StartsWithIDR(reader, excerpt, video.NALLengthSize)
	if isOpenGOP {
		timeRange.SamplingTimes = nil
		excerpt, err = r.extendOpenGOP(reader, excerpt, &timeRange)
	}
	if err != nil {
		return input.Input{}, err
	}
	if len(excerpt.Samples) == 0 && !isVideo {
		return input.NewEmptyAudioInput(), nil
	}
	if !isVideo {
		return input.NewExcerptInput(excerpt, reader, timeRange, KeepEveryPacket), nil
	}
	return r.buildVideoInput(reader, excerpt, timeRange, r.Repairer.AddPacketRepair(reader, excerpt)), nil
}

// extendOpenGOP returns an excerpt with at least media.RecoveryPacketCount packets, or one that starts with an IDR picture.
// A short timeRange grows forwards, or backwards at the end of the stream, and every packet is then decoded.
func (r *Reader) extendOpenGOP(
	reader *container.Reader, excerpt *container.Excerpt, timeRange *media.TimeRange,
) (_ *container.Excerpt, err error) {
	video := r.Data.Description.Video
	start, duration := excerpt.Timescale.ConvertToDuration(excerpt.Samples[0].PTS+1), video.ComputeRecoveryDuration()
	if start+4*duration <= min(timeRange.End, video.End) && len(excerpt.Samples) >= 4*media.RecoveryPacketCount {
		return excerpt, nil
	}
	for ; ; duration *= 2 { // Frames can last longer than the nominal duration.
		timeRange.Start, timeRange.End = min(start, video.End-duration), max(timeRange.End, start+duration)
		excerpt, err = r.Data.GetIndex().FindExcerpt(reader, r.LoadPage, *timeRange)
		coversVideo := timeRange.Start <= video.Start && timeRange.End >= video.End
		if err != nil || len(excerpt.Samples) >= media.RecoveryPacketCount || coversVideo ||
			StartsWithIDR(reader, excerpt, video.NALLengthSize) {
			return excerpt, err
		}
	}
}

// buildVideoInput omits the frames that are neither shown nor referred to.
func (r *Reader) buildVideoInput(
	reader *container.Reader, excerpt *container.Excerpt, timeRange media.TimeRange, inheritsSets bool,
) input.Input {
	video := r.Data.Description.Video
	configuration, err := r.Data.GetIndex().ReadCodecConfiguration(r.LoadPage, video.Index)
	isConstant := err == nil && !inheritsSets && !video.HasLaterSize &&
		hasConstantFormat(reader, excerpt, video.Codec, configuration)
	isDisposable := func(payload []byte) bool {
		return video.Codec == "h264" && container.IsDisposableH264(payload, video.NALLengthSize)
	}
	omitsHEVCPictures := video.Codec == "hevc" && isConstant
	if omitsHEVCPictures {
		isDisposable = container.NewHEVCDisposalCheck(configuration)
	}
	format := container.InferPacketFormat(r.Data.Description)
	excerpt.MarkSlicelessSamples(reader, format, video.SourceFrameDuration)
	in := input.NewExcerptInput(excerpt, reader, timeRange, func(payload []byte) bool {
		return isDisposable(payload) && !format.HasOrientationMessage(payload)
	})
	in.HasConstantFormat, in.OmitsHEVCPictures = isConstant, omitsHEVCPictures
	if video.HasSampledTimes {
		for _, sample := range excerpt.OmitSlicelessSamples(slices.Concat(excerpt.Samples, excerpt.FollowingSamples)) {
			in.FrameTimes = append(in.FrameTimes, excerpt.Timescale.ConvertToDuration(sample.PTS))
		}
		in.FrameTimes = framegrid.SelectFrameTimes(r.Data.Description, in.FrameTimes)
	}
	if video.FollowsOrientationMessages() {
		in.HasFedOrientation = new(atomic.Bool)
		excerpt.VisitPacket = func(payload []byte) {
			if format.HasOrientationMessage(payload) {
				in.HasFedOrientation.Store(true)
			}
		}
	}
	return in
}

// StartsWithIDR is true if in doubt.
func StartsWithIDR(reader *container.Reader, excerpt *container.Excerpt, lengthSize int) bool {
	if len(excerpt.Samples) == 0 {
		return true
	}
	packet, err := excerpt.ReadPayload(reader, excerpt.Samples[0])
	return err != nil || !container.HasNonIDRSlice(packet, lengthSize)
}

// hasConstantFormat examines the keyframes of a video excerpt. It leaves read errors to the encode, which meets them in order.
func hasConstantFormat(reader *container.Reader, excerpt *container.Excerpt, codec string, configuration []byte) bool {
	return !slices.ContainsFunc(excerpt.Samples, func(sample container.Sample) bool {
		if !sample.IsKeyframe {
			return false
		}
		sample.Size = min(sample.Size, container.PacketPrefixBytes)
		prefix, err := excerpt.ReadPayload(reader, sample)
		return err != nil || container.MayChangeFormat(codec, configuration, prefix)
	})
}

// IsDecodingFailure reports whether err comes from the content of a source, and another input may avoid it.
func IsDecodingFailure(err error) bool {
	_, hasExited := errors.AsType[*process.ExitError](err)
	return hasExited || errors.Is(err, transcode.ErrWrongFrames) || errors.Is(err, container.ErrUnsupported)
}

// IsDamage reports whether err comes from the content of a source, as opposed to reading it.
func IsDamage(err error) bool {
	return IsDecodingFailure(err) || problem.GetCode(err) == problem.SourceDamaged
}

// IgnoreDamage leaves damage to the encodes of the segments that need those packets.
func IgnoreDamage(err error) error {
	if IsDamage(err) {
		return nil
	}
	return err
}
