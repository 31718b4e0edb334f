package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const storeProgressInterval = 2 * time.Second

// withStoreClient adds the flags that locate the store to command, and makes it call run with a client.
func withStoreClient(command *cobra.Command, run func(*cobra.Command, *admin.Client, []string) error) *cobra.Command {
	var security rpc.Security
	security.AddFlags(command.Flags())
	addresses := command.Flags().StringSlice("stores", nil, "HOST:PORT of one or more store nodes")
	dataDirectory := command.Flags().String("data-dir", "", "data directory of a running local cluster, instead of --stores")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(*addresses) == 0 && *dataDirectory == "" {
			return errors.New("--stores or --data-dir is required")
		}
		if len(*addresses) == 0 {
			cluster, err := launcher.ReadClusterFile(*dataDirectory)
			if err != nil {
				return err
			}
			*addresses = cluster.ListAddresses(launcher.RoleStore)
		}
		store, err := connectToStore(security, *addresses)
		if err != nil {
			return err
		}
		defer store.Close()
		return run(command, store, arguments)
	}
	return command
}

func connectToStore(security rpc.Security, addresses []string) (*admin.Client, error) {
	transport, err := security.NewTransport()
	if err != nil {
		return nil, err
	}
	return admin.New(storeclient.Config{Addresses: addresses, Transport: transport, Logger: slog.New(slog.DiscardHandler)})
}

func newStoreAddCommand() *cobra.Command {
	return withStoreClient(&cobra.Command{
		Use:   "add ID=HOST:PORT...",
		Short: "Add running nodes to the store, and wait until old segments survive the larger minority",
		Args:  cobra.MinimumNArgs(1),
	}, func(command *cobra.Command, store *admin.Client, arguments []string) error {
		peers, err := parsePeers(arguments)
		if err != nil {
			return err
		}
		for _, id := range slices.Sorted(maps.Keys(peers)) {
			if err := store.AddMember(command.Context(), id, peers[id]); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Store node %d is a member.\n", id)
		}
		return waitForHealthyStore(command.Context(), command, store)
	})
}

func newStoreDeclareLostCommand() *cobra.Command {
	return withStoreClient(&cobra.Command{
		Use:   "declare-lost ID",
		Short: "Stop waiting for a node whose disk is gone, and move its shards to the other nodes",
		Args:  cobra.ExactArgs(1),
	}, func(command *cobra.Command, store *admin.Client, arguments []string) error {
		id, err := parseNodeID(arguments[0])
		if err != nil {
			return err
		}
		unreachable, err := store.DeclareLost(command.Context(), id)
		if err != nil {
			return err
		}
		for _, other := range unreachable {
			command.PrintErrf("Store node %d did not answer. Declare it lost too, or repeat this command once it is back.\n", other)
		}
		fmt.Fprintf(command.OutOrStdout(), "Store node %d is declared lost. `playhead store wait` follows the repair.\n", id)
		return nil
	})
}

func newStoreWaitCommand() *cobra.Command {
	return withStoreClient(&cobra.Command{
		Use:   "wait",
		Short: "Wait until every store node is repaired, for example after replacing one",
		Args:  cobra.NoArgs,
	}, func(command *cobra.Command, store *admin.Client, _ []string) error {
		return waitForHealthyStore(command.Context(), command, store)
	})
}

func waitForHealthyStore(ctx context.Context, command *cobra.Command, store *admin.Client) error {
	progress := rate.Sometimes{Interval: storeProgressInterval}
	err := store.WaitHealthy(ctx, func(status storeclient.Status) {
		var causes []string
		for _, member := range status.Members {
			if member.State == storeclient.StateRepairing {
				causes = append(causes, fmt.Sprintf("node %d is repairing (%.0f%%)", member.ID, 100*member.RepairProgress))
			} else if storeclient.IsPending(member) {
				causes = append(causes, fmt.Sprintf("node %d is %s", member.ID, member.State))
			}
		}
		progress.Do(func() { command.PrintErrln("Waiting:", cmp.Or(status.WaitingFor, strings.Join(causes, ", "))) })
	})
	if err == nil {
		fmt.Fprintln(command.OutOrStdout(), "The store is healthy: every segment survives the loss of any minority of its nodes.")
	}
	return err
}
