package dispatch

import (
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// IsSessionWaiting reports whether the session with demand.Session.ID id waits for admission.
func (d *Dispatcher) IsSessionWaiting(gateway GatewayID, id demand.ID) bool {
	found := d.sessions[sessionKey{gateway: gateway, id: id}]
	return found != nil && found.isWaiting()
}

// countFittingRenditions returns demand.Admission.FittingRenditionCount.
func (d *Dispatcher) countFittingRenditions() (count int) {
	if len(d.admission.waiting) == 0 {
		return 0
	}
	first, statedWork := d.admission.waiting[0].value, renditionWork[0]
	for _, member := range first.viewers {
		for _, id := range member.Tracks {
			if id.Kind() == segment.KindVideo {
				statedWork = max(statedWork, renditionWork[findProfile(id)-kindCount])
			}
		}
	}
	freeSlots := maxAdmittedLoad*float64(d.slotCount) - d.DescribeLoad().Slots - d.admission.otherShards.Slots
	slotsPerWork := d.convertToSlots(d.estimateLoad(first)) / statedWork
	for count < len(renditionWork) && slotsPerWork*renditionWork[count] <= freeSlots {
		count++
	}
	return count
}
