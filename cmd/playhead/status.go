package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
)

const unknownValue = "unknown"

const maxPrintedDamagedTitles = 20

func newStatusCommand() *cobra.Command {
	var options gatewayClientOptions
	var isJSON, isCheck bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health, load, queues, workers and store of a cluster",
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
			if !isCheck {
				return printDocument(command.OutOrStdout(), status, isJSON, describeStatus)
			}
			if err = printDocument(command.OutOrStdout(), status, isJSON, describeHealth); len(status.Faults) > 0 {
				return fmt.Errorf("the cluster is %s", status.Health)
			}
			return err
		},
	}
	options.addFlags(command.Flags())
	command.Flags().BoolVar(&isJSON, "json", false, "print the document of GET /v1/status")
	command.Flags().BoolVar(&isCheck, "check", false, "print only the health and the faults, and exit with 1 if there is a fault")
	return command
}

func describeHealth(text *report, status *client.Status) {
	text.addRow("Health", status.Health)
	for _, fault := range status.Faults {
		text.addRow("Fault", fault.Detail)
	}
}

func describeStatus(text *report, status *client.Status) {
	gateway, store := status.Gateway, status.Store
	describeHealth(text, status)
	text.addRow("Gateway", fmt.Sprintf("%s: %d sessions, %d held requests, %d busy responses, %s served, %s watched",
		gateway.Name, gateway.SessionCount, gateway.HeldRequestCount, gateway.BusyResponsesTotal,
		humanize.Bytes(uint64(gateway.BytesServedTotal)), time.Duration(gateway.WatchSecondsTotal)*time.Second))
	if slices.ContainsFunc(store.Members, func(member client.StoreMember) bool { return member.DiskTotalBytes > 0 }) {
		text.addRow("Store", fmt.Sprintf("%s, fault tolerance %d, writable: %t, %s",
			english.Plural(int(store.SegmentCount), "segment", ""), store.FaultTolerance, store.IsWritable, formatForecast(&store)))
	} else {
		text.addRow("Store", unknownValue)
	}
	for _, warning := range store.Warnings {
		text.addRow("Warning", warning)
	}
	if tier := store.ColdTier; tier != nil {
		text.addRow("Cold tier", fmt.Sprintf("%s segments in %s packs, %s, writable: %t",
			humanize.Comma(tier.SegmentCount), humanize.Comma(tier.PackCount), humanize.Bytes(uint64(tier.StoredBytes)), tier.IsWritable))
	}
	if status.HasSchedulerData {
		describeScheduling(text, status)
	} else {
		text.addRow("Must load", unknownValue)
	}
	describeNodes(text, status)
	describeStoreMembers(text, store.Members)
	if len(status.HotTitles) > 0 {
		text.startTable("VIEWERS", "TITLE")
	}
	for _, title := range status.HotTitles {
		text.addRow(title.ViewerCount, title.Name)
	}
	if len(status.DamagedTitles) > 0 {
		text.startTable("DAMAGED TITLE", "CAUSE")
	}
	for offset, title := range status.DamagedTitles {
		if offset == maxPrintedDamagedTitles {
			text.addRow(fmt.Sprintf("%d more", len(status.DamagedTitles)-offset), "--json lists them")
			break
		}
		text.addRow(title.Name, title.Detail)
	}
}

func formatForecast(store *client.StoreStatus) string {
	switch {
	case store.ColdTier != nil && store.ColdTier.IsWritable:
		return "bounded by the cold tier"
	case store.IsGrowthUnknown:
		return "growth unknown"
	case store.SecondsUntilFull == nil:
		return "not growing"
	}
	fullAt := time.Unix(int64(min(max(*store.SecondsUntilFull, 1), math.MaxInt32/2)), 0)
	return humanize.RelTime(time.Unix(0, 0), fullAt, "until full", "")
}

func describeScheduling(text *report, status *client.Status) {
	wait, encodeTime, gateway := status.MustWait, status.EncodeTime, status.Gateway
	text.addRow("Must load", formatShare(status.MustLoad, 1))
	if wait.Count == 0 {
		text.addRow("Must wait", "no recent cold segment")
	} else {
		text.addRow("Must wait", fmt.Sprintf("p50 %.2fs, p99 %.2fs, max %.2fs over %d cold segments, %d still overdue (promise: %s)",
			wait.P50, wait.P99, wait.Max, wait.Count, status.OverdueCount, demand.MustDeadline))
	}
	text.addRow("Admission", fmt.Sprintf("%d sessions waiting", status.WaitingSessionCount))
	text.addRow("Worker slots", fmt.Sprintf("%d of %d in use", status.BusySlots, status.WorkerSlots))
	text.addRow("Encode time", fmt.Sprintf("%.0fs, %s wasted", encodeTime.Total, formatShare(encodeTime.Wasted, encodeTime.Total)))

	text.startTable("TIER", "QUEUED", "ENCODE TIME", "REFUSED WINDOWS", "BUSY")
	addTierRow := func(tier string, queuedCount, refusedCount int64, seconds float64) {
		text.addRow(tier, queuedCount, formatShare(seconds, encodeTime.Total), refusedCount, slices.Contains(status.BusyTiers, tier))
	}
	addTierRow(client.TierMust, status.QueueDepth.Must, gateway.BusyWindowsTotal.Must, encodeTime.Must)
	addTierRow(client.TierSoon, status.QueueDepth.Soon, gateway.BusyWindowsTotal.Soon, encodeTime.Soon)
	addTierRow(client.TierBackground, status.QueueDepth.Background, gateway.BusyWindowsTotal.Background, encodeTime.Background)
}

func describeNodes(text *report, status *client.Status) {
	totalByRole, runningByRole, healthyByRole := map[string]int{}, map[string]int{}, map[string]int{}
	countByVersion := map[string]int{}
	for _, node := range status.Nodes {
		if node.IsRunning {
			runningByRole[node.Role]++
		}
		totalByRole[node.Role]++
		countByVersion[cmp.Or(node.Version, unknownValue)]++
		if node.IsHealthy {
			healthyByRole[node.Role]++
		}
	}
	text.startTable("ROLE", "HEALTHY", "RUNNING")
	for _, role := range []string{"gateway", "scheduler", "worker", "store"} {
		// Only the schedulers know the workers and the other gateways.
		if !status.HasSchedulerData && (role == "gateway" || role == "worker") || role == "store" && totalByRole[role] == 0 {
			text.addRow(role, unknownValue, unknownValue)
		} else {
			text.addRow(role, fmt.Sprintf("%d of %d", healthyByRole[role], totalByRole[role]), runningByRole[role])
		}
	}
	text.startTable("NODES", "VERSION")
	for _, version := range slices.Sorted(maps.Keys(countByVersion)) {
		text.addRow(countByVersion[version], version)
	}
}

func describeStoreMembers(text *report, members []client.StoreMember) {
	text.startTable("STORE", "STORED", "DISK", "STATE")
	for _, member := range members {
		state := member.State
		if state == "repairing" {
			state += " " + formatShare(member.RepairProgress, 1)
		}
		if member.DiskState != "" {
			state = strings.TrimPrefix(state+", "+member.DiskState, "healthy, ")
		}
		if member.IsLeader {
			state += ", leader"
		}
		if member.Zone != "" {
			state += ", zone " + member.Zone
		}
		stored, diskUse := unknownValue, unknownValue
		if member.DiskTotalBytes > 0 {
			stored = humanize.Bytes(uint64(member.StoredBytes))
			diskUse = formatShare(float64(member.DiskUsedBytes), float64(member.DiskTotalBytes))
		}
		text.addRow(member.Label, stored, diskUse, state)
	}
}

func formatShare(part, total float64) string {
	if total == 0 {
		return "0%"
	}
	return fmt.Sprintf("%.0f%%", max(100*part/total, 0))
}
