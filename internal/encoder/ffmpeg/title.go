package ffmpeg

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"sync/atomic"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/matroska"
	"github.com/dimora/playhead/internal/media/container/mp4"
	"github.com/dimora/playhead/internal/media/container/mpeg"
	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// titleDataFormat is the version of titleData and of the index pages.
const titleDataFormat = 2

// readAheadBytes keeps one core supplied with the packets of an MP4 file. A scan of another container needs more.
const readAheadBytes = 1 << 20

// titleData is stored as Manifest.EncoderData.
type titleData struct {
	Format      int
	Description *media.Description
	// At most one of MP4, Matroska and Layout is set.
	MP4      mp4.Index       `json:",omitempty"`
	Matroska *matroska.Index `json:",omitempty"`
	mpeg.Layout
	// EditedVideo indexes a video stream that MP4 lacks. Only encodes use it.
	EditedVideo *mp4.EditedVideo `json:",omitempty"`
	// IsRetimed is the result of mp4.Tables.IsRetimed.
	IsRetimed bool `json:",omitempty"`
	// HasAllJumps means that Layout is that of a full probe.
	HasAllJumps bool `json:",omitempty"`
	// SampledStreamIDs holds the MPEG streams of which the probe has read a packet, played or not. Earlier releases omit it.
	SampledStreamIDs []int64 `json:",omitempty"`
	// Program is set for a transport stream whose program maps were only sampled.
	Program *mpeg.Program `json:",omitempty"`
	// Passages is set instead of the fields above for a joined source. Description then only lists the tracks.
	Passages []passage `json:",omitempty"`
	// Patches corrects an MP4, AVI or Ogg file for ffmpeg.
	Patches []mp4.Patch `json:",omitempty"`
	// Remux is nil unless the title has copied tracks.
	Remux *remux.Plan `json:",omitempty"`
	// SidecarPages holds the page number of each sidecar's cues.
	SidecarPages []uint32 `json:",omitempty"`
	// DistantCaptions is keyed by stream index. Only a full probe sets it.
	DistantCaptions map[int]distantCaptions `json:",omitempty"`
	// UnreadRanges holds ranges that the probe could not read, because their chunks were missing or damaged.
	UnreadRanges []source.Range `json:",omitempty"`
	// Suffix is set if Passages omits such a range.
	Suffix *unreadableSuffix `json:",omitempty"`
}

// getIndex returns an index that has no stream if the container is not indexed.
func (d *titleData) getIndex() container.Index {
	if d.Matroska != nil {
		return d.Matroska
	}
	return d.MP4
}

func decodeTitleData(manifest *segment.Manifest) (data titleData, _ error) {
	if err := json.Unmarshal(manifest.EncoderData, &data); err != nil || data.Format != titleDataFormat {
		return data, errTitleDataFormat
	}
	return data, nil
}

// ListIndexPages implements encoder.PageLister.
func (e *Encoder) ListIndexPages(job encoder.Job) []uint32 {
	data, err := decodeTitleData(job.Manifest)
	if err != nil || job.Manifest.FindTrack(job.Track) == nil || job.Track.Kind() == segment.KindSubtitles {
		return nil
	}
	stream := data.Description.ListMediaStreams()[0]
	if job.Track.Kind() == segment.KindAudio {
		stream = &data.Description.ListAudioTracks()[job.Track.ToEncoded().Ordinal()][0].Stream
	}
	if !data.getIndex().HasStream(stream.Index) {
		return nil
	}
	start := job.Manifest.GetTimeline(job.Manifest.FindTrack(job.Track)).GetStart(job.Segments.Start)
	return data.getIndex().ListPages(stream.Index, data.Description.Origin+start)
}

// titleReader reads the source of one job.
type titleReader struct {
	data   titleData
	source *io.SectionReader
	// outliers is the filter in source, if that is an MPEG stream.
	outliers *mpeg.OutlierFilter
	// openSource returns another reader of an indexed source, with its own read plan.
	openSource func() *io.SectionReader
	loadPage   container.PageLoader
	logger     *slog.Logger
	// runner is set by adaptToRunner.
	runner *process.Runner
	// freezesAspectRatio means that ffmpeg gives every frame the pixel aspect ratio that its stream analysis has found.
	freezesAspectRatio bool
	// hasDecoderFailed is set by retryWithInheritedSets.
	hasDecoderFailed bool
	// startsWithoutHEVCSets means that the first keyframe of the latest HEVC excerpt has no parameter sets of its own.
	startsWithoutHEVCSets bool
	// hasAudioDecoderFailed is set by encodeAudio.
	hasAudioDecoderFailed bool
	// visitPacket, if set, is called concurrently with the bytes that summarizeSamples reads.
	visitPacket func(payload []byte)
	// flvFile is the file of source, if that is FLV.
	flvFile *unreadRecorder
	// audit is encoder.Job.Audit.
	audit encoder.AuditControl
	// hold is nil in a probe.
	hold *seekHold
	// waitForSeekCheck is set by startSeekCheck.
	waitForSeekCheck atomic.Pointer[func() error]
}

func openTitle(ctx context.Context, job encoder.Job, logger *slog.Logger) (*titleReader, error) {
	data, err := decodeTitleData(job.Manifest)
	if err != nil {
		return nil, err
	}
	return newTitleReader(ctx, job, data, logger), nil
}

func newTitleReader(ctx context.Context, job encoder.Job, data titleData, logger *slog.Logger) *titleReader {
	if len(data.MP4) > 0 {
		ctx = source.LimitReadAhead(ctx, readAheadBytes*int64(max(job.Threads, 2)))
	}
	hold := newSeekHold(ctx, job)
	var flvFile *unreadRecorder
	if data.Description.Format == media.FormatFLV {
		flvFile = &unreadRecorder{File: job.File}
		job.File = flvFile
	}
	program := mpeg.WatchProgram(mp4.ApplyPatches(source.NewReader(ctx, job.File), data.Patches), data.Program)
	program = mpeg.SelectStreams(program, data.Description.ProgramStreamIDs)
	var outliers *mpeg.OutlierFilter
	if data.Description.IsMPEG() {
		outliers = mpeg.NewOutlierFilter(program, data.Description)
		if program = mpeg.ApplySpans(outliers.OpenView(), data.Spans); !data.HasAllJumps && data.Passages == nil {
			program = mpeg.WatchJumps(program, data.Description, data.SampledStreamIDs)
		}
	}
	return &titleReader{
		data: data, outliers: outliers, hold: hold, audit: job.Audit, flvFile: flvFile,
		source:     hold.watchKeyframes(program, data.Description),
		openSource: func() *io.SectionReader { return source.NewReader(ctx, job.File) },
		loadPage:   func(page uint32) ([]byte, error) { return job.LoadIndexPage(ctx, page) },
		logger:     logger.With("title", job.Title.ID, "track", job.Track),
	}
}

// adaptToRunner prepares for the ways in which newer versions of ffmpeg differ.
func (r *titleReader) adaptToRunner(runner *process.Runner) {
	r.runner = runner
	if r.freezesAspectRatio = runner.IsFFmpeg6OrLater(); r.freezesAspectRatio && r.data.Description.Format == media.FormatMPEGVideo {
		video := r.data.Description.Video // A seek would restart the timestamps at 0.
		video.UntimedFrameCount = int((video.End - video.Start) / video.SourceFrameDuration)
	}
}

// finishSeekCheck returns the result of the latest startSeekCheck, if there was one, after seekHold.holdOutput.
func (r *titleReader) finishSeekCheck() error {
	if err := r.hold.holdOutput(); err != nil {
		return err
	} else if wait := r.waitForSeekCheck.Load(); wait != nil {
		return (*wait)()
	}
	return nil
}

// emitAfterSeekCheck returns a function that calls emit unless finishSeekCheck fails.
func (r *titleReader) emitAfterSeekCheck(emit func(index uint32, data []byte) error) func(index uint32, data []byte) error {
	return func(index uint32, data []byte) error {
		if err := r.finishSeekCheck(); err != nil {
			return err
		}
		return emit(index, data)
	}
}
