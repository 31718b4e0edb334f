package dispatch

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/segment"
)

// ResetReadiness discards what the store has reported, after model.EventReset. Nothing is claimed until new snapshots arrive.
func (d *Dispatcher) ResetReadiness(now time.Duration) {
	d.now = now
	for version, reset := range d.titles.byVersion {
		reset.wasProbed = reset.wasProbed || reset.hasManifest()
		for _, current := range reset.viewers {
			d.removeMustReferences(current, current.Windows)
		}
		for _, current := range reset.tracks {
			current.ready, current.initiallyReady, current.counted = nil, nil, nil
		}
		for _, current := range reset.viewers {
			current.addMustReferences(now)
		}
		if reset.isRetired {
			d.effects.Subscribe(version)
		}
		reset.hasSnapshot, reset.isRetired = false, false
	}
}

func (t *title) hasManifest() bool {
	return slices.ContainsFunc(t.tracks, func(listed *track) bool {
		return listed.id == segment.TrackManifest && listed.ready.Contains(0)
	})
}

// isProbeUndone reports whether the demand for the title's segments predates a restore. No worker can meet it, which is
// no fault: a session's next statement replaces it with demand for a probe, or for another version.
func (t *title) isProbeUndone() bool { return t.wasProbed && !t.hasManifest() }

// restartWaits discards the failures and waits of the segments of a title that a new probe has made encodable again.
func (d *Dispatcher) restartWaits(probed *title) {
	for _, current := range probed.tracks {
		current.endBackoff()
		for index, pending := range current.pending {
			pending.failure, pending.enteredAt = nil, d.now
			current.deleteIfUnused(index, pending)
		}
	}
	d.titles.scheduleRescan(probed, d.now)
}
