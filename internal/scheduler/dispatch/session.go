package dispatch

import (
	"cmp"
	"slices"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/ledger"
	"github.com/dimora/playhead/internal/scheduler/timeheap"
	"github.com/dimora/playhead/internal/segment"
)

// sessionTable groups demands into sessions and clients, and keeps their accounts in the ledger.
type sessionTable struct {
	*environment
	byID map[demand.ID]*session
	// unusedSessions holds the sessions without demand by the time at which they are dropped.
	unusedSessions timeheap.Heap[*session]
	// changedSessions lists the sessions whose new state has not been applied to their viewers.
	changedSessions []*session
	// requesters holds, for each demand.Session.Client, the sessions with demand at stage demand.RequestOnly.
	requesters map[uint64]*requesterSet
}

// session groups the demands of one player, on all gateways. It implements ledger.Holder.
type session struct {
	table *sessionTable
	// id is zero for a probe or a request outside any session. Those have no sustained cost, and never wait.
	id     demand.ID
	client uint64
	stage  demand.Stage
	// isProbe also covers an index pass, which has isPass too.
	isProbe, isPass bool
	viewers         []*viewer
	account         *ledger.Account
	pacer           pacer
	// hasLostGateway is the reason for the last removal of a viewer.
	hasLostGateway bool
	// movedTitle is a title that the admitted session has played on another scheduler, or nil.
	movedTitle *title
	// frontiers holds, by segment.TrackKind, the latest segment that the session was the first to need.
	frontiers [kindCount]frontier
	// requesters is the set that holds requesterNode, or nil.
	requesters                *requesterSet
	expiryNode, requesterNode timeheap.Node[*session]
}

func (s *session) isWaiting() bool { return s.account.GetState() == demand.Waiting }

// isBulk reports whether the session is one of more than a player would open, as from a download tool, or an index pass.
func (s *session) isBulk() bool { return s.isPass || s.requesters != nil && s.requesters.isBulk }

func (s *session) HandleStateChange() { s.table.changedSessions = append(s.table.changedSessions, s) }

func (s *session) HasVideo() bool {
	return s.stage == demand.Playing || slices.ContainsFunc(s.viewers, func(member *viewer) bool {
		return slices.ContainsFunc(member.cursors, func(queued *cursor) bool {
			return queued.track.id.Kind() == segment.KindVideo && queued.track.isEncoded(segment.ToIndex(member.Position))
		})
	})
}

type requesterSet struct {
	sessions timeheap.Heap[*session]
	isBulk   bool
}

// updateRequesters applies a change of the stage or the viewers of changed.
func (t *sessionTable) updateRequesters(changed *session) {
	isRequester := changed.stage == demand.RequestOnly && len(changed.viewers) > 0
	if isRequester == (changed.requesters != nil) {
		return
	}
	set := cmp.Or(t.requesters[changed.client], &requesterSet{})
	if t.requesters[changed.client] = set; isRequester {
		set.sessions.Set(&changed.requesterNode, t.now)
		changed.requesters = set
	} else {
		changed.requesterNode.Remove()
		changed.requesters = nil
	}
	if len(set.sessions) == 0 {
		delete(t.requesters, changed.client)
	}
	quota := t.ledger.ComputeClientQuota(t.slotCount)
	if changed.isProbe {
		quota += t.tuning.ProbeQuotaPerSlot * t.slotCount
	}
	if isBulk := len(set.sessions) > quota; isBulk != set.isBulk {
		set.isBulk = isBulk
		for _, node := range set.sessions {
			node.Value.HandleStateChange()
		}
	}
}

// updateSession applies what stated says about the session of current, which joins it if it is new.
func (t *sessionTable) updateSession(current *viewer, stated demand.Demand) {
	isNew := current.session == nil
	if isNew {
		current.session = t.ensureSession(stated)
	}
	updated := current.session
	if isNew {
		updated.viewers = append(updated.viewers, current)
		updated.expiryNode.Remove()
	}
	// A session that waits for the video at its playhead is not playing, whatever it has fetched elsewhere.
	if updated.isWaiting() && !updated.HasVideo() {
		stated.Session.Stage = max(stated.Session.Stage, demand.Newcomer)
	}
	updated.stage = min(updated.stage, stated.Session.Stage)
	t.updateRequesters(updated)
	if updated.id != 0 {
		t.ledger.AdoptState(updated.account, stated.Session.State)
	}
}

func (t *sessionTable) ensureSession(stated demand.Demand) *session {
	id, client := stated.Session.ID, stated.Session.Client
	isPass := slices.Contains(stated.Tracks, segment.TrackIndexRecord)
	isProbe := isPass || slices.Contains(stated.Tracks, segment.TrackManifest)
	if isProbe {
		// A probe neither waits with its session nor ranks with a download from the same address.
		id, client = 0, client+1
	}
	found := t.byID[id]
	if found == nil {
		found = &session{table: t, id: id, client: client, stage: stated.Session.Stage, isProbe: isProbe, isPass: isPass}
		found.expiryNode.Value, found.requesterNode.Value = found, found
		found.account = ledger.NewAccount(found, client, t.now-stated.Age-stated.SinceSeek)
		if id != 0 {
			t.byID[id] = found
		}
	}
	return found
}

// leaveSession keeps an unused session's state for RetentionTime. After the loss of its gateway under
// overload, it also keeps its charge: see MarkGatewaySilent.
func (t *sessionTable) leaveSession(removed *viewer, isGatewayLost bool) {
	left := removed.session
	left.viewers = slices.DeleteFunc(left.viewers, func(member *viewer) bool { return member == removed })
	t.updateRequesters(left)
	if left.hasLostGateway = isGatewayLost; !isGatewayLost || left.isWaiting() || !t.ledger.IsOverloaded() {
		t.updateCharge(left)
	}
	if len(left.viewers) == 0 && left.id != 0 {
		t.unusedSessions.Set(&left.expiryNode, t.now+t.tuning.RetentionTime)
	}
}

func (t *sessionTable) expireSessions() {
	for expired, isDue := t.unusedSessions.PopDue(t.now); isDue; expired, isDue = t.unusedSessions.PopDue(t.now) {
		t.ledger.CloseAccount(expired.account)
		delete(t.byID, expired.id)
	}
}

// sendSessionState tells the viewer's gateway the state of its session, unless the gateway has it.
func (t *sessionTable) sendSessionState(current *viewer) {
	state := current.session.account.GetState()
	if state == demand.Waiting && !t.ledger.HasHadCapacity() {
		return // Another scheduler that has just started would take that state for the sign of an overload.
	}
	if state != current.Session.State && current.session.id != 0 {
		current.Session.State = state
		t.effects.SendSessionState(current.gateway, current.session.id, state)
	}
}

// sendOrphanedAdmissions tells gateway the admitted sessions that have lost theirs, and can return with another scheduler's
// title.
func (t *sessionTable) sendOrphanedAdmissions(gateway GatewayID) {
	for _, node := range t.unusedSessions {
		if orphan := node.Value; gateway != ownGateway && orphan.hasLostGateway && orphan.account.GetState() == demand.Admitted {
			t.effects.SendSessionState(gateway, orphan.id, demand.Admitted)
		}
	}
}
