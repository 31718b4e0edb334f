package replica

import (
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// Once most directories are copies, as after a restore, the log can lack commits. This file
// replaces the series then, so that no key of such a commit gets a second object.

// copyState is the progress from the recovery to the first receipt.
type copyState struct {
	// restoredSeries is the series that must be replaced, or nil.
	restoredSeries *segment.Series
	// isRecorded means that the directory has its new birth record. Until then the node issues no receipt.
	isRecording, isRecorded bool
}

// detectRestore runs at the end of a recovery.
func (c *recovery) detectRestore() {
	copies := c.selectRepliers((*pollReply).GetIsCopy)
	if c.Storage.IsCopy() {
		copies |= model.NewNodeSet(c.ID)
	}
	members := c.getLoggedMembers()
	if c.resumeIndex == 0 && copies&members != 0 && (copies | c.getNodesWithoutLog()).HasMajorityOf(members) {
		c.Logger.Warn("most data directories are copies, which may lack commits: titles get new URLs", "nodes", copies.ListIDs())
		c.copies.restoredSeries = new(c.state.Series.Latest)
	}
}

// advanceCopyState keeps the directory a copy until the series is replaced, so that a crash repeats the detection.
func (v *voter) advanceCopyState() {
	switch series := v.copies.restoredSeries; {
	case series != nil && *series == v.state.Series.Latest:
		if v.tick%pollTicks == 0 {
			command := index.ReplaceSeries{Series: *series, Nonce: generateID(v.Random)}
			_ = v.raft.Propose(encodePayload(batchID{}, command)) // A later tick repeats it.
		}
	case v.incarnation > 0 && !v.copies.isRecording:
		v.copies.isRecording = true
		v.Environment.StartJob(v.Storage.RecordBirthTimes, func() { v.copies.isRecorded = true })
	}
}
