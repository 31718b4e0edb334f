package ffmpeg

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/media/mediatest"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

var errAuditSuffices = errors.New("the audit has covered the seek")

func (title *testTitle) runAudit(ctx context.Context, reportProgress func(time.Duration) error) error {
	return title.encoder.Audit(ctx, title.newJob(segment.TrackManifest, 0, 1), reportProgress)
}

// inlineAudit implements encoder.AuditControl for one job. Each wait runs an audit.
type inlineAudit struct {
	runAudit              func(ctx context.Context, reportProgress func(time.Duration) error) error
	startCount, waitCount int
}

func (a *inlineAudit) StartAudit() { a.startCount++ }

func (a *inlineAudit) WaitForAudit(ctx context.Context, instant time.Duration) error {
	a.waitCount++
	err := a.runAudit(ctx, func(auditedUntil time.Duration) error {
		if auditedUntil >= instant {
			return errAuditSuffices
		}
		return nil
	})
	if errors.Is(err, errAuditSuffices) {
		return nil
	}
	return err
}

// buildAuditedSegment returns the init segment and the segment at index.
func (title *testTitle) buildAuditedSegment(t *testing.T, track segment.Track, index int) ([]byte, *inlineAudit, error) {
	job, audit := title.newJob(track, uint32(index), uint32(index+1)), &inlineAudit{runAudit: title.runAudit}
	job.Audit = audit
	file, err := title.buildFile(t, job)
	return file, audit, err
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

func probeWithCopies(t *testing.T, title *testTitle) *testTitle {
	var err error
	title.encoder.copyLimits.VideoBitsPerSecond = 1e9
	title.Probe, err = title.encoder.Probe(t.Context(), segment.TitleRef{}, title.file)
	require.NoError(t, err)
	return title
}

func TestSeekToAKeyframeWithoutSetsWaitsForTheAudit(t *testing.T) {
	t.Parallel()
	const gopCount, start = 2*headBatchSize + 2, 100
	for name, splice := range map[string]*mediatest.Splice{
		"h264.mp4": {Codec: "h264", OtherParameters: "cqm=jvt", RepeatCount: 1},
		"hevc.mkv": {Codec: "hevc", OtherParameters: "cbqpoffs=12", RepeatCount: 50},
		"h264.ts":  {Codec: "h264", OtherParameters: "cqm=jvt", RepeatCount: 50},
		"hevc.ts":  {Codec: "hevc", OtherParameters: "cbqpoffs=12", RepeatCount: 50},
		"h264.flv": {Codec: "h264", OtherParameters: "cqm=jvt", RepeatCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			splice.GOPCount, splice.Start, splice.End, splice.FillerBytes = gopCount, start, gopCount, 33<<20
			title := probeWithCopies(t, newTestTitle(t, splice.Generate(t, name)))
			_, _, err := title.buildAuditedSegment(t, segment.Track360p, start+20)
			require.ErrorIs(t, err, encoder.ErrNeedsFullProbe)
			if name == "h264.mp4" {
				_, _, err = title.buildAuditedSegment(t, segment.TrackOriginal, start+20)
				require.ErrorIs(t, err, encoder.ErrNeedsFullProbe)
				file, audit, err := title.buildAuditedSegment(t, segment.Track360p, 30)
				require.NoError(t, err, "the audit has covered this seek before it meets the change")
				require.Equal(t, 1, audit.waitCount)
				require.True(t, splice.MatchesGOP(t, 30, file))
			}
			title.Probe, err = title.encoder.ProbeFully(t.Context(), segment.TitleRef{}, title.file)
			require.NoError(t, err)
			require.False(t, title.NeedsAudit)
			file, audit, err := title.buildAuditedSegment(t, segment.Track360p, start+20)
			require.NoError(t, err)
			require.Zero(t, audit.waitCount)
			require.True(t, splice.MatchesGOP(t, start+20, file))
		})
	}
}

func TestOrdinarySeekDoesNotWaitForTheAudit(t *testing.T) {
	t.Parallel()
	const gopCount = 20
	for name, testCase := range map[string]struct {
		codec       string
		repeatCount int
		needsAudit  bool
	}{
		"configured.mp4": {"h264", 0, true},
		"repeated.mp4":   {"h264", gopCount, true},
		"configured.flv": {"h264", 0, true},
		"repeated.flv":   {"h264", gopCount, true},
		"h264.ts":        {"h264", gopCount, false},
		"hevc.m2ts":      {"hevc", gopCount, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			splice := mediatest.Splice{
				Codec: testCase.codec, OtherParameters: "crf=20", GOPCount: gopCount, Start: gopCount, End: gopCount,
				RepeatCount: testCase.repeatCount, FillerBytes: 33 << 20,
			}
			title := probeTitle(t, splice.Generate(t, name))
			require.Equal(t, testCase.needsAudit, title.NeedsAudit)
			file, audit, err := title.buildAuditedSegment(t, segment.Track360p, 15)
			require.NoError(t, err)
			require.True(t, splice.MatchesGOP(t, 15, file))
			require.Zero(t, audit.waitCount)
			require.Equal(t, testCase.needsAudit, audit.startCount > 0)
			require.NoError(t, title.runAudit(t.Context(), func(time.Duration) error { return nil }))
		})
	}
}

func TestAuditTrustsNoUnreadChunkAndNoHint(t *testing.T) {
	t.Parallel()
	const gopCount = 12
	splice := mediatest.Splice{
		Codec: "h264", OtherParameters: "cqm=jvt", GOPCount: gopCount, Start: 6, End: gopCount, FillerBytes: 9 << 20,
	}
	data := splice.Generate(t, "film.mp4")
	title := probeTitle(t, data)
	runAudit := func(hints []byte) (auditedUntil time.Duration, err error) {
		title.file.isEncrypted, title.file.sparseReader = true, io.NewSectionReader(bytes.NewReader(hints), 0, title.file.Size())
		err = title.runAudit(t.Context(), func(instant time.Duration) error {
			auditedUntil = instant
			return nil
		})
		return auditedUntil, err
	}
	// The hints of a foreign chunk are noise. It holds the change.
	foreign, middle := slices.Clone(data), len(data)/2
	copy(foreign[middle-100<<10:], bytes.Repeat([]byte{0x65}, 200<<10))
	_, err := runAudit(foreign)
	require.ErrorIs(t, err, encoder.ErrNeedsFullProbe, "a malformed hint is authenticated")

	title.file.faultMargin = 100 << 10
	title.file.fault.Store(new(problem.Errorf(problem.SourceDamaged, "chunk 1 is foreign")))
	for _, hints := range [][]byte{foreign, data} {
		auditedUntil, err := runAudit(hints)
		require.ErrorContains(t, err, "chunk 1 is foreign")
		require.NotErrorIs(t, err, encoder.ErrNeedsFullProbe)
		require.InDelta(t, 5*segment.Duration, auditedUntil, float64(10*time.Millisecond))
	}
}

func TestSeekPastAChunkThatTheProbeCouldNotRead(t *testing.T) {
	t.Parallel()
	splice := mediatest.Splice{
		Codec: "h264", OtherParameters: "cqm=jvt", GOPCount: 120, Start: 60, End: 120, RepeatCount: 1, FillerBytes: 7 << 20,
	}
	title := newTestTitle(t, splice.Generate(t, "film.mp4"))
	title.file.faultMargin = 100 << 10
	title.file.fault.Store(new(problem.Errorf(problem.SourceDamaged, "chunk 1 is missing")))
	probeWithCopies(t, title)
	require.True(t, title.hasSourceFrames(t, &splice, 2))
	_, err := title.encodeRun(t, segment.Track360p, 100, 101)
	require.Equal(t, problem.SourceDamaged, problem.GetCode(err))
}

func TestAuditCoversEachPassageOfAJoinedSource(t *testing.T) {
	t.Parallel()
	const gopCount = 12
	first := mediatest.Splice{Codec: "h264", OtherParameters: "crf=20", GOPCount: gopCount, Start: gopCount, End: gopCount}
	second := mediatest.Splice{
		Codec: "h264", OtherParameters: "cqm=jvt", GOPCount: gopCount, Start: 6, End: gopCount, RepeatCount: 1, FillerBytes: 12 << 20,
	}
	title := probeTitle(t, slices.Concat(first.Generate(t, "first.mkv"), second.Generate(t, "second.mkv")))
	require.True(t, title.NeedsAudit)
	_, _, err := title.buildAuditedSegment(t, segment.Track360p, gopCount+9)
	require.ErrorIs(t, err, encoder.ErrNeedsFullProbe)
	title.Probe, err = title.encoder.ProbeFully(t.Context(), segment.TitleRef{}, title.file)
	require.NoError(t, err)
	file, _, err := title.buildAuditedSegment(t, segment.Track360p, gopCount+9)
	require.NoError(t, err)
	require.True(t, second.MatchesGOP(t, 9, file))
}
