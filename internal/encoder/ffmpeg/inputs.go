package ffmpeg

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
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// tryInputs implements transcode.Job.TryInputs. It first pipes the needed packets, and then lets ffmpeg seek.
func (r *titleReader) tryInputs(ctx context.Context, timeRange media.TimeRange, attempt func(input.Input) error) (err error) {
	if timeRange.Kind == segment.KindVideo {
		if err := r.holdUnindexedSeek(timeRange.Start); err != nil {
			return err
		}
		defer func() {
			if errors.Is(err, transcode.ErrDamagedFrame) && r.startsWithoutHEVCSets {
				err = cmp.Or(r.auditAfterDecodingError(), err)
			}
		}()
	}
	repaired, err := r.repairAudio(ctx, timeRange)
	if err != nil {
		return err // The other inputs would replace the frames that need a repair with silence.
	} else if repaired != nil {
		in, _ := repaired.buildInput()
		if err = attempt(in); !isDecodingFailure(err) {
			return err
		}
	}
	if buildInput := r.selectDemultiplexer(timeRange); buildInput != nil {
		err = r.retryWithInheritedSets(func() error {
			in, err := buildInput(timeRange)
			if err != nil {
				return err
			}
			return r.attemptInput(in, timeRange, attempt)
		})
		if !isDecodingFailure(err) {
			return err
		}
		r.logger.WarnContext(ctx, "indexed packets did not yield the segment", "error", err)
	}
	for _, in := range r.listSeekingInputs(timeRange) {
		if err = r.attemptInput(in, timeRange, attempt); problem.GetCode(err) == problem.SourceDamaged && !isDecodingFailure(err) {
			return r.tryAfterFLVGaps(ctx, timeRange, attempt, err)
		} else if !isDecodingFailure(err) {
			return err
		}
		r.logger.DebugContext(ctx, "seek did not yield the segment", "error", err)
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
func (r *titleReader) attemptInput(in input.Input, timeRange media.TimeRange, attempt func(input.Input) error) error {
	in = r.addDecoderOptions(in, timeRange)
	err := attempt(in)
	if exit, hasExited := errors.AsType[*process.ExitError](err); !hasExited || !strings.Contains(exit.Log, "Invalid color space") {
		return err
	}
	options := []string{"-colorspace", "unknown", "-bsf:v", cmp.Or(matrixRemovers[timeRange.Stream.Codec], "null")}
	in.Command.Arguments, in.Command.FeedsExcerpt = append(options, in.Command.Arguments...), false
	return attempt(in)
}

// selectDemultiplexer returns nil if only ffmpeg can find the packets of timeRange.
func (r *titleReader) selectDemultiplexer(timeRange media.TimeRange) func(media.TimeRange) (input.Input, error) {
	switch description, video, isVideo := r.data.Description, r.data.Description.Video, timeRange.Kind == segment.KindVideo; {
	case description.Format == "aac" && timeRange.Stream.HasUnreliableSeeks:
		return func(timeRange media.TimeRange) (input.Input, error) {
			return input.BuildADTSInput(r.source, description, timeRange)
		}
	case timeRange.Stream.HasUnreliableSeeks,
		isVideo && (video.HasUnorderedTimestamps || video.DecoderDelay > 0 || video.HasUnknownKeyframes),
		isVideo && video.HasUnindexedInheritedSets:
		return nil
	case r.data.getIndex().HasStream(timeRange.Stream.Index):
		return r.buildIndexedInput
	case isVideo && mpeg.CanDemultiplexVideo(description):
		return r.buildProgramStreamInput
	case isVideo && mpeg.HasHEVCVideo(description):
		return func(timeRange media.TimeRange) (input.Input, error) {
			return input.BuildHEVCInput(r.data.Layout, r.source, description, timeRange)
		}
	case description.Format == media.FormatMPEGPS && timeRange.Stream.Codec == media.CodecDVDLPCM:
		return func(timeRange media.TimeRange) (input.Input, error) {
			return input.BuildLPCMInput(container.NewReader(r.source), timeRange)
		}
	default:
		return nil
	}
}

func (r *titleReader) listSeekingInputs(timeRange media.TimeRange) []input.Input {
	if r.data.Description.IsMPEG() {
		return input.ListSectionInputs(r.data.Layout, r.source, r.data.Description, timeRange)
	}
	return input.ListSeekingInputs(r.source, 0, r.data.Description, timeRange)
}

// addDecoderOptions adds the input options that unusual video needs.
func (r *titleReader) addDecoderOptions(in input.Input, timeRange media.TimeRange) input.Input {
	if timeRange.Kind != segment.KindVideo {
		return in
	}
	var options []string
	video := r.data.Description.Video
	if in.PacketFormat = container.InferPacketFormat(r.data.Description); video.HasUnorderedTimestamps {
		options = append(options, "-fflags", "+nofillin") // An inferred DTS would be wrong.
	} else if r.freezesAspectRatio && r.data.Description.IsMPEG() && in.Command.Source != nil && isBroadcastCodec(video.Codec) {
		// Stream analysis gets no decoder, so it finds no aspect ratio. Strict decoding replaces the reorder depth.
		options = append(options, "-codec_whitelist", "none", "-codec_whitelist:v", video.Codec, "-strict", "1")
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

func isBroadcastCodec(codec string) bool {
	return codec == "mpeg2video" || codec == "h264" || codec == "hevc"
}

func (r *titleReader) buildProgramStreamInput(timeRange media.TimeRange) (input.Input, error) {
	detector := &mpeg.ZeroRunDetector{Source: r.source}
	excerpt, reader, err := mpeg.FindVideoExcerpt(io.NewSectionReader(detector, 0, r.source.Size()), r.data.Description, timeRange)
	if err != nil {
		return input.Input{}, err
	}
	in := input.NewExcerptInput(excerpt, reader, timeRange, keepEveryPacket)
	in.MayLosePackets = !detector.HasZeroRun // Zeros are padding only if every frame decodes.
	return in, nil
}

func keepEveryPacket([]byte) (isDisposable bool) { return false }

func (r *titleReader) buildIndexedInput(timeRange media.TimeRange) (input.Input, error) {
	reader, video, isVideo := container.NewReader(r.source), r.data.Description.Video, timeRange.Kind == segment.KindVideo
	excerpt, err := r.data.getIndex().FindExcerpt(reader, r.loadPage, timeRange)
	isOpenGOP := err == nil && isVideo && video.Codec == "h264" && !startsWithIDR(reader, excerpt, video.NALLengthSize)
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
		return input.NewExcerptInput(excerpt, reader, timeRange, keepEveryPacket), nil
	}
	inheritsSets, err := r.addPacketRepair(reader, excerpt)
	if err != nil {
		return input.Input{}, err
	}
	return r.buildVideoInput(reader, excerpt, timeRange, inheritsSets), nil
}

// extendOpenGOP returns an excerpt with at least media.RecoveryPacketCount packets, or one that starts with an IDR picture.
// A short timeRange grows forwards, or backwards at the end of the stream, and every packet is then decoded.
func (r *titleReader) extendOpenGOP(
	reader *container.Reader, excerpt *container.Excerpt, timeRange *media.TimeRange,
) (_ *container.Excerpt, err error) {
	video := r.data.Description.Video
	start, duration := excerpt.Timescale.ConvertToDuration(excerpt.Samples[0].PTS+1), video.ComputeRecoveryDuration()
	if start+4*duration <= min(timeRange.End, video.End) && len(excerpt.Samples) >= 4*media.RecoveryPacketCount {
		return excerpt, nil
	}
	for ; ; duration *= 2 { // Frames can last longer than the nominal duration.
		timeRange.Start, timeRange.End = min(start, video.End-duration), max(timeRange.End, start+duration)
		excerpt, err = r.data.getIndex().FindExcerpt(reader, r.loadPage, *timeRange)
		coversVideo := timeRange.Start <= video.Start && timeRange.End >= video.End
		if err != nil || len(excerpt.Samples) >= media.RecoveryPacketCount || coversVideo ||
			startsWithIDR(reader, excerpt, video.NALLengthSize) {
			return excerpt, err
		}
	}
}

// buildVideoInput omits the frames that are neither shown nor referred to.
func (r *titleReader) buildVideoInput(
	reader *container.Reader, excerpt *container.Excerpt, timeRange media.TimeRange, inheritsSets bool,
) input.Input {
	video := r.data.Description.Video
	configuration, err := r.data.getIndex().ReadCodecConfiguration(r.loadPage, video.Index)
	isConstant := err == nil && !inheritsSets && !video.HasLaterSize &&
		hasConstantFormat(reader, excerpt, video.Codec, configuration)
	isDisposable := func(payload []byte) bool {
		return video.Codec == "h264" && container.IsDisposableH264(payload, video.NALLengthSize)
	}
	omitsHEVCPictures := video.Codec == "hevc" && isConstant
	if omitsHEVCPictures {
		isDisposable = container.NewHEVCDisposalCheck(configuration)
	}
	format := container.InferPacketFormat(r.data.Description)
	in := input.NewExcerptInput(excerpt, reader, timeRange, func(payload []byte) bool {
		return isDisposable(payload) && !format.HasOrientationMessage(payload)
	})
	in.HasConstantFormat, in.OmitsHEVCPictures = isConstant, omitsHEVCPictures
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

// startsWithIDR is true if in doubt.
func startsWithIDR(reader *container.Reader, excerpt *container.Excerpt, lengthSize int) bool {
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

// isDecodingFailure reports whether err comes from the content of a source, and another input may avoid it.
func isDecodingFailure(err error) bool {
	_, hasExited := errors.AsType[*process.ExitError](err)
	return hasExited || errors.Is(err, transcode.ErrWrongFrames) || errors.Is(err, container.ErrUnsupported)
}

// isDamage reports whether err comes from the content of a source, as opposed to reading it.
func isDamage(err error) bool {
	return isDecodingFailure(err) || problem.GetCode(err) == problem.SourceDamaged
}
