package ledger

// revokeProvisionalAdmissions corrects the start of an overload, which looks like a short peak.
// A session that has no video yet loses nothing but time.
func (l *Ledger) revokeProvisionalAdmissions() {
	for len(l.provisional) > 0 && !l.sumUsed().isWithin(l.computeLimit()) {
		latest := l.provisional[0].Value
		if latest.node.Remove(); latest.charge.NeedsAdmission && !latest.holder.HasVideo() {
			l.enqueueAccount(latest)
			l.unrevokedSlots -= latest.charge.Load[Workers]
		}
	}
}

// suspendExcess makes the latest sessions wait after a lasting loss of capacity, so that the others can play.
// Each scheduler removes the same share of its load, relayTicks after it has decided to, so that all decide on the same sums.
func (l *Ledger) suspendExcess(charged Load) {
	switch l.excessTicks++; {
	case l.excessTicks < holdTicks:
		// An excess of the store is known while the viewers still play their ready segments. All would stall during a later hold.
		exceedsStore := l.IsStoreSaturated() && charged[Store] > l.tuning.MaxAdmittedLoad*l.capacity[Store]
		switch isLagging := l.isAnySchedulerLagging(); {
		case l.capacity[Workers] == 0, charged.isWithin(l.capacity.Scale(l.tuning.MaxAdmittedLoad)), !isLagging && !exceedsStore:
			l.excessTicks = 0
		case !isLagging:
			l.excessTicks = min(l.excessTicks, holdTicks-2) // The next Tick checks for a lag again.
		}
	case l.excessTicks == holdTicks:
		l.keptShare = 1
		for resource, limit := range l.computeLimit() {
			if charged[resource] > limit && limit > 0 {
				l.keptShare = min(l.keptShare, limit/charged[resource])
			}
		}
	case l.excessTicks == holdTicks+relayTicks:
		l.excessTicks, l.overloadTicks = 0, holdTicks
		l.suspendAbove(l.own.Charged.Scale(l.keptShare))
	}
}

func (l *Ledger) suspendAbove(limit Load) {
	for _, raised := range l.listAccountsBeyondAdmission() {
		if !l.suspendIfAbove(raised, limit) {
			return
		}
	}
	// largestClients also holds the clients whose sessions all wait.
	for len(l.largestClients) > 0 && len(l.largestClients[0].Value.admitted) > 0 {
		if !l.suspendIfAbove(l.largestClients[0].Value.admitted[0].Value, limit) {
			return
		}
	}
}

// suspendIfAbove suspends account if the other charges alone exceed limit, and reports whether it did.
func (l *Ledger) suspendIfAbove(account *Account, limit Load) bool {
	if l.own.Charged.subtract(account.charge.Load).isWithin(limit) {
		return false
	}
	account.isDisplaced = true
	l.enqueueAccount(account)
	return true
}

func (l *Ledger) listAccountsBeyondAdmission() (accounts []*Account) {
	for _, client := range l.largestClients {
		for _, node := range client.Value.admitted {
			if node.Value.charge.ExceedsAdmission && node.Value.charge.NeedsAdmission {
				accounts = append(accounts, node.Value)
			}
		}
	}
	return accounts
}
