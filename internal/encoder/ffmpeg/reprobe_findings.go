package ffmpeg

import (
	"context"
	"reflect"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
)

// addAwaitedFindings returns stored, the title data of job, with those facts of probed that its jobs take from scans.
// The publish gate has held every segment that depends on one of them, so they show no published segment to be wrong.
func (e *Encoder) addAwaitedFindings(
	ctx context.Context, job encoder.Job, stored reader.TitleData, probed *reader.TitleData,
) (_ reader.TitleData, err error) {
	if !probed.IsComplete || len(stored.Passages) != len(probed.Passages) {
		return stored, nil
	}
	needsScan := awaitsOtherSets(&stored, probed)
	for index := range stored.Passages {
		needsScan = needsScan || awaitsOtherSets(&stored.Passages[index].Data, &probed.Passages[index].Data)
	}
	if needsScan { // Jobs await only the heads of keyframes, so sets between keyframes must remain a difference.
		var records []encoder.ScanRecord
		if err = e.Scan(ctx, job, encoder.ScanKeyframes, 0, job.Manifest.Duration, func(record encoder.ScanRecord) error {
			records = append(records, record)
			return nil
		}); err == nil {
			stored, err = applyFindings(ctx, job, records)
		}
	}
	adoptPacketFindings(&stored, probed)
	for index := range stored.Passages {
		adoptPacketFindings(&stored.Passages[index].Data, &probed.Passages[index].Data)
	}
	return stored, err
}

// awaitsOtherSets reports whether probed has inherited parameter sets that the jobs of stored can have learned from a scan.
func awaitsOtherSets(stored, probed *reader.TitleData) bool {
	before, after := stored.Description.Video, probed.Description.Video
	return before != nil && after != nil && before.AwaitsAudit &&
		(before.HasUnindexedInheritedSets != after.HasUnindexedInheritedSets ||
			!reflect.DeepEqual(before.InheritedSets, after.InheritedSets))
}

// adoptPacketFindings copies to stored the facts for which its jobs await a scan of every packet: see assumeSearchIsComplete.
func adoptPacketFindings(stored, probed *reader.TitleData) {
	if stored.IsComplete {
		return
	}
	if stored.DistantCaptions = probed.DistantCaptions; stored.Matroska == nil || probed.Matroska == nil {
		return
	}
	for streamIndex, track := range stored.Matroska.Tracks {
		found := probed.Matroska.Tracks[streamIndex]
		if track.IsDisplaced = found.IsDisplaced; track.Subtitles.AwaitsLongCues {
			track.Subtitles.LongCues = found.Subtitles.LongCues
		}
		stored.Matroska.Tracks[streamIndex] = track
	}
}
