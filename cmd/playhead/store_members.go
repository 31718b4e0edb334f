package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/dimora/playhead/internal/cli"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/store/transport"
)

const storeProgressInterval = 2 * time.Second

// withStoreClient adds the flags that locate the store to command, and makes it call run with a client.
func withStoreClient(command *cobra.Command, run func(*cobra.Command, *admin.Client, []string) error) *cobra.Command {
	var security rpc.Security
	security.AddFlags(command.Flags())
	configured := command.Flags().StringSlice("stores", nil, "HOST:PORT of one or more store nodes")
	dataDirectory := command.Flags().String("data-dir", "", "data directory of a running local cluster, instead of --stores")
	cli.MarkAlternative(command.Flags(), "data-dir", "stores")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		addresses := *configured
		if len(addresses) == 0 {
			cluster, err := launcher.ReadClusterFile(cmp.Or(*dataDirectory, defaultDataDirectory))
			if err != nil && *dataDirectory == "" {
				return errors.New("--stores or --data-dir is required; --config or PLAYHEAD_CONFIG can name a file that sets it")
			} else if err != nil {
				return err
			}
			addresses = cluster.ListAddresses(launcher.RoleStore)
		}
		store, err := connectToStore(security, addresses)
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

func newStoreInitCommand() *cobra.Command {
	return withStoreClient(&cobra.Command{
		Use:   "init",
		Short: "Create a new store from running nodes with empty data directories",
		Long: "Create a new store from the nodes in their --peers, once all of them are running with empty data directories.\n" +
			"Run it once, and never from a start-up script: nodes whose disks failed to mount are empty too.",
		Args: cobra.NoArgs,
	}, func(command *cobra.Command, store *admin.Client, _ []string) error {
		if err := store.CreateStore(command.Context(), newWaitReporter(command)); err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), "The store is created.")
		return nil
	})
}

func newStoreRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove ID...",
		Short: "Move the shards of nodes to the others, and remove the nodes from the store",
		Args:  cobra.MinimumNArgs(1),
	}
	shouldCancel := command.Flags().Bool("cancel", false, "keep nodes whose removal has not completed")
	return withStoreClient(command, func(command *cobra.Command, store *admin.Client, arguments []string) (err error) {
		ids := make([]model.NodeID, len(arguments))
		for offset, argument := range arguments {
			if ids[offset], err = parseNodeID(argument); err != nil {
				return err
			}
		}
		members, err := store.GetPool().WaitForMembers(command.Context())
		if err != nil {
			return err
		}
		if err := store.SetDraining(command.Context(), ids, !*shouldCancel); err != nil {
			return err
		}
		if err := waitForHealthyStore(command, store); errors.Is(err, model.ErrFull) && !*shouldCancel {
			return fmt.Errorf("%w; `playhead store remove --cancel %s` undoes the drain", err, strings.Join(arguments, " "))
		} else if err != nil {
			return err
		}
		for _, id := range ids {
			switch isRemoved := store.GetRemovedNodes().Contains(id); {
			case isRemoved && *shouldCancel:
				return fmt.Errorf("store node %d was already removed", id)
			case isRemoved:
				fmt.Fprintf(command.OutOrStdout(), "Store node %d is removed. Stop %s, and delete its --data-dir "+
					"and its entry in every --peers.\n", id, describeStoreProcess(members, id))
			case !*shouldCancel:
				return fmt.Errorf("the removal of store node %d was cancelled, by an operator or by the loss of another node", id)
			}
		}
		return nil
	})
}

// describeStoreProcess includes the name because that of a node of `playhead up`, and its directory, differ from its ID.
func describeStoreProcess(members []transport.Member, id model.NodeID) string {
	for _, member := range members {
		if name := member.GetLastState().GetName(); member.ID == id && name != "" {
			return fmt.Sprintf("the process named %s (--id %d)", name, id)
		}
	}
	return fmt.Sprintf("the process with --id %d, whose name may have another number", id)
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
		if _, err := store.GetPool().WaitForMembers(command.Context()); err != nil {
			return err
		}
		for _, member := range store.GetPool().GetNewestState().GetMembers() {
			if address, isListed := peers[model.NodeID(member.Id)]; isListed && address != member.Address {
				return fmt.Errorf("store node %d is already a member at %s, not at %s; a new node needs an unused ID, "+
					"and a replacement needs no `store add`", member.Id, member.Address, address)
			}
		}
		for _, id := range slices.Sorted(maps.Keys(peers)) {
			if err := store.AddMember(command.Context(), id, peers[id]); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Store node %d is a member.\n", id)
		}
		return waitForHealthyStore(command, store)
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
		return waitForHealthyStore(command, store)
	})
}

// newWaitReporter returns a function that prints the cause of a wait, at most once in storeProgressInterval.
func newWaitReporter(command *cobra.Command) func(cause error) {
	progress := rate.Sometimes{Interval: storeProgressInterval}
	return func(cause error) { progress.Do(func() { command.PrintErrln("Waiting:", cause) }) }
}

func waitForHealthyStore(command *cobra.Command, store *admin.Client) error {
	reportWait := newWaitReporter(command)
	err := store.WaitHealthy(command.Context(), func(status storeclient.Status) {
		reportWait(errors.New(admin.DescribeWait(status)))
	})
	if err != nil {
		return err
	}
	fmt.Fprintln(command.OutOrStdout(), "The store is healthy: every segment survives the loss of any minority of its nodes.")
	status, err := store.GetStatus(command.Context())
	for _, advice := range append(status.Advice, status.Warnings...) {
		command.PrintErrln("Warning:", advice)
	}
	return err
}
