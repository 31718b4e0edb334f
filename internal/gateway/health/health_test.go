package health

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/store/model"
)

func listMembers(usedBytes ...int64) (members []client.StoreMember) {
	for id, used := range usedBytes {
		members = append(members,
			client.StoreMember{ID: uint64(id), Label: "store", State: "healthy", DiskUsedBytes: used, DiskTotalBytes: 1000})
	}
	return members
}

func TestEveryFaultIsListedWorstFirst(t *testing.T) {
	status := client.Status{HasSchedulerData: true, WorkerSlots: 1, Store: client.StoreStatus{Members: listMembers(899)}}
	AssessStatus(&status)
	require.Equal(t, client.HealthHealthy, status.Health)

	status.MustLoad, status.Store.Members = 1.5, listMembers(970)
	status.Nodes = []client.Node{{Name: "worker-1", Detail: "left"}}
	AssessStatus(&status)
	require.Equal(t, client.HealthFailing, status.Health)
	require.Equal(t, []client.Fault{
		{Health: client.HealthFailing, Detail: "store is full: purge titles or add store nodes"},
		{Health: client.HealthDegraded, Detail: "worker-1: left"},
		{Health: client.HealthOverloaded, Detail: "must load is 150%: add workers"},
	}, status.Faults)
}

func TestAFullMinorityOfDisksIsDegraded(t *testing.T) {
	for expected, members := range map[string][]client.StoreMember{
		client.HealthDegraded: listMembers(970, 500, 500), client.HealthFailing: listMembers(970, 970, 500),
	} {
		status := client.Status{Store: client.StoreStatus{Members: members}}
		AssessStatus(&status)
		require.Equal(t, expected, status.Health)
	}
}

func TestWorkersThatWaitForSpaceDuringAColdTierOutageAreNoFault(t *testing.T) {
	listFaults := func(workerDetail string, usedBytes ...int64) (details string) {
		status := client.Status{
			HasSchedulerData: true, Nodes: []client.Node{{Name: "worker-0", Role: "worker", Detail: workerDetail}},
			Store: client.StoreStatus{Members: listMembers(usedBytes...), ColdTier: &client.ColdTierStatus{}},
		}
		AssessStatus(&status)
		require.Equal(t, client.HealthFailing, status.Health)
		for _, fault := range status.Faults {
			details += fault.Detail + "\n"
		}
		return details
	}
	details := listFaults(client.DetailCannotPublish, 970, 960, 950)
	require.NotContains(t, details, "worker")
	require.Contains(t, details, "make the cold tier writable")
	require.Contains(t, listFaults(client.DetailCannotPublish, 970, 500, 500), "worker-0: cannot publish")
	require.Contains(t, listFaults("sends no heartbeats", 970, 970, 970), "no worker takes claims")
}

func describeStore(segmentCount int64, usedBytes ...int64) client.StoreStatus {
	return client.StoreStatus{SegmentCount: segmentCount, Members: listMembers(usedBytes...)}
}

func TestForecastCountsGrowthAfterAPurge(t *testing.T) {
	var forecast DiskForecast
	start := time.Now()
	forecast.AddSamples(start, describeStore(97, 970))
	require.Nil(t, forecast.AddSamples(start.Add(time.Minute), describeStore(47, 470)))
	require.InDelta(t, 480, *forecast.AddSamples(start.Add(2*time.Minute), describeStore(57, 570)), 1e-6)
}

func TestForecastCountsMembersThatShareAFileSystem(t *testing.T) {
	describeSharedDisk := func(usedBytes int64) client.StoreStatus {
		store := describeStore(usedBytes, usedBytes, usedBytes, usedBytes)
		for index := range store.Members {
			store.Members[index].DiskTotalBytes = 3000 - 2*usedBytes
		}
		return store
	}
	var forecast DiskForecast
	start := time.Now()
	forecast.AddSamples(start, describeSharedDisk(100))
	// Each member takes 1 byte/s, and is full at 0.97 * (3000 - 2 * usedBytes), which is 989.8 bytes.
	require.InDelta(t, 989.8-160, *forecast.AddSamples(start.Add(time.Minute), describeSharedDisk(160)), 0.1)

	restarting := describeSharedDisk(160)
	restarting.Members[0] = client.StoreMember{ID: restarting.Members[0].ID, State: "unreachable"}
	forecast.AddSamples(start.Add(2*time.Minute), restarting)
	forecast.AddSamples(start.Add(3*time.Minute), describeSharedDisk(160))
	require.InDelta(t, 2*(989.8-220), *forecast.AddSamples(start.Add(4*time.Minute), describeSharedDisk(220)), 0.1)
}

func TestForecastIgnoresRepairs(t *testing.T) {
	var forecast DiskForecast
	start := time.Now()
	forecast.AddSamples(start, describeStore(98, 0))
	require.Nil(t, forecast.AddSamples(start.Add(time.Minute), describeStore(98, 200)))
	repairing := describeStore(100, 500)
	repairing.Members[0].State = "repairing"
	require.InDelta(t, 47*120, *forecast.AddSamples(start.Add(2*time.Minute), repairing), 1e-6)
}

func TestWaitsExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recent RecentWaits
		recent.AddWait(2 * time.Second)
		time.Sleep(20 * time.Second)
		recent.AddWait(time.Second)
		require.Equal(t, 2*time.Second, recent.MergeWaits().Max)
		time.Sleep(20 * time.Second)
		require.Equal(t, time.Second, recent.MergeWaits().Max)
	})
}

func TestForecastFollowsTheMemberThatFillsFirst(t *testing.T) {
	var forecast DiskForecast
	start := time.Now()
	require.Nil(t, forecast.AddSamples(start, describeStore(1, 800, 70)))
	require.InDelta(t, 120, *forecast.AddSamples(start.Add(time.Minute), describeStore(2, 810, 370)), 1e-6)
	require.Nil(t, forecast.AddSamples(start.Add(61*time.Minute), describeStore(2, 810, 370)))
}

func TestStoreMessagesUseLabels(t *testing.T) {
	status := client.Status{Store: client.StoreStatus{
		WaitingFor: "store node 12 waits for store nodes [1 12]",
		Members:    []client.StoreMember{{ID: 1, Label: "first"}, {ID: 12, Label: "last"}},
	}}
	status.Nodes = []client.Node{{Name: "scheduler-0", Detail: "waiting for store nodes [1 12]"}}
	AssessStatus(&status)
	require.Equal(t, "last waits for first, last", status.Faults[0].Detail)
	require.Equal(t, "scheduler-0: waiting for first, last", status.Faults[len(status.Faults)-1].Detail)
}

func TestFullDisksAreMarkedAndAdvisedOnOnce(t *testing.T) {
	status := client.Status{
		Faults: []client.Fault{{Health: client.HealthFailing, Detail: "encodes fail with store_full: " + model.ErrFull.Error()}},
		Store:  client.StoreStatus{Members: listMembers(970, 970, 910, 500), Advice: []string{model.ErrFull.Error()}},
	}
	AssessStatus(&status)
	require.Equal(t, []client.Fault{
		{Health: client.HealthFailing, Detail: "store is full, store is full, store is 91% full: purge titles or add store nodes"},
	}, status.Faults)
	for offset, expected := range []string{client.DiskFull, client.DiskFull, client.DiskNearlyFull, ""} {
		require.Equal(t, expected, status.Store.Members[offset].DiskState)
	}
}

func TestAbsenceOfGrowthIsKnownOnlyAfterAWholePeriod(t *testing.T) {
	var forecast DiskForecast
	start := time.Now()
	forecast.AddSamples(start, describeStore(1, 500))
	require.True(t, forecast.HasShortHistory(start.Add(time.Minute)))
	require.False(t, forecast.HasShortHistory(start.Add(forecastPeriod)))
}
