package dispatch

import "time"

// ResetReadiness discards what the store has reported, after model.EventReset. Nothing is claimed until new snapshots arrive.
func (d *Dispatcher) ResetReadiness(now time.Duration) {
	d.now = now
	for version, reset := range d.titles.byVersion {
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
