package ffmpeg

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/knownbug"
	"github.com/dimora/playhead/internal/media/h264"
	"github.com/dimora/playhead/internal/media/mediatest"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

func (title *testTitle) runPacketAudit(ctx context.Context, reportProgress func(time.Duration) error) error {
	return title.encoder.AuditPackets(ctx, title.newJob(segment.TrackManifest, 0, 1), reportProgress)
}

func (title *testTitle) newPacketAuditedJob(track segment.Track, index uint32) (_ encoder.Job, packetAudit *inlineAudit) {
	job, packetAudit := title.newJob(track, index, index+1), &inlineAudit{runAudit: title.runPacketAudit}
	job.Audit, job.PacketAudit = &inlineAudit{runAudit: title.runAudit}, packetAudit
	return job, packetAudit
}

// oversizedFile reports a size over maxHeldScanBytes.
type oversizedFile struct{ source.File }

func (oversizedFile) Size() int64 { return maxHeldScanBytes + 1 }

func TestPacketAuditFindsSetsBetweenKeyframes(t *testing.T) {
	t.Parallel()
	for name, splice := range map[string]*mediatest.Splice{
		"h264.mp4": {Codec: "h264", OtherParameters: "cqm=jvt"},
		"hevc.mkv": {Codec: "hevc", OtherParameters: "cbqpoffs=12"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			splice.GOPCount, splice.Start, splice.End, splice.FillerBytes = 24, 20, 24, 48<<20
			splice.RepeatCount, splice.HasEarlySets = 1, true
			title := probeWithCopies(t, newTestTitle(t, splice.Generate(t, name)))
			require.NoError(t, title.runAudit(t.Context(), func(time.Duration) error { return nil }))
			job, _ := title.newPacketAuditedJob(segment.Track360p, 22)
			_, err := title.buildFile(t, job)
			require.ErrorIs(t, err, encoder.ErrNeedsFullProbe)
			job, _ = title.newPacketAuditedJob(segment.Track360p, 3)
			file, err := title.buildFile(t, job)
			require.NoError(t, err, "the audit covers this seek before it meets the change")
			require.True(t, splice.MatchesGOP(t, 3, file))
			if name == "h264.mp4" {
				job, packetAudit := title.newPacketAuditedJob(segment.TrackOriginal, 22)
				_, err = title.buildFile(t, job)
				require.ErrorIs(t, err, encoder.ErrNeedsFullProbe)
				job.File = oversizedFile{job.File}
				_, err = title.buildFile(t, job)
				require.NoError(t, err)
				require.Equal(t, 2, packetAudit.startCount)
			}
			title.Probe, err = title.encoder.ProbeFully(t.Context(), segment.TitleRef{}, title.file)
			require.NoError(t, err)
			job, packetAudit := title.newPacketAuditedJob(segment.Track360p, 22)
			file, err = title.buildFile(t, job)
			require.NoError(t, err)
			require.Zero(t, packetAudit.waitCount)
			require.True(t, splice.MatchesGOP(t, 22, file))
		})
	}
}

func TestIncompleteHEVCPictureWaitsForTheAudits(t *testing.T) {
	t.Parallel()
	requireResidentEncoder(t)
	splice := mediatest.Splice{
		Codec: "hevc", Parameters: "ctu=16", OtherParameters: "signhide=1", FrameSize: "640x480",
		GOPCount: 12, Start: 8, End: 12, FillerBytes: 48 << 20, HasEarlySets: true,
	}
	title := probeTitle(t, splice.Generate(t, "film.mp4"))
	job, packetAudit := title.newPacketAuditedJob(segment.Track360p, 4)
	file, err := title.buildFile(t, job)
	require.NoError(t, err)
	require.True(t, splice.MatchesGOP(t, 4, file))
	require.Zero(t, packetAudit.startCount)
	job, _ = title.newPacketAuditedJob(segment.Track360p, 10)
	_, err = title.buildFile(t, job)
	require.ErrorIs(t, err, encoder.ErrNeedsFullProbe)
}

func TestOnlyAKeyframeWithoutSetsAfterInBandSetsNeedsAPacketAudit(t *testing.T) {
	t.Parallel()
	const gopCount = 12
	for repeatCount, expectedWaitCount := range map[int]int{0: 0, 1: 1, gopCount: 0} {
		splice := mediatest.Splice{
			Codec: "h264", OtherParameters: "crf=20", GOPCount: gopCount, Start: gopCount, End: gopCount,
			RepeatCount: repeatCount, FillerBytes: 12 << 20,
		}
		title := probeTitle(t, splice.Generate(t, "film.mp4"))
		job, packetAudit := title.newPacketAuditedJob(segment.Track360p, 10)
		file, err := title.buildFile(t, job)
		require.NoError(t, err)
		require.True(t, splice.MatchesGOP(t, 10, file))
		require.Equal(t, expectedWaitCount, packetAudit.waitCount)
		require.Equal(t, expectedWaitCount, packetAudit.startCount)

		// A flipped bit fails the authentication of its chunk, but leaves the hints intact.
		title.file.isEncrypted = true
		title.file.sparseReader = io.NewSectionReader(bytes.NewReader(title.file.data), 0, title.file.Size())
		title.file.fault.Store(new(problem.Errorf(problem.SourceDamaged, "chunk 1 is damaged")))
		for _, index := range []uint32{2, 10} {
			job, _ = title.newPacketAuditedJob(segment.Track360p, index)
			_, err = title.buildFile(t, job)
			require.NoError(t, err)
		}
		err = title.runPacketAudit(t.Context(), func(time.Duration) error { return nil })
		require.Equal(t, repeatCount > 0, err != nil, "an audit with an unread chunk does not pass: %v", err)
	}
}

func TestProbeFindsAChangeAfterAMissingChunk(t *testing.T) {
	t.Parallel()
	splice := mediatest.Splice{Codec: "h264", OtherParameters: "cqm=jvt", GOPCount: 120, Start: 80, End: 120, FillerBytes: 7 << 20}
	title := newTestTitle(t, splice.Generate(t, "film.mp4"))
	title.file.faultMargin = 100 << 10
	title.file.fault.Store(new(problem.Errorf(problem.SourceDamaged, "chunk 1 is missing")))
	data, err := reader.DecodeTitleData(probeWithCopies(t, title).Manifest)
	require.NoError(t, err)
	require.Len(t, data.Description.Video.InheritedSets, 1)
}

func TestPacketScanFindsSetsBetweenKeyframesAfterADamagedChunk(t *testing.T) {
	t.Parallel()
	splice := mediatest.Splice{
		Codec: "h264", OtherParameters: "cqm=jvt", GOPCount: 120, Start: 80, End: 120,
		RepeatCount: 1, HasEarlySets: true, FillerBytes: 7 << 20,
	}
	title := newTestTitle(t, splice.Generate(t, "film.mp4"))
	title.file.faultMargin = 100 << 10
	title.file.fault.Store(new(problem.Errorf(problem.SourceDamaged, "chunk 1 is damaged")))
	data, err := reader.DecodeTitleData(probeWithCopies(t, title).Manifest)
	require.NoError(t, err)
	require.Len(t, data.Description.Video.InheritedSets, 1)
}

func TestProbeReadsTheKeyframeAtAChangeOfBitrate(t *testing.T) {
	t.Parallel()
	const gopCount, start = 5 * headBatchSize, 4 * headBatchSize
	splice := mediatest.Splice{
		Codec: "h264", Parameters: "cabac=0", OtherParameters: "crf=35",
		GOPCount: gopCount, Start: start, End: gopCount, FillerBytes: maxCheapScanBytes + 1<<20,
	}
	title := newTestTitle(t, splice.Generate(t, "film.mp4"))
	title.file.sparseReader = io.NewSectionReader(slowReader{bytes.NewReader(title.file.data)}, 0, title.file.Size())
	_, _, err := probeWithCopies(t, title).buildAuditedSegment(t, segment.Track360p, start+20)
	require.ErrorIs(t, err, encoder.ErrNeedsFullProbe)
}

func TestSeekPastAChangeInAMissingChunk(t *testing.T) {
	t.Parallel()
	splice := mediatest.Splice{Codec: "h264", OtherParameters: "cqm=jvt", GOPCount: 120, Start: 60, End: 120, FillerBytes: 7 << 20}
	title := newTestTitle(t, splice.Generate(t, "film.mp4"))
	title.file.faultMargin = 100 << 10
	title.file.fault.Store(new(problem.Errorf(problem.SourceDamaged, "chunk 1 is missing")))
	require.True(t, probeWithCopies(t, title).hasSourceFrames(t, &splice, 2))
	var symptom error
	if file, _, err := title.buildAuditedSegment(t, segment.Track360p, 100); err == nil && !splice.MatchesGOP(t, 100, file) {
		symptom = errors.New("segment 100 has wrong frames")
	}
	knownbug.Expect(t, symptom)
}

// Without that change, the source of TestSeekPastAChangeInAMissingChunk is valid, and has the same readable bytes.
func TestReadableBytesDoNotShowAChangeInAMissingChunk(t *testing.T) {
	t.Parallel()
	splice := mediatest.Splice{Codec: "h264", OtherParameters: "cqm=jvt", GOPCount: 120, Start: 60, End: 120, FillerBytes: 7 << 20}
	changed := splice.Generate(t, "film.mp4")
	unchanged, replacedCount := bytes.Clone(changed), 0
	mediaData := unchanged[bytes.Index(unchanged, []byte("mdat"))+4 : bytes.LastIndex(unchanged, []byte("moov"))-4]
	for unit := range h264.ListUnits(mediaData, h264.LengthSize) {
		if unitType := avc.GetNaluType(unit[0]); unitType == avc.NALU_SPS || unitType == avc.NALU_PPS {
			copy(unit, "\x0c"+strings.Repeat("\xff", len(unit)-2)+"\x80") // Filler data of the same size.
			replacedCount++
		}
	}
	require.Equal(t, 2, replacedCount)
	gapStart, gapEnd := len(changed)/2-100<<10, len(changed)/2+100<<10
	require.True(t, bytes.Equal(changed[:gapStart], unchanged[:gapStart]) && bytes.Equal(changed[gapEnd:], unchanged[gapEnd:]))
	hashFrames := func(data []byte) []byte {
		return runFFmpeg(t, nil, "-xerror -err_detect explode -i %s -f md5 -", writeTemporaryFile(t, "film.mp4", data))
	}
	require.NotEqual(t, hashFrames(changed), hashFrames(unchanged))
}

func TestUnchangedInBandSetsPlayPastAMissingChunk(t *testing.T) {
	t.Parallel()
	splice := mediatest.Splice{
		Codec: "h264", OtherParameters: "crf=20", GOPCount: 120, Start: 120, End: 120, RepeatCount: 1, FillerBytes: 7 << 20,
	}
	title := newTestTitle(t, splice.Generate(t, "film.mp4"))
	title.file.faultMargin = 100 << 10
	title.file.fault.Store(new(problem.Errorf(problem.SourceDamaged, "chunk 1 is missing")))
	require.True(t, probeWithCopies(t, title).hasSourceFrames(t, &splice, 2))
	_, _, err := title.buildAuditedSegment(t, segment.Track360p, 100)
	knownbug.Expect(t, err)
}
