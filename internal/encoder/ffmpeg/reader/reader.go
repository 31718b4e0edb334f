// Package reader opens the source of a title. It gives jobs, probes and scans access to the bytes, the index
// and the packets of that source, and builds the inputs of a decoder.
package reader

import (
	"context"
	"io"
	"log/slog"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/mp4"
	"github.com/dimora/playhead/internal/media/container/mpeg"
	"github.com/dimora/playhead/internal/source"
)

// readAheadBytes keeps one core supplied with the packets of an MP4 file. A scan of another container needs more.
const readAheadBytes = 1 << 20

// Reader gives access to the bytes, the index and the packets of a source.
type Reader struct {
	Data   TitleData
	Source *io.SectionReader
	// Outliers is the filter in Source, if that is an MPEG stream.
	Outliers *mpeg.OutlierFilter
	// OpenSource returns another reader of an indexed source, with its own read plan.
	OpenSource func() *io.SectionReader
	LoadPage   container.PageLoader
	Logger     *slog.Logger
	// Runner is set by AdaptToRunner.
	Runner *process.Runner
	// flvFile is the file of Source, if that is FLV.
	flvFile *UnreadRecorder
	// openUnrecordedFLV returns a reader of flvFile whose failures it does not record.
	openUnrecordedFLV func() *io.SectionReader
	// Repairer is required by TryInputs.
	Repairer PacketRepairer
}

// PacketRepairer supplies the parameter sets that an excerpt of video inherits from earlier packets.
type PacketRepairer interface {
	// AddPacketRepair sets excerpt.RepairPacket, and reports whether that inserts inherited parameter sets.
	AddPacketRepair(reader *container.Reader, excerpt *container.Excerpt) (inheritsSets bool)
}

// Open returns a reader of job.File, which data describes.
func Open(ctx context.Context, job encoder.Job, data TitleData, logger *slog.Logger) *Reader {
	if len(data.MP4) > 0 {
		ctx = source.LimitReadAhead(ctx, readAheadBytes*int64(max(job.Threads, 2)))
	}
	var flvFile *UnreadRecorder
	if data.Description.Format == media.FormatFLV {
		flvFile = &UnreadRecorder{File: job.File}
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
	return &Reader{
		Data: data, Source: program, Outliers: outliers, flvFile: flvFile,
		OpenSource: func() *io.SectionReader { return source.NewReader(ctx, job.File) },
		LoadPage:   func(page uint32) ([]byte, error) { return job.LoadIndexPage(ctx, page) },
		Logger:     logger.With("title", job.Title.ID, "track", job.Track.String()),

		openUnrecordedFLV: func() *io.SectionReader { return source.NewReader(ctx, flvFile.File) },
	}
}

// AdaptToRunner prepares for the ways in which newer versions of ffmpeg differ.
func (r *Reader) AdaptToRunner(runner *process.Runner) {
	r.Runner = runner
	if runner.IsFFmpeg6OrLater() && r.Data.Description.Format == media.FormatMPEGVideo {
		video := r.Data.Description.Video // A seek would restart the timestamps at 0.
		video.UntimedFrameCount = int((video.End - video.Start) / video.SourceFrameDuration)
	}
}
