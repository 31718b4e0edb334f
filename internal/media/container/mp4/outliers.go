package mp4

import (
	"time"

	"github.com/dimora/playhead/internal/media/container"
)

// repairOutliers rebuilds the pages of a track in which a composition offset contradicts the neighbouring samples.
func (b *trackBuilder) repairOutliers() {
	if b.maxCompositionOffset <= b.getTimescale().ConvertToTicks(container.MaxTimestampStep) || b.isInvalid {
		return
	}
	repaired := pageBuilder{}
	repair := container.OutlierRepair{Timescale: b.getTimescale(), Visit: func(sample container.Sample) bool {
		repaired.encodeSample(sample)
		return true
	}}
	// An edit list hides what follows its end. The duration in the mdhd box can be that of the decode or the presentation times.
	if !b.tables.isFragmented && b.edits.end == 0 {
		repair.DeclaredEnd = max(b.pageStarts[0], 0) + max(b.decodeTime, b.getDeclaredTicks())
	}
	for _, encoder := range b.encoders {
		for sample := range container.DecodeSamples(encoder.Page) {
			repair.AddSample(sample)
		}
	}
	if repair.Flush(); repair.RepairCount > 0 {
		b.pageBuilder, b.hasOutlier = repaired, true
	}
}

func (b *trackBuilder) getDeclaredTicks() int64 {
	header := b.media.findBox("mdhd")
	if header.getVersion() == 1 {
		return header.getDoubleWord(6)
	}
	return header.getWord(4)
}

// fragmentID identifies a traf box by its moof box and its track.
type fragmentID struct{ offset, trackID int64 }

// checkDecodeTime reports whether the decode time of a fragment, which is jump after the end of the one before
// it, is known to be wrong. It records that earlier fragment as an outlier if jump reverses that fragment's jump.
func (b *trackBuilder) checkDecodeTime(id fragmentID, jump time.Duration) (isOutlier bool) {
	if isOutlier = b.tables.outliers[id]; isOutlier {
		b.hasOutlier, jump = true, 0
	} else if b.lastJump.Abs() > maxFragmentOverlap && (jump+b.lastJump).Abs() < maxFragmentOverlap {
		b.tables.outliers[b.lastFragment], jump = true, 0
	}
	b.lastFragment, b.lastJump = id, jump
	return isOutlier
}
