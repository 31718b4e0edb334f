package mp4

import (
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
	for _, encoder := range b.encoders {
		for sample := range container.DecodeSamples(encoder.Page) {
			repair.AddSample(sample)
		}
	}
	if repair.Flush(); repair.RepairCount > 0 {
		b.pageBuilder, b.hasOutlier = repaired, true
	}
}
