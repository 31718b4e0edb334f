package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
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

func TestForecastFollowsTheMemberThatFillsFirst(t *testing.T) {
	var forecast DiskForecast
	start := time.Now()
	require.Nil(t, forecast.AddSamples(start, listMembers(800, 70)))
	require.InDelta(t, 120, *forecast.AddSamples(start.Add(time.Minute), listMembers(810, 370)), 1e-6)
	require.Nil(t, forecast.AddSamples(start.Add(61*time.Minute), listMembers(810, 370)))
}

func TestStoreMessagesUseLabels(t *testing.T) {
	status := client.Status{Store: client.StoreStatus{
		WaitingFor: "store node 12 waits for store nodes [1 12]",
		Members:    []client.StoreMember{{ID: 1, Label: "first"}, {ID: 12, Label: "last"}},
	}}
	AssessStatus(&status)
	require.Equal(t, "last waits for first, last", status.Faults[0].Detail)
}
