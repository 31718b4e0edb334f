package main

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
)

func newStatusCommand() *cobra.Command {
	var options gatewayClientOptions
	var isJSON bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the load, queues, workers and store of a cluster",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			gateway, err := options.newClient()
			if err != nil {
				return err
			}
			status, err := gateway.GetStatus(command.Context())
			if err != nil {
				return err
			}
			return printDocument(command.OutOrStdout(), status, isJSON, describeStatus)
		},
	}
	options.addFlags(command.Flags())
	command.Flags().BoolVar(&isJSON, "json", false, "print the document of GET /v1/status")
	return command
}

func describeStatus(text *report, status *client.Status) {
	wait, encodeTime, gateway := status.MustWait, status.EncodeTime, status.Gateway
	text.addRow("Must load", formatShare(status.MustLoad, 1))
	text.addRow("Must wait", fmt.Sprintf("p50 %.2fs, p99 %.2fs, max %.2fs over %d cold segments (promise: %s)",
		wait.P50, wait.P99, wait.Max, wait.Count, demand.MustDeadline))
	text.addRow("Worker slots", fmt.Sprintf("%d of %d in use", status.BusySlots, status.WorkerSlots))
	text.addRow("Encode time", fmt.Sprintf("%.0fs, %s wasted", encodeTime.Total, formatShare(encodeTime.Wasted, encodeTime.Total)))
	text.addRow("Gateway", fmt.Sprintf("%s: %d sessions, %d held requests, %d busy responses",
		gateway.Name, gateway.SessionCount, gateway.HeldRequestCount, gateway.BusyResponsesTotal))
	text.addRow("Store", fmt.Sprintf("%s segments, fault tolerance %d, writable: %t",
		humanize.Comma(status.Store.SegmentCount), status.Store.FaultTolerance, status.Store.IsWritable))

	text.startTable("TIER", "QUEUED", "ENCODE TIME", "REFUSED WINDOWS", "BUSY")
	addTierRow := func(tier string, queuedCount, refusedCount int64, seconds float64) {
		text.addRow(tier, queuedCount, formatShare(seconds, encodeTime.Total), refusedCount, slices.Contains(status.BusyTiers, tier))
	}
	addTierRow(client.TierMust, status.QueueDepth.Must, gateway.BusyWindowsTotal.Must, encodeTime.Must)
	addTierRow(client.TierSoon, status.QueueDepth.Soon, gateway.BusyWindowsTotal.Soon, encodeTime.Soon)
	addTierRow(client.TierBackground, status.QueueDepth.Background, gateway.BusyWindowsTotal.Background, encodeTime.Background)

	describeNodes(text, status.Nodes)
	describeStoreMembers(text, status.Store.Members)
	if len(status.HotTitles) > 0 {
		text.startTable("VIEWERS", "TITLE")
	}
	for _, title := range status.HotTitles {
		text.addRow(title.ViewerCount, title.Name)
	}
	describeFaults(text, status)
}

func describeNodes(text *report, nodes []client.Node) {
	totalByRole, healthyByRole := map[string]int{}, map[string]int{}
	for _, node := range nodes {
		totalByRole[node.Role]++
		if node.IsHealthy {
			healthyByRole[node.Role]++
		}
	}
	text.startTable("ROLE", "HEALTHY")
	for _, role := range []string{"gateway", "scheduler", "worker", "store"} {
		text.addRow(role, fmt.Sprintf("%d of %d", healthyByRole[role], totalByRole[role]))
	}
}

func describeStoreMembers(text *report, members []client.StoreMember) {
	text.startTable("STORE", "ADDRESS", "STORED", "DISK", "STATE")
	for _, member := range members {
		state := member.State
		if state == "repairing" {
			state += " " + formatShare(member.RepairProgress, 1)
		}
		if member.IsLeader {
			state += ", leader"
		}
		diskUse := formatShare(float64(member.DiskUsedBytes), float64(member.DiskTotalBytes))
		text.addRow(member.ID, member.Address, humanize.Bytes(uint64(member.StoredBytes)), diskUse, state)
	}
}

func describeFaults(text *report, status *client.Status) {
	faults := slices.Clone(status.Errors)
	if status.Store.WaitingFor != "" {
		faults = append(faults, status.Store.WaitingFor)
	}
	for _, node := range status.Nodes {
		if !node.IsHealthy {
			faults = append(faults, node.Name+": "+node.Detail)
		}
	}
	if len(faults) > 0 {
		text.startTable("FAULTS")
	}
	for _, fault := range faults {
		text.addRow(fault)
	}
}

func formatShare(part, total float64) string {
	if total == 0 {
		return "0%"
	}
	return fmt.Sprintf("%.0f%%", 100*part/total)
}
