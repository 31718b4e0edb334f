// Package health derives the faults of a cluster from its status, so that every view of it agrees.
package health

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	maxMustLoad = 0.9
	// A store node refuses background work at backgroundFullRatio of its capacity, look-ahead work at nearlyFullRatio,
	// and publishes at fullRatio.
	backgroundFullRatio = 0.8
	nearlyFullRatio     = 0.9
	fullRatio           = 0.97
)

var healthOrder = []string{client.HealthFailing, client.HealthDegraded, client.HealthOverloaded}

type faultList []client.Fault

func (l *faultList) addFault(health, format string, arguments ...any) {
	*l = append(*l, client.Fault{Health: health, Detail: fmt.Sprintf(format, arguments...)})
}

// AssessStatus completes status.Faults, which holds those of the schedulers, and sets status.Health.
func AssessStatus(status *client.Status) {
	faults := append(faultList{}, status.Faults...)
	for _, text := range status.Errors {
		faults.addFault(client.HealthFailing, "%s", text)
	}
	faults.addStoreFaults(&status.Store)
	faults.addDiskFaults(&status.Store)
	// Workers keep their publishes, and take no claims, while full store nodes may still free space in a cold tier.
	isStoreFull := isOutOfSpace(status.Store.Members)
	isWaitingForSpace := func(node client.Node) bool { return isStoreFull && node.Detail == client.DetailCannotPublish }
	if slices.ContainsFunc(status.Nodes, isWaitingForSpace) {
		faults.addFault(client.HealthFailing, "new segments wait for space on the store nodes")
	} else {
		faults.addLoadFaults(status)
	}
	if status.OverdueCount > 0 {
		faults.addFault(client.HealthOverloaded, "%s still missing after %s",
			english.Plural(int(status.OverdueCount), "must segment is", "must segments are"), demand.MustDeadline)
	}
	for _, node := range status.Nodes {
		if !node.IsHealthy && node.Role != "store" && !isWaitingForSpace(node) {
			faults.addFault(client.HealthDegraded, "%s: %s", node.Name, node.Detail)
		}
	}
	for index, fault := range faults {
		faults[index].Detail = labelMembers(status.Store.Members, fault.Detail)
	}
	slices.SortStableFunc(faults, func(a, b client.Fault) int {
		return cmp.Compare(slices.Index(healthOrder, a.Health), slices.Index(healthOrder, b.Health))
	})
	if status.Faults, status.Health = faults, client.HealthHealthy; len(faults) > 0 {
		status.Health = faults[0].Health
	}
}

func (l *faultList) addStoreFaults(store *client.StoreStatus) {
	if store.WaitingFor != "" {
		l.addFault(client.HealthFailing, "%s", store.WaitingFor)
	}
	for _, advice := range store.Advice {
		l.addFault(client.HealthDegraded, "%s", advice)
	}
	for _, member := range store.Members {
		name := fmt.Sprintf("store node %d", member.ID)
		isNamed := slices.ContainsFunc(*l, func(fault client.Fault) bool { return strings.HasPrefix(fault.Detail, name+" ") })
		// An operator has already dealt with a lost member.
		if member.State != "healthy" && member.State != "lost" && !isNamed {
			l.addFault(client.HealthDegraded, "%s is %s", name, member.State)
		}
	}
}

// addDiskFaults marks the members whose disks are full, and replaces the faults about that with one.
func (l *faultList) addDiskFaults(store *client.StoreStatus) {
	health := client.HealthDegraded
	var details []string
	for offset := range store.Members {
		member := &store.Members[offset]
		if ratio := float64(member.DiskUsedBytes) / float64(member.DiskTotalBytes); ratio >= fullRatio {
			member.DiskState, details = client.DiskFull, append(details, fmt.Sprintf("store node %d is full", member.ID))
			if !hasSpaceForPublishes(store.Members) && !hasWritableColdTier(store) {
				health = client.HealthFailing
			}
		} else if ratio >= nearlyFullRatio {
			member.DiskState = client.DiskNearlyFull
			details = append(details, fmt.Sprintf("store node %d is %.0f%% full", member.ID, 100*ratio))
		}
	}
	if len(details) == 0 {
		return
	}
	advice := "purge titles or add store nodes"
	if store.ColdTier != nil && !store.ColdTier.IsWritable {
		advice = "make the cold tier writable, or add store nodes" // A purge waits for the tier too.
	}
	*l = slices.DeleteFunc(*l, func(fault client.Fault) bool {
		isReplaced := strings.Contains(fault.Detail, model.ErrFull.Error())
		if isReplaced && fault.Health == client.HealthFailing {
			health = fault.Health
		}
		return isReplaced
	})
	l.addFault(health, "%s: %s", strings.Join(details, ", "), advice)
}

// isOutOfSpace reports whether a publish may have to wait for a full member. That needs most members to be nearly full.
func isOutOfSpace(members []client.StoreMember) bool {
	countMembers := func(minRatio float64) (count int) {
		for _, member := range members {
			if float64(member.DiskUsedBytes)/float64(member.DiskTotalBytes) >= minRatio {
				count++
			}
		}
		return count
	}
	return countMembers(fullRatio) > 0 && countMembers(backgroundFullRatio) > len(members)/2
}

func hasWritableColdTier(store *client.StoreStatus) bool {
	return store.ColdTier != nil && store.ColdTier.IsWritable
}

// hasSpaceForPublishes reports whether more members take new segments than the store must be able to lose.
func hasSpaceForPublishes(members []client.StoreMember) bool {
	acceptingCount := 0
	for _, member := range members {
		if member.State != "draining" && float64(member.DiskUsedBytes) < fullRatio*float64(member.DiskTotalBytes) {
			acceptingCount++
		}
	}
	return acceptingCount > (len(members)-1)/2
}

func (l *faultList) addLoadFaults(status *client.Status) {
	switch {
	case !status.HasSchedulerData:
	case status.WorkerSlots == 0:
		l.addFault(client.HealthFailing, "no worker takes claims")
	case status.MustLoad > maxMustLoad || slices.Contains(status.BusyTiers, client.TierMust):
		l.addFault(client.HealthOverloaded, "must load is %.0f%%: add workers", 100*status.MustLoad)
	}
	// A wait that ends within moments makes no tier busy.
	if status.WaitingSessionCount > 0 && slices.Contains(status.BusyTiers, client.TierSoon) {
		l.addFault(client.HealthOverloaded, "%s for admission: %s",
			english.Plural(int(status.WaitingSessionCount), "session waits", "sessions wait"), adviseOnLimit(status.AdmissionLimit))
	}
}

func adviseOnLimit(limit string) string {
	switch limit {
	case client.LimitStore:
		return "the store's publish rate is the limit: add store nodes"
	case client.LimitGateways:
		return "add gateways, or schedulers if their CPU is saturated"
	default:
		return "add workers"
	}
}

var memberIDs = regexp.MustCompile(`store nodes? (\d+|\[[\d ]+\])`)

// labelMembers gives each store node in message its label, which includes the address.
func labelMembers(members []client.StoreMember, message string) string {
	return memberIDs.ReplaceAllStringFunc(message, func(match string) string {
		var labels []string
		for id := range strings.FieldsSeq(strings.Trim(memberIDs.FindStringSubmatch(match)[1], "[]")) {
			offset := slices.IndexFunc(members, func(member client.StoreMember) bool { return fmt.Sprint(member.ID) == id })
			if offset < 0 {
				return match
			}
			labels = append(labels, members[offset].Label)
		}
		return strings.Join(labels, ", ")
	})
}
