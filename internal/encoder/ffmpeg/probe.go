package ffmpeg

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/scan"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/avi"
	"github.com/dimora/playhead/internal/media/container/matroska"
	"github.com/dimora/playhead/internal/media/container/mp4"
	"github.com/dimora/playhead/internal/media/container/mpeg"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// titleProbe is the state of one call of Encoder.Probe.
type titleProbe struct {
	runner      *process.Runner
	usesBFrames bool
	logger      *slog.Logger
	source      *io.SectionReader
	file        source.File
	// pass is set by an index pass, and readsEveryPacket also in the probes of its passages.
	pass             *scan.Content
	readsEveryPacket bool
	// isPartial means that file lacks the bytes of a missing chunk.
	isPartial bool
	// facts is set once the probe has read every packet. fragments can supply them.
	facts     *scan.Facts
	fragments *scan.FragmentScan
	// overwritten holds the ranges without valid packets that the scan of a passage has found.
	overwritten []scan.Overwritten
	// smallTags locates the video packets of FLV that can lack a slice, by their timestamps.
	smallTags map[time.Duration][]source.Range
	// tables is nil unless the source is MP4, and metadata unless it is Matroska.
	tables   *mp4.Tables
	metadata *matroska.Metadata
	data     reader.TitleData
	pages    container.Pages
}

func (e *Encoder) probeFile(
	ctx context.Context, title segment.TitleRef, recorder *reader.UnreadRecorder, pass *scan.Content,
) (encoder.Probe, error) {
	var file source.File = recorder
	if pass != nil {
		file = pass.OpenFile()
	}
	p := &titleProbe{
		runner: e.runner, logger: e.logger.With("title", title.ID), source: source.NewReader(ctx, file),
		data: reader.TitleData{Format: reader.TitleDataFormat}, usesBFrames: e.usesBFrames,
		file: file, pass: pass, readsEveryPacket: pass != nil,
	}
	if pass == nil {
		p.preloadEnds(ctx)
	} else {
		// The pass has read or will read the same bytes.
		p.source = source.NewReader(source.LimitReadAhead(limitCache(ctx, file, probeCacheBytes), 1<<20), file)
	}
	if err := classifyDescriptionError(p.describeSource(ctx)); err != nil {
		return encoder.Probe{}, err
	}
	damage, err := findContainerDamage(ctx, file, pass, p.data.Description)
	if err == nil {
		err = p.joinPassages(ctx)
	}
	if err != nil {
		return encoder.Probe{}, err
	}
	manifest, err := p.buildManifest(ctx, file)
	if err == nil {
		err = p.markContainerDamage(ctx, damage)
	}
	if err == nil {
		err = p.planCopies(ctx, manifest, e.copyLimits)
	}
	if err == nil {
		p.data.UnreadRanges = recorder.SelectRanges()
		manifest.EncoderData, err = json.Marshal(p.data)
	}
	return encoder.Probe{Manifest: manifest, IndexPages: p.pages}, err
}

func classifyDescriptionError(err error) error {
	if reader.IsDecodingFailure(err) {
		return problem.Errorf(problem.UnsupportedMedia, "the source is not a supported media file: %w", err)
	}
	return err
}

// preloadEnds starts to read the end of the source, where most indexes are, together with its start.
func (p *titleProbe) preloadEnds(ctx context.Context) {
	preloadedBytes := int64(2 << 20)
	if source.PrefersFewRequests(ctx) {
		preloadedBytes /= 2
	}
	reader := container.NewReader(p.source)
	reader.PreloadRange(max(reader.Size()-preloadedBytes, 0), preloadedBytes)
	reader.PreloadRange(0, preloadedBytes)
}

// readContainer sets p.tables or p.metadata, if either applies.
func (p *titleProbe) readContainer() (plain *media.PlainFile, err error) {
	packets := container.NewReader(p.source)
	var fragments *mp4.FragmentScan
	if p.pass != nil {
		p.fragments = scan.NewFragmentScan(p.pass)
		fragments = &p.fragments.FragmentScan
	}
	if p.tables, err = mp4.ReadTables(packets, fragments); err == nil {
		p.data.Patches, p.source = p.tables.Patches, mp4.ApplyPatches(p.source, p.tables.Patches)
		return p.tables.DescribePlainFile(packets), nil
	} else if !errors.Is(err, container.ErrUnsupported) {
		return nil, err
	}
	if p.metadata, err = matroska.ReadMetadata(packets); err == nil {
		return p.metadata.DescribePlainFile(packets), nil
	} else if !errors.Is(err, container.ErrUnsupported) {
		return nil, err
	}
	if p.data.Patches, err = avi.RepairIndex(packets); errors.Is(err, container.ErrUnsupported) {
		p.data.Patches, err = probe.PatchCutOpusPages(packets)
	}
	p.source = mp4.ApplyPatches(p.source, p.data.Patches)
	return nil, reader.IgnoreUnsupported(err)
}

func (p *titleProbe) describeSource(ctx context.Context) error {
	plain, err := p.readContainer()
	if err != nil {
		return err
	}
	if p.data.Description, err = probe.DescribePlainFile(ctx, p.runner, p.source, plain); p.data.Description != nil || err != nil {
		return err
	}
	source.SetReadPlan(p.source, nil)
	head := p.source
	var speedArguments []string
	if p.tables != nil {
		if head = p.tables.TruncateTables(p.source); p.tables.HasOnlyProResVideo() {
			// Every frame is a keyframe, so ffprobe decodes dozens. Their slices are independent.
			speedArguments = []string{"-threads:v", "0", "-thread_type:v", "slice"}
		}
	} else if err := p.scanMXF(ctx); err != nil {
		return err
	}
	description, err := probe.Describe(ctx, p.runner, head, speedArguments...)
	if err == nil && p.tables != nil && description.Video != nil && p.tables.RevealReorderedFrames(description.Video) {
		p.data.Patches, p.source = p.tables.Patches, mp4.ApplyPatches(p.source, p.tables.Patches)
		description, err = probe.Describe(ctx, p.runner, p.tables.TruncateTables(p.source))
	}
	if p.data.Description = description; err != nil || !description.IsMPEG() {
		return err
	}
	return p.scanMPEG(ctx)
}

// indexSource builds the index, if the container has one, and finds the end of each stream.
func (p *titleProbe) indexSource(ctx context.Context) (err error) {
	switch description := p.data.Description; {
	case description.Format == media.FormatMP4 && p.tables != nil:
		if video := description.Video; video != nil && p.tables.IsVideoProtected(video.ID) {
			return problem.Errorf(problem.UnsupportedMedia, "the video is protected by DRM (Common Encryption)")
		} else if video != nil {
			p.tables.ApplyAperture(video)
		}
		p.data.MP4 = p.tables.BuildIndex(description, &p.pages)
		p.data.EditedVideo = p.tables.BuildEditedVideo(description, &p.pages)
		p.data.PCM = p.tables.BuildPCMIndex(description, &p.pages)
		p.tables.MarkAudioGaps(description)
		p.data.IsRetimed = p.tables.IsRetimed(description)
		return p.tables.CheckEditRates(description)
	case description.IsMPEG():
		if p.data.HasAllJumps = p.facts != nil; !p.data.HasAllJumps {
			description.Warnings = append(description.Warnings, mpeg.SamplingWarning)
		}
		return p.measureMPEGEnds(ctx)
	case description.Format == media.FormatMatroska && p.metadata != nil:
		p.data.Matroska, err = matroska.BuildIndex(p.metadata, container.NewReader(p.source), description, &p.pages)
		if !errors.Is(err, container.ErrUnsupported) {
			return err
		}
		p.logger.WarnContext(ctx, "cannot index the source", "error", err)
	}
	return probe.MeasureEnds(ctx, p.runner, p.source, p.data.Description)
}

func (p *titleProbe) buildManifest(ctx context.Context, file source.File) (*segment.Manifest, error) {
	if p.data.Passages == nil {
		if err := p.indexSource(ctx); err != nil {
			return nil, err
		} else if p.pass != nil {
			p.tables = nil // It holds the moov box. Only the probe of a passage needs it again.
		}
		if err := p.inspectPackets(ctx); err != nil {
			return nil, err
		} else if err := p.refineVideo(ctx); err != nil {
			return nil, err
		} else if err := p.checkVideoFrames(ctx); err != nil {
			return nil, err
		} else if err := p.detectUnusedChannels(ctx); err != nil {
			return nil, err
		}
	}
	tracks, err := listMediaTracks(p.data.Description, p.usesBFrames)
	if err != nil {
		return nil, err
	}
	subtitleTracks, err := p.listSubtitleTracks(ctx, file)
	if err != nil {
		return nil, err
	}
	duration, err := computeDuration(p.data.Description, tracks)
	if err != nil {
		return nil, err
	}
	manifest := &segment.Manifest{
		Duration: duration, Tracks: append(tracks, subtitleTracks...),
		Warnings: p.data.Description.Warnings, SourceBitsPerSecond: p.estimateSourceBitrate(duration),
	}
	p.addCosts(manifest)
	return manifest, nil
}

// estimateSourceBitrate returns segment.Manifest.SourceBitsPerSecond.
func (p *titleProbe) estimateSourceBitrate(duration time.Duration) int {
	bitsPerSecond := int(8 * float64(p.source.Size()) / duration.Seconds())
	if video := p.data.Description.Video; video != nil && slices.Contains([]string{"hevc", "vp9", "av1"}, video.Codec) {
		return 2 * bitsPerSecond // These codecs need about half as many bits.
	}
	return bitsPerSecond
}
