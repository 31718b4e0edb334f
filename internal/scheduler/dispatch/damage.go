package dispatch

import (
	"fmt"
	"slices"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// A scheduler lists the latest maxDamagedTitleCount titles in which workers have met damage, each for damageRetention.
const (
	maxDamagedTitleCount = 1000
	damageRetention      = 24 * time.Hour
)

// damage is the latest failure of a title that several workers have confirmed.
type damage struct {
	titleID string
	key     segment.Key
	err     error
	foundAt time.Duration
}

// damageList is ordered by damage.foundAt.
type damageList []damage

func (l *damageList) addDamage(added damage) {
	l.removeTitle(added.titleID)
	*l = append((*l)[max(len(*l)+1-maxDamagedTitleCount, 0):], added)
}

func (l *damageList) removeTitle(titleID string) {
	*l = slices.DeleteFunc(*l, func(listed damage) bool { return listed.titleID == titleID })
}

// applyOutcome follows the verdict of an index pass, and the end of a version, which a repair causes.
func (l *damageList) applyOutcome(now time.Duration, titleID string, outcome claim.Outcome) {
	switch isVerdict := outcome.Kind == claim.Encoded && outcome.Key.Track == segment.TrackIndexRecord; {
	case isVerdict && outcome.Err != nil:
		l.addDamage(damage{titleID, outcome.Key, outcome.Err, now})
	case isVerdict, outcome.Err != nil && problem.GetCode(outcome.Err) == problem.VersionGone:
		l.removeTitle(titleID)
	}
}

// RecordDamage records that workers have failed with err, whose code is problem.SourceDamaged, at a copied segment.
func (d *Dispatcher) RecordDamage(now time.Duration, titleID string, version segment.Version, err error) {
	d.now = now
	d.damages.addDamage(damage{titleID, segment.Key{Title: segment.TitleVersion{Version: version}}, err, now})
}

// RecordRepair ends the listing of a title as damaged, unless the damage is that of keptVersion, which can be zero.
func (d *Dispatcher) RecordRepair(titleID string, keptVersion segment.Version) {
	d.damages = slices.DeleteFunc(d.damages, func(listed damage) bool {
		return listed.titleID == titleID && listed.key.Title.Version != keptVersion
	})
}

// describeTitles returns the latest first, and a fault for each of the first hotTitleCount that is recent.
func (l damageList) describeTitles(now time.Duration) (titles []client.DamagedTitle, faults []client.Fault) {
	for _, listed := range slices.Backward(l) {
		age := now - listed.foundAt
		if age > damageRetention {
			break
		}
		name, _ := segment.DecodeTitleID(listed.titleID) // Gateways state only valid IDs.
		titles = append(titles, client.DamagedTitle{
			TitleSummary: client.TitleSummary{ID: listed.titleID, Name: name}, Detail: listed.err.Error(), AgeSeconds: age.Seconds(),
		})
		if age <= bucketCount*bucketDuration && len(faults) < hotTitleCount {
			faults = append(faults, client.Fault{
				Health: client.HealthDegraded, Detail: fmt.Sprintf("%s in title %s: %v", problem.SourceDamaged, listed.titleID, listed.err),
			})
		}
	}
	return titles, faults
}
