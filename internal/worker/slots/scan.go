package slots

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/rendezvous"
)

const (
	// heldJobsPerSlot bounds the memory of the encoders that wait for a scan without a slot. Further ones keep theirs.
	heldJobsPerSlot = 4
	// scanFailoverTicks is the silence after which scan demand moves to another scheduler, as the demand of gateways does.
	scanFailoverTicks = int(600 * time.Millisecond / claim.TickInterval)
)

// scanDemand is a claim.ScanDemand whose Slack is that at statedAt.
type scanDemand struct {
	*claim.ScanDemand
	statedAt time.Duration
}

// AddScanDemand states added until RemoveScanDemand, and reports whether a scheduler takes it. The caller must not modify it.
func (m *Manager) AddScanDemand(now time.Duration, added *claim.ScanDemand) (hasScheduler bool) {
	m.advanceTime(now)
	m.scanDemands = append(m.scanDemands, scanDemand{added, now})
	owner := m.findOwner(added.Title.TitleHash)
	if owner != nil {
		owner.isReportDue = true
	}
	m.reconcile()
	return owner != nil
}

// RemoveScanDemand ends removed with the next report.
func (m *Manager) RemoveScanDemand(removed *claim.ScanDemand) {
	m.scanDemands = slices.DeleteFunc(m.scanDemands, func(listed scanDemand) bool { return listed.ScanDemand == removed })
}

// findOwner returns the scheduler that gateways select for a title, or nil.
func (m *Manager) findOwner(titleHash uint64) (owner *link) {
	for _, candidate := range m.links {
		if candidate.nameHash != 0 && candidate.silentTicks < scanFailoverTicks && (owner == nil ||
			rendezvous.ComputeWeight(candidate.nameHash, titleHash) > rendezvous.ComputeWeight(owner.nameHash, titleHash)) {
			owner = candidate
		}
	}
	return owner
}

func (m *Manager) listScanDemands(owner *link) (demands []claim.ScanDemand) {
	for _, listed := range m.scanDemands {
		if stated := *listed.ScanDemand; m.findOwner(stated.Title.TitleHash) == owner {
			stated.Slack -= m.now - listed.statedAt
			demands = append(demands, stated)
		}
	}
	return demands
}

// HandleHeld records that the output of a job has started or stopped waiting for a scan.
func (m *Manager) HandleHeld(now time.Duration, id claim.ID, isHeld bool) {
	m.advanceTime(now)
	changed := m.findJob(id)
	if changed == nil {
		return
	}
	changed.isHeld, changed.link.isReportDue = isHeld, true
	if isHeld && len(m.held) < heldJobsPerSlot*m.config.SlotCount && slices.Contains(m.running, changed) {
		m.running, m.held = deleteJob(m.running, changed), append(m.held, changed)
		m.setSuspended(changed, false)
		m.pollSchedulers()
	}
	m.reconcile()
}
