package sessions

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/ramp"
	"github.com/dimora/playhead/internal/segment"
)

type demandSet map[demand.ID]bool

func (s demandSet) SetDemand(id demand.ID, _ demand.Demand) { s[id] = true }
func (s demandSet) WithdrawDemand(id demand.ID)             { delete(s, id) }

func TestEvictionBoundsSessionsAndTheirDemand(t *testing.T) {
	demands := demandSet{}
	table, title := NewTable(demands), viewer.Title{TitleRef: segment.NewTitleRef("film", "", "", 0), Duration: time.Second}
	release, err := table.HoldRequest(ID{Name: "held"}, title, title.Key(segment.Track360p, 0), 0)
	require.NoError(t, err)
	for number := range stripeCount * maxSessionsPerStripe * 5 / 4 {
		table.UseViewer(ID{Name: strconv.Itoa(number)}, func(now time.Duration, v *viewer.Viewer) {
			v.StateDemand(now, viewer.Statement{Title: title, Tracks: []segment.Track{segment.Track720p}})
		})
	}
	release(Answered)
	require.EqualValues(t, stripeCount*maxSessionsPerStripe, table.CountSessions())
	require.EqualValues(t, table.CountSessions()-1, len(demands))
}

func TestDemandOfAFormerlyDormantSessionExpires(t *testing.T) {
	demands, id := demandSet{}, ID{Name: "viewer"}
	group := NewGroup(demands, func() demand.ID { return 1 })
	title := viewer.Title{TitleRef: segment.NewTitleRef("film", "", "", 0), Duration: time.Hour}
	key := title.Key(segment.Track720p, 0)
	group.GetViewer(0, id).ObserveJoinedRequest(0, key, 0, viewer.Hint{})
	group.UpdateSessions(0)
	require.True(t, group.findSession(id).isDormant)

	group.GetViewer(0, id).StateDemand(0, viewer.Statement{Title: title, Tracks: []segment.Track{key.Track}})
	group.UpdateSessions(viewer.TTL / 2)
	require.Len(t, demands, 1)
	group.UpdateSessions(viewer.TTL)
	require.Empty(t, demands)
	require.True(t, group.findSession(id).isDormant)
}

func TestDeletedSessionIsNotCountedUntilItStartsAgain(t *testing.T) {
	table, id := NewTable(demandSet{}), ID{Name: "viewer"}
	for range 2 {
		table.StartSession(id)
		require.EqualValues(t, 1, table.CountSessions())
		table.EndSession(id)
		table.UseViewer(id, func(time.Duration, *viewer.Viewer) {}) // A request of the session ends.
		require.Zero(t, table.CountSessions())
	}
	for index := range uint64(stripeCount) {
		table.useGroup(index, func(now time.Duration, g *Group) { g.UpdateSessions(now + time.Hour) })
	}
	require.Zero(t, table.CountSessions())
}

func TestNewcomersLeaveConnectionsForPlayingSessions(t *testing.T) {
	table, title := NewTable(demandSet{}), viewer.Title{TitleRef: segment.NewTitleRef("film", "", "", 0), Duration: time.Hour}
	table.newcomerHoldLimit = 1
	table.UseViewer(ID{Name: "playing"}, func(now time.Duration, v *viewer.Viewer) {
		v.StateDemand(now, viewer.Statement{Title: title, Rate: 1})
		v.ObserveDelivery(title.Key(segment.Track360p, 0))
	})
	for _, testCase := range []struct {
		name     string
		expected error
	}{{"first", nil}, {"second", ErrTooManyNewcomers}, {"", ErrTooManyNewcomers}, {"playing", nil}} {
		_, err := table.HoldRequest(ID{Name: testCase.name}, title, title.Key(segment.Track360p, 0), 0)
		require.Equal(t, testCase.expected, err, testCase.name)
	}
}

func TestAPausedPlayerResumesAsOneThatHasPlayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(demandSet{})
		advanceTime := func(duration time.Duration) {
			for range duration / time.Minute {
				time.Sleep(time.Minute)
				for index := range uint64(stripeCount) {
					table.useGroup(index, func(now time.Duration, g *Group) { g.UpdateSessions(now) })
				}
			}
		}
		for _, name := range []string{"paused", "expired", "ended", "newcomer"} {
			table.StartSession(ID{Name: name})
			table.UseViewer(ID{Name: name}, func(_ time.Duration, v *viewer.Viewer) {
				if v.ObservePlaylist(); name != "newcomer" {
					v.ObserveDelivery(segment.Key{Track: segment.Track360p})
				}
			})
		}
		table.EndSession(ID{Name: "ended"})
		hasPlayed := func(name string) (hasPlayed bool) {
			table.UseViewer(ID{Name: name}, func(_ time.Duration, v *viewer.Viewer) { hasPlayed = v.HasPlayed() })
			return hasPlayed
		}
		advanceTime(time.Hour)
		require.Zero(t, table.CountSessions())
		for number := range ramp.MinSessionCount {
			table.StartSession(ID{Name: strconv.Itoa(number)})
		}
		table.starts.credit = 0
		for name, expected := range map[string]bool{"paused": true, "ended": false, "newcomer": false} {
			require.Equal(t, expected, hasPlayed(name), name)
			_, isStarted := table.StartSession(ID{Name: name})
			require.Equal(t, expected, isStarted, "%s on a saturated gateway", name)
		}
		advanceTime(time.Hour + time.Minute)
		require.False(t, hasPlayed("expired"))
	})
}

func TestAPausedViewerOfAnOriginalStaysANewcomerToEncodes(t *testing.T) {
	group, id := NewGroup(demandSet{}, func() demand.ID { return 1 }), ID{Name: "viewer", IsPlayer: true}
	group.GetViewer(0, id).ObserveDelivery(segment.Key{Track: segment.TrackOriginal})
	group.UpdateSessions(2 * idleTimeout)
	require.Zero(t, group.countSessions())
	require.True(t, group.GetViewer(2*idleTimeout, id).PlaysOnlyOriginal())
}
