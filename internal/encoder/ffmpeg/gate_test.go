package ffmpeg

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/knownbug"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/h264"
	"github.com/dimora/playhead/internal/media/mediatest"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// overBudgetBytes is the size of a source that a probe only samples.
const overBudgetBytes = container.ReadBudgetBytes + 2<<20

// newSplice returns 20 GOPs, of which those from 11 on inherit other parameter sets, with which they still parse.
// The first repeatCount keyframes carry the first parameter sets.
func newSplice(name string, repeatCount, fillerBytes int) *mediatest.Splice {
	codec, _, _ := strings.Cut(name, ".")
	return &mediatest.Splice{
		Codec: codec, OtherParameters: map[string]string{"h264": "cqm=jvt", "hevc": "cbqpoffs=12"}[codec],
		GOPCount: 20, Start: 10, End: 20, RepeatCount: repeatCount, FillerBytes: fillerBytes,
	}
}

// newOrdinarySplice is newSplice without a change.
func newOrdinarySplice(name string, repeatCount, fillerBytes int) *mediatest.Splice {
	splice := newSplice(name, repeatCount, fillerBytes)
	splice.Start = splice.End
	return splice
}

func TestGateWaitsForACheckThatAnotherStarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, refusal := &publishGate{}, errors.New("refusal")
		gate.startCheck(func() error {
			time.Sleep(time.Second)
			gate.startCheck(func() error { return refusal })
			return nil
		})
		require.ErrorIs(t, gate.decidePublication(t.Context()), refusal)
		require.ErrorIs(t, gate.decidePublication(t.Context()), refusal, "a refusal holds for all later output")
	})
}

func TestSeekPastAnUnreadKeyframeWithOtherSetsHasRightFrames(t *testing.T) {
	t.Parallel()
	for name, repeatCount := range map[string]int{
		"h264.mp4": 0, "hevc.mp4": 1, "h264.mkv": 4, "hevc.mkv": 0, "h264.ts": 4, "hevc.ts": 4,
		"h264.flv": 0, "h264.repeated.flv": 4, "h264.avi": 4, "h264.nut": 4, "hevc.nut": 4,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			splice := newSplice(name, repeatCount, overBudgetBytes)
			title := probeWithCopies(t, newTestTitle(t, splice.Generate(t, name)))
			file, _, err := title.buildSegment(t, segment.Track360p, 18)
			if repeatCount > 0 && errors.Is(err, encoder.ErrNeedsFullProbe) {
				file = title.playSegment(t, segment.Track360p, 18) // The title has needed a scan of every packet.
			} else {
				require.NoError(t, err)
			}
			require.True(t, splice.MatchesGOP(t, 18, file))
			if title.Manifest.FindTrack(segment.TrackOriginal) != nil {
				_, _, err := title.buildSegment(t, segment.TrackOriginal, 18)
				require.ErrorIs(t, err, encoder.ErrNeedsFullProbe)
			}

			file, scans, err := title.indexSource(t).buildSegment(t, segment.Track360p, 17)
			require.NoError(t, err)
			require.Empty(t, scans.started, "an indexed title needs no scan")
			require.True(t, splice.MatchesGOP(t, 17, file))
		})
	}
}

func TestInheritedSetsThatStillParse(t *testing.T) {
	t.Parallel()
	const start, end = 255, 259 // A scan reads 256 heads at a time.
	for name, splice := range map[string]*mediatest.Splice{
		"cavlc_quantizer.mp4": {Codec: "h264", Parameters: "cabac=0", OtherParameters: "crf=35"},
		"scaling_matrix.mkv":  {Codec: "h264", OtherParameters: "cqm=jvt"},
		"hevc_chroma.mkv":     {Codec: "hevc", OtherParameters: "cbqpoffs=12"},
		"hevc_blocks.mp4":     {Codec: "hevc", OtherParameters: "ctu=16:min-cu-size=8"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			splice.GOPCount, splice.Start, splice.End, splice.FillerBytes = end+3, start, end, overBudgetBytes
			title := probeTitle(t, splice.Generate(t, name))
			for _, index := range []int{end - 1, end + 1, end, start + 1, start, 2} {
				require.True(t, splice.MatchesGOP(t, index, title.playSegment(t, segment.Track360p, index)), "segment %d", index)
			}
		})
	}
}

// shortenNALLengths gives the NAL units of an MP4 file 2-byte lengths. Trailing zeros keep the size of each packet.
func shortenNALLengths(t *testing.T, content []byte) {
	file, err := mp4.DecodeFile(bytes.NewReader(content))
	require.NoError(t, err)
	packets := content[file.Mdat.PayloadAbsoluteOffset():][:len(file.Mdat.Data)]
	for unit := range h264.ListUnits(slices.Clone(packets), h264.LengthSize) {
		packets = packets[copy(packets, slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(len(unit)+2)), unit, []byte{0, 0})):]
	}
	for boxType, offset := range map[string]int{"avcC": 4, "hvcC": 21} {
		if index := bytes.LastIndex(content, []byte(boxType)); index >= 0 {
			content[index+len(boxType)+offset] &^= 2
		}
	}
}

func TestInheritedSetsWithShortNALLengths(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"h264.mp4", "hevc.mp4"} {
		splice := newSplice(name, 0, 0)
		content := splice.Generate(t, name)
		shortenNALLengths(t, content)
		padded := slices.Concat(content, []byte("\x00\x00\x00\x00free"), make([]byte, overBudgetBytes))
		for _, content := range [][]byte{content, padded} {
			title := probeTitle(t, content)
			for _, index := range []int{18, 10, 3} {
				require.True(t, splice.MatchesGOP(t, index, title.playSegment(t, segment.Track360p, index)),
					"segment %d of %s with %d bytes", index, name, len(content))
			}
		}
	}
}

func TestSeekScansOnlyTheKeyframesThatItNeeds(t *testing.T) {
	t.Parallel()
	for name, repeatCount := range map[string]int{
		"h264.mp4": 0, "h264.repeated.mp4": 20, "h264.flv": 0, "h264.repeated.flv": 20,
		"h264.avi": 20, "h264.ts": 20, "hevc.m2ts": 20,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			splice := newOrdinarySplice(name, repeatCount, overBudgetBytes)
			title := probeWithCopies(t, newTestTitle(t, splice.Generate(t, name)))
			for _, track := range []segment.Track{segment.Track360p, segment.TrackOriginal} {
				for _, index := range []int{0, 15} {
					if title.Manifest.FindTrack(track) == nil {
						continue
					}
					file, scans, err := title.buildSegment(t, track, index)
					require.NoError(t, err)
					require.True(t, splice.MatchesGOP(t, index, file))
					require.Empty(t, scans.startedInBackground)
					if index == 0 || repeatCount > 0 {
						require.Empty(t, scans.started)
						require.Empty(t, scans.waits)
						continue
					}
					require.NotEmpty(t, scans.started, "the scan runs beside the job")
					require.Len(t, scans.waits, 1)
					require.Equal(t, encoder.ScanKeyframes, scans.waits[0].Kind)
					require.InDelta(t, 30, scans.waits[0].Until.Seconds(), 0.5)
				}
			}
		})
	}
}

func TestLinearPlayAndRebuildsNeedNoScan(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"h264.mp4", "h264.mkv"} {
		title := probeWithCopies(t, newTestTitle(t, newOrdinarySplice(name, 0, overBudgetBytes).Generate(t, name)))
		scans := &inlineScans{title: title}
		for index, track := range []segment.Track{
			segment.Track360p, segment.Track360p, segment.TrackOriginal, segment.TrackOriginal, segment.Track360p,
		} {
			job := title.newJob(track, uint32(index), uint32(index+1))
			job.Scans = scans
			_, err := title.buildFile(t, job)
			require.NoError(t, err)
		}
		require.Len(t, scans.waits, 4)
		require.Zero(t, scans.scanCount)
		require.InDelta(t, 10*time.Second, scans.frontier, float64(5*time.Millisecond))

		rebuild := title.newJob(segment.TrackOriginal, 15, 16)
		rebuild.Scans = nil
		_, err := title.buildFile(t, rebuild)
		require.NoError(t, err)
	}
}

func TestJobReportsNoKeyframeThatHasParameterSets(t *testing.T) {
	t.Parallel()
	splice := newSplice("h264.mp4", 0, overBudgetBytes)
	title := probeWithCopies(t, newTestTitle(t, splice.Generate(t, "film.mp4")))
	job := title.newJob(segment.Track360p, 0, 13)
	_, err := title.buildFile(t, job)
	require.NoError(t, err)
	require.InDelta(t, 20*time.Second, job.Scans.(*inlineScans).frontier, float64(5*time.Millisecond))
}

func TestSetsBetweenKeyframes(t *testing.T) {
	t.Parallel()
	probeSplice := func(t *testing.T, name string, repeatCount, fillerBytes int) (*testTitle, *mediatest.Splice) {
		t.Parallel()
		splice := newSplice(name, repeatCount, fillerBytes)
		splice.HasEarlySets = true
		return probeTitle(t, splice.Generate(t, name)), splice
	}
	for _, name := range []string{"h264.mp4", "hevc.mkv"} {
		t.Run("within the budget/"+name, func(t *testing.T) {
			title, splice := probeSplice(t, name, 0, 1<<20)
			file, _, err := title.buildSegment(t, segment.Track360p, 18)
			require.NoError(t, err)
			require.True(t, splice.MatchesGOP(t, 18, file))
		})
		t.Run("after sets in a keyframe/"+name, func(t *testing.T) {
			title, splice := probeSplice(t, name, 1, overBudgetBytes)
			require.True(t, splice.MatchesGOP(t, 18, title.playSegment(t, segment.Track360p, 18)))
		})
		t.Run("read by a job/"+name, func(t *testing.T) {
			title, splice := probeSplice(t, name, 0, overBudgetBytes)
			_, _, err := title.buildSegment(t, segment.Track360p, 9)
			require.ErrorIs(t, err, encoder.ErrNeedsFullProbe)
			require.True(t, splice.MatchesGOP(t, 18, title.indexSource(t).playSegment(t, segment.Track360p, 18)))
		})
	}
}

func TestSeekPastSetsBetweenKeyframesOfALargeTitle(t *testing.T) {
	t.Parallel()
	splice := newSplice("h264.mp4", 0, overBudgetBytes)
	splice.HasEarlySets = true
	file := probeTitle(t, splice.Generate(t, "film.mp4")).playSegment(t, segment.Track360p, 18)
	expectSymptom(t, !splice.MatchesGOP(t, 18, file), "segment 18 has wrong frames")
}

func TestUndecodableFrameWaitsForEveryEarlierPacket(t *testing.T) {
	t.Parallel()
	requireResidentEncoder(t)
	for name, splice := range map[string]*mediatest.Splice{
		"h264.mp4": {Codec: "h264", OtherParameters: "cabac=0"},
		"hevc.mp4": {Codec: "hevc", Parameters: "ctu=16", OtherParameters: "signhide=1", FrameSize: "640x480"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			splice.GOPCount, splice.Start, splice.End, splice.FillerBytes, splice.HasEarlySets = 12, 8, 12, overBudgetBytes, true
			title := probeTitle(t, splice.Generate(t, name))
			_, scans, err := title.buildSegment(t, segment.Track360p, 4)
			require.NoError(t, err)
			require.Len(t, scans.waits, 1)
			require.True(t, splice.MatchesGOP(t, 10, title.playSegment(t, segment.Track360p, 10)))
		})
	}
}

func TestSeekInAJoinedSourceScansItsPassage(t *testing.T) {
	t.Parallel()
	first, second := newOrdinarySplice("h264.mkv", 0, 0), newSplice("h264.mkv", 0, overBudgetBytes)
	title := probeTitle(t, append(first.Generate(t, "first.mkv"), second.Generate(t, "second.mkv")...))
	_, scans, err := title.buildSegment(t, segment.Track360p, first.GOPCount)
	require.NoError(t, err)
	require.Empty(t, scans.waits, "a passage starts with the parameter sets of its container")
	require.True(t, second.MatchesGOP(t, 18, title.playSegment(t, segment.Track360p, first.GOPCount+18)))
}

// lengthenSplice gives splice six times as many GOPs, so that the first packets, which every probe reads, end before the middle.
func lengthenSplice(splice *mediatest.Splice) *mediatest.Splice {
	splice.GOPCount, splice.Start, splice.End = 6*splice.GOPCount, 6*splice.Start, 6*splice.End
	return splice
}

func TestEditListThatHidesAChangeOfSets(t *testing.T) {
	t.Parallel()
	for name, firstGOPs := range map[string][]int{"one edit": {14}, "two edits": {14, 2}} {
		for _, fillerBytes := range []int{0, overBudgetBytes} {
			t.Run(fmt.Sprint(name, fillerBytes), func(t *testing.T) {
				t.Parallel()
				splice := newSplice("h264.mp4", 0, fillerBytes)
				title := probeTitle(t, rewriteTrack(t, splice.Generate(t, "film.mp4"), 0, func(track *mp4.TrakBox) {
					edits := track.Edts.Elst[0]
					start, gopTicks := edits.Entries[0].MediaTime, 2*int64(track.Mdia.Mdhd.Timescale)
					edits.Entries = nil
					for _, gop := range firstGOPs {
						edit := mp4.ElstEntry{SegmentDuration: 6000, MediaTime: start + int64(gop)*gopTicks, MediaRateInteger: 1}
						edits.Entries = append(edits.Entries, edit)
					}
				}))
				for index := range 3 * len(firstGOPs) {
					file := title.playSegment(t, segment.Track360p, index)
					require.True(t, splice.MatchesGOP(t, firstGOPs[index/3]+index%3, file), "segment %d", index)
				}
			})
		}
	}
}

func requireRefusal(t *testing.T, title *testTitle, track segment.Track, index int) {
	t.Helper()
	_, _, err := title.buildSegment(t, track, index)
	require.Equal(t, problem.SourceDamaged, problem.GetCode(err), err)
	require.ErrorContains(t, err, "chunk 1 is missing")
}

func TestOrdinaryLargeTitlePlaysPastAMissingChunk(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"h264.mp4", "h264.mkv"} {
		splice := lengthenSplice(newOrdinarySplice(name, 0, overBudgetBytes))
		title := probeWithCopies(t, newTestTitle(t, splice.Generate(t, name)).loseMiddleChunk())
		for _, track := range []segment.Track{segment.Track360p, segment.TrackOriginal} {
			require.True(t, splice.MatchesGOP(t, 100, title.playSegment(t, track, 100)))
		}
	}
}

func TestChangeAfterAMissingChunkEndsTheTrustInThatChunk(t *testing.T) {
	t.Parallel()
	splice := newSplice("h264.mp4", 0, overBudgetBytes)
	splice.Start = 14
	title := probeTitle(t, splice.Generate(t, "film.mp4")).loseMiddleChunk()
	requireRefusal(t, title, segment.Track360p, 18)
}

func TestCompleteProbeRefusesSeeksPastAMissingChunk(t *testing.T) {
	t.Parallel()
	for name, fillerBytes := range map[string]int{
		"h264.indexed.mp4": overBudgetBytes, "h264.mp4": 7 << 20, "hevc.mkv": 7 << 20, "h264.flv": 7 << 20, "h264.avi": 7 << 20,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			splice := lengthenSplice(newSplice(name, 0, fillerBytes))
			title := probeWithCopies(t, newTestTitle(t, splice.Generate(t, name)).loseMiddleChunk())
			if fillerBytes == overBudgetBytes {
				requireRefusal(t, title.indexSource(t), segment.TrackOriginal, 100)
			}
			require.True(t, splice.MatchesGOP(t, 2, title.playSegment(t, segment.Track360p, 2)))
			requireRefusal(t, title, segment.Track360p, 100)
			title.file.fault.Store(nil)
			_, _, err := title.buildSegment(t, segment.Track360p, 100)
			require.ErrorIs(t, err, segment.ErrSuperseded, "the chunk has returned")
		})
	}
}

func TestSeekPastAChangeInAMissingChunkOfALargeTitle(t *testing.T) {
	t.Parallel()
	splice := newSplice("h264.mp4", 0, overBudgetBytes)
	title := probeTitle(t, splice.Generate(t, "film.mp4")).loseMiddleChunk()
	file, _, err := title.buildSegment(t, segment.Track360p, 18)
	expectSymptom(t, err == nil && !splice.MatchesGOP(t, 18, file), "segment 18 has wrong frames")
}

// Without that change, the source of TestSeekPastAChangeInAMissingChunkOfALargeTitle is valid, and has the same readable bytes.
func TestReadableBytesDoNotShowAChangeInAMissingChunk(t *testing.T) {
	t.Parallel()
	changed := newSplice("h264.mp4", 0, 7<<20).Generate(t, "film.mp4")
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
	splice := lengthenSplice(newOrdinarySplice("h264.mp4", 1, 7<<20))
	title := probeWithCopies(t, newTestTitle(t, splice.Generate(t, "film.mp4")).loseMiddleChunk())
	require.True(t, splice.MatchesGOP(t, 2, title.playSegment(t, segment.Track360p, 2)))
	_, _, err := title.buildSegment(t, segment.Track360p, 100)
	knownbug.Expect(t, err)
}

func TestOpenGOPsPlayPastAMissingChunkOnlyWithoutAJoin(t *testing.T) {
	t.Parallel()
	const options = "-f lavfi -i testsrc2=s=128x96:r=10:d=%d -c:v libx264 -preset superfast -g 10 -sc_threshold 0 -b_strategy 0 " +
		"-x264-params open-gop=1:filler=1:bitrate=7200:vbv-maxrate=7200:vbv-bufsize=1000:cqm=%s"
	for _, matrices := range [][]string{{"flat"}, {"flat", "jvt"}} {
		t.Run(fmt.Sprint(matrices), func(t *testing.T) {
			t.Parallel()
			var list bytes.Buffer
			for _, matrix := range matrices {
				fmt.Fprintln(&list, "file", writeTemporaryFile(t, "part.mp4", generateFile(t, "mp4", options, 80/len(matrices), matrix)))
			}
			listPath := writeTemporaryFile(t, "list.txt", list.Bytes())
			title := probeTitle(t, generateFile(t, "mp4", "-f concat -safe 0 -i %s -c copy", listPath))
			require.Greater(t, title.file.Size(), int64(container.ReadBudgetBytes))
			title.loseMiddleChunk().file.faultMargin = 2 << 20
			title.playSegment(t, segment.Track360p, 3)
			if len(matrices) == 1 {
				title.playSegment(t, segment.Track360p, 35)
			} else {
				requireRefusal(t, title, segment.Track360p, 35)
			}
		})
	}
}
