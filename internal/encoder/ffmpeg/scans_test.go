package ffmpeg

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// inlineScans implements encoder.ScanControl. A wait that the added records do not cover runs a scan from time 0.
type inlineScans struct {
	title *testTitle

	mutex sync.Mutex
	// frontier is the end of the added records that follow each other from time 0.
	frontier                            time.Duration
	started, startedInBackground, waits []encoder.ScanNeed
	// scanCount counts the waits that have read the source.
	scanCount int
}

func (s *inlineScans) StartScan(need encoder.ScanNeed, isBackground bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isBackground {
		s.startedInBackground = append(s.startedInBackground, need)
	} else {
		s.started = append(s.started, need)
	}
}

func (s *inlineScans) AddScanRecord(record encoder.ScanRecord) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if record.Start <= s.frontier {
		s.frontier = max(s.frontier, record.End)
	}
}

func (s *inlineScans) WaitForScan(ctx context.Context, need encoder.ScanNeed) ([]encoder.ScanRecord, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.waits = append(s.waits, need); need.Kind == encoder.ScanKeyframes && need.Until <= s.frontier {
		return nil, nil
	}
	s.scanCount++
	return s.title.scanUntil(ctx, need)
}

// scanUntil returns the result of encoder.ScanControl.WaitForScan. Its reads do not count in file.readBytes.
func (title *testTitle) scanUntil(ctx context.Context, need encoder.ScanNeed) ([]encoder.ScanRecord, error) {
	job, file := title.newJob(segment.TrackManifest, 0, 1), title.file
	uncounted := &memoryFile{
		data: file.data, isEncrypted: file.isEncrypted, sparseReader: file.sparseReader, faultMargin: file.faultMargin,
	}
	uncounted.fault.Store(file.fault.Load())
	job.File = uncounted
	var records []encoder.ScanRecord
	err := title.encoder.Scan(ctx, job, need.Kind, 0, need.Until, func(record encoder.ScanRecord) error {
		if record.Start < need.Until && (record.Damage != "" || record.Findings != nil) {
			records = append(records, record)
		}
		return nil
	})
	return records, err
}

// buildFile returns the init segment and the one segment of job.
func (title *testTitle) buildFile(t *testing.T, job encoder.Job) (_ []byte, err error) {
	var built []byte
	if job.Track.IsCopied() {
		built, err = title.encoder.Remux(t.Context(), job)
	} else {
		err = title.encoder.Encode(t.Context(), job, func(_ uint32, data []byte) error {
			built = data
			return nil
		})
	}
	return slices.Concat(title.Manifest.FindTrack(job.Track).InitSegment, built), err
}

// buildSegment is buildFile for a job with the scans that it returns.
func (title *testTitle) buildSegment(t *testing.T, track segment.Track, index int) ([]byte, *inlineScans, error) {
	job := title.newJob(track, uint32(index), uint32(index+1))
	file, err := title.buildFile(t, job)
	return file, job.Scans.(*inlineScans), err
}

// playSegment returns what a viewer gets: the result of buildFile or, if that supersedes the version, of the next version.
func (title *testTitle) playSegment(t *testing.T, track segment.Track, index int) []byte {
	file, _, err := title.buildSegment(t, track, index)
	if errors.Is(err, encoder.ErrNeedsFullProbe) {
		file, _, err = title.indexSource(t).buildSegment(t, track, index)
	}
	require.NoError(t, err)
	return file
}

// indexSource replaces the probe with a complete one.
func (title *testTitle) indexSource(t testing.TB) *testTitle {
	result, err := title.encoder.IndexSource(t.Context(), segment.TitleRef{}, title.file, func(int64) error { return nil })
	require.NoError(t, err)
	require.NotNil(t, result.Probe.Manifest, cmp.Or(result.Detail, "no detail"))
	title.Probe = result.Probe
	return title
}

func probeWithCopies(t *testing.T, title *testTitle) *testTitle {
	var err error
	title.encoder.copyLimits.VideoBitsPerSecond = 1e9
	title.Probe, err = title.encoder.Probe(t.Context(), segment.TitleRef{}, title.file)
	require.NoError(t, err)
	return title
}

// loseMiddleChunk makes the 200 KiB in the middle of the source unreadable.
func (title *testTitle) loseMiddleChunk() *testTitle {
	title.file.isEncrypted, title.file.faultMargin = true, 100<<10
	title.file.fault.Store(new(problem.Errorf(problem.SourceDamaged, "chunk 1 is missing")))
	return title
}
