package sizing

import (
	"cmp"
	"context"
	"errors"
	"io"
	"syscall"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/archive"
	"github.com/dimora/playhead/internal/source/objectstore"
)

// measuredEncodeDuration is the media time of a typical claim.
const measuredEncodeDuration = 12 * time.Second

// usage holds the resources that a piece of work took. The work suffices for mediaSeconds of playback.
type usage struct {
	mediaSeconds, cpuSeconds, elapsedSeconds float64
	sourceBytes, sourceRequestCount          float64
	objectSizes                              []int
	// latency is the time of one request to the source.
	latency time.Duration
	// startedAt and store are set while the work runs.
	startedAt time.Time
	store     *objectstore.CountingStore
}

// sampleCounters returns u with the elapsed time and the reads so far.
func (u *usage) sampleCounters() usage {
	sampled := *u
	sampled.elapsedSeconds = time.Since(u.startedAt).Seconds()
	sampled.sourceBytes, sampled.sourceRequestCount = float64(u.store.ReadBytes.Load()), float64(u.store.ReadCount.Load())
	return sampled
}

// titleCost holds the usage of a title's probe, and of the segments of one play.
type titleCost struct {
	probe, segments usage
	// encodedAudio is set for an original whose audio cannot be copied.
	encodedAudio usage
}

type probedTitle struct {
	config     Config
	name       string
	ref        segment.TitleRef
	probe      encoder.Probe
	probeUsage usage
}

func probeTitle(ctx context.Context, config Config, name string) (_ *probedTitle, err error) {
	title := &probedTitle{config: config, name: name, ref: segment.NewTitleRef(segment.EncodeTitleID(name), "", "", 0)}
	title.probeUsage, err = title.measureUsage(ctx, func(tool *ffmpeg.Encoder, file source.File, used *usage) (err error) {
		if title.probe, err = tool.Probe(source.MarkSingleUse(ctx), title.ref, file); err != nil {
			return err
		}
		manifest, err := segment.EncodeManifest(title.probe.Manifest)
		used.mediaSeconds, used.objectSizes = titleInterval.Seconds(), []int{len(manifest)}
		for _, page := range title.probe.IndexPages {
			used.objectSizes = append(used.objectSizes, len(page))
		}
		return err
	})
	return title, err
}

// measureUsage calls work with empty caches. The CPU time of child processes is known only once they have exited.
func (t *probedTitle) measureUsage(
	ctx context.Context, work func(*ffmpeg.Encoder, source.File, *usage) error,
) (used usage, _ error) {
	store, err := objectstore.OpenExisting(t.config.Archive.Location)
	if err != nil {
		return used, err
	}
	used.store = &objectstore.CountingStore{Store: store}
	catalog, err := archive.New(used.store, t.config.Archive)
	if err != nil {
		return used, err
	}
	file, err := catalog.OpenObject(ctx, t.name)
	if err != nil {
		return used, err
	}
	defer file.Close()
	used.startedAt = time.Now()
	_, _ = store.Stat(ctx, t.name) // Only its duration matters.
	used.latency = time.Since(used.startedAt)
	tool, err := ffmpeg.New(t.config.Encoder)
	if err != nil {
		return used, err
	}
	startCPUTime := readCPUTime()
	used.startedAt = time.Now()
	err = cmp.Or(work(tool, file, &used), tool.Close())
	used = used.sampleCounters()
	used.cpuSeconds = (readCPUTime() - startCPUTime).Seconds()
	return used, err
}

func readCPUTime() (total time.Duration) {
	for _, processes := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var times syscall.Rusage
		_ = syscall.Getrusage(processes, &times) // It fails only for an invalid argument.
		total += time.Duration(times.Utime.Nano() + times.Stime.Nano())
	}
	return total
}

// listJobs returns a job for each of tracks that the title has, over about duration in the middle of the title.
func (t *probedTitle) listJobs(
	file source.File, duration time.Duration, tracks ...segment.Track,
) (jobs []encoder.Job, mediaSeconds float64) {
	manifest := t.probe.Manifest
	start, end := max(manifest.Duration-duration, 0)/2, (manifest.Duration+duration)/2
	for _, track := range tracks {
		if info := manifest.FindTrack(track); info != nil {
			timeline := manifest.GetTimeline(info)
			indexes := segment.Range{Start: timeline.FindIndex(start), End: timeline.FindIndex(end-1) + 1}
			if len(jobs) == 0 {
				start, end = timeline.GetStart(indexes.Start), timeline.GetStart(indexes.End)
			}
			jobs = append(jobs, encoder.Job{
				Title: t.ref, Manifest: manifest, File: file, LoadIndexPage: t.probe.LoadIndexPage,
				Track: track, Segments: indexes, Threads: 1,
			})
		}
	}
	return jobs, (end - start).Seconds()
}

func (t *probedTitle) measureSegments(ctx context.Context, duration time.Duration, tracks ...segment.Track) (usage, error) {
	return t.measureUsage(ctx, func(tool *ffmpeg.Encoder, file source.File, used *usage) error {
		addObject := func(_ uint32, data []byte) error {
			used.objectSizes = append(used.objectSizes, len(data))
			return nil
		}
		var jobs []encoder.Job
		jobs, used.mediaSeconds = t.listJobs(file, duration, tracks...)
		for _, job := range jobs {
			if err := buildSegments(ctx, tool, job, addObject); err != nil {
				return err
			}
		}
		return nil
	})
}

func buildSegments(ctx context.Context, tool *ffmpeg.Encoder, job encoder.Job, emit func(uint32, []byte) error) error {
	if !job.Track.IsCopied() {
		return tool.Encode(ctx, job, emit)
	}
	for index, end := job.Segments.Start, job.Segments.End; index < end; index++ {
		job.Segments = segment.Range{Start: index, End: index + 1}
		data, err := tool.Remux(ctx, job)
		if err == nil {
			err = emit(index, data)
		} else if errors.Is(err, media.ErrNeedsEncode) {
			err = tool.Encode(ctx, job, emit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *probedTitle) measureRemux(ctx context.Context) (cost titleCost, err error) {
	manifest, audio := t.probe.Manifest, segment.NewTrack(segment.KindAudio, 0)
	cost.probe = t.probeUsage
	cost.segments, err = t.measureSegments(ctx, seekInterval, segment.TrackOriginal, audio.ToCopied())
	if err == nil && manifest.FindTrack(audio) != nil && manifest.PreferCopy(audio) == audio {
		cost.encodedAudio, err = t.measureSegments(ctx, seekInterval, audio)
	}
	return cost, err
}

func (t *probedTitle) measureEncode(ctx context.Context) (titleCost, error) {
	manifest, rendition := t.probe.Manifest, t.config.Rendition
	for rendition > segment.Track360p && manifest.FindTrack(rendition) == nil {
		rendition--
	}
	used, err := t.measureTracks(ctx, rendition, segment.NewTrack(segment.KindAudio, 0))
	return titleCost{probe: t.probeUsage, segments: used}, err
}

// measureTracks takes the reads from a whole play, because a chunk can outlast the measured encode.
func (t *probedTitle) measureTracks(ctx context.Context, tracks ...segment.Track) (usage, error) {
	manifest := t.probe.Manifest
	used, err := t.measureSegments(ctx, measuredEncodeDuration, tracks...)
	if err != nil {
		return used, err
	}
	playSeconds := min(seekInterval, manifest.Duration).Seconds()
	read, err := t.measureUsage(ctx, func(_ *ffmpeg.Encoder, file source.File, _ *usage) error {
		length := int64(float64(file.Size()) * playSeconds / manifest.Duration.Seconds())
		_, err := io.Copy(io.Discard, io.NewSectionReader(source.NewReader(ctx, file), (file.Size()-length)/2, length))
		return err
	})
	used.sourceBytes = read.sourceBytes * used.mediaSeconds / playSeconds
	used.sourceRequestCount = read.sourceRequestCount * used.mediaSeconds / playSeconds
	return used, err
}
