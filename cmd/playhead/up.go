package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dimora/playhead/internal/cli"
	"github.com/dimora/playhead/internal/credential/keyring"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/profile"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	defaultGatewayAddress = "127.0.0.1:8080"
	defaultDataDirectory  = "playhead-data"
	segmentKeysFileName   = "segment.keys"
	maxLocalNodes         = 1000
)

type upOptions struct {
	config                                       launcher.Config
	gateways, schedulers, stores, workers, slots int
	// roleFlags holds, by role, the flags that up accepts and passes on.
	roleFlags map[string][]*pflag.Flag
}

// newUpCommand returns the command that runs the commands in roles as child processes.
func newUpCommand(roles []*cobra.Command) *cobra.Command {
	options := upOptions{roleFlags: map[string][]*pflag.Flag{}}
	command := &cobra.Command{
		Use:   "up [SOURCE]",
		Short: "Start and supervise a cluster on this machine",
		Long:  "Start a cluster that serves the videos of SOURCE, a directory or an s3:// URL. Each node is a child process.",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := options.completeConfig(command.Flags(), strings.Join(arguments, "")); err != nil {
				return err
			}
			options.config.Output = command.OutOrStdout()
			options.config.ConnectToStore = func(addresses []string) (*admin.Client, error) {
				return connectToStore(rpc.Security{TLSDirectory: command.Flag("tls-dir").Value.String()}, addresses)
			}
			return launcher.Run(command.Context(), options.config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.config.DataDirectory, "data-dir", defaultDataDirectory, "directory of the store, keys and logs")
	flags.StringVar(&options.config.Listen, "listen", defaultGatewayAddress, "address of the first gateway; port 0 picks free ports")
	flags.BoolVar(&options.config.ShouldRestart, "restart", true, "start a node again when it exits")
	flags.IntVar(&options.gateways, "gateways", 1, "number of gateways")
	flags.IntVar(&options.schedulers, "schedulers", 2, "number of schedulers")
	flags.IntVar(&options.stores, "stores", launcher.DefaultStoreCount,
		"number of store nodes; a data directory remembers it, and can grow")
	flags.IntVar(&options.workers, "workers", 0, "number of workers (default: 1, or 2 with the fake encoder)")
	flags.IntVar(&options.slots, "worker-slots", 0, "concurrent encodes on each worker (default: cores / workers)")
	cli.MarkCount(flags, "schedulers")
	cli.MarkCount(flags, "stores")
	for _, role := range roles {
		options.roleFlags[role.Name()] = adoptRoleFlags(flags, role)
	}
	cli.MarkSupervised(command, slices.Collect(maps.Keys(options.roleFlags))...)
	for _, name := range accessFlags {
		cli.MarkFallback(flags, name, launcher.RoleGateway)
	}
	return command
}

func (o *upOptions) completeConfig(flags *pflag.FlagSet, location string) (err error) {
	config := &o.config
	if config.Executable, err = os.Executable(); err != nil {
		return err
	}
	if config.NodeCounts, err = o.buildNodeCounts(flags); err != nil {
		return err
	}
	workingDirectory, err := os.Getwd()
	if err != nil {
		return err
	}
	if config.DataDirectory, err = resolveDataDirectory(workingDirectory, config.DataDirectory); err != nil {
		return err
	}
	// Every setting reaches a node through its argv, so that the argv alone restarts it.
	config.Environment = slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, cli.EnvironmentPrefix)
	})
	if err := validateSource(flags.Lookup("encoder").Value.String(), location, "SOURCE"); err != nil {
		return err
	}
	if err := objectstore.CheckLocation(location); location != "" && err != nil {
		return fmt.Errorf("SOURCE: %w", err)
	}
	outputByFlag := map[string]string{"--data-dir": config.DataDirectory}
	for _, name := range []string{"cold-tier", "access-log"} {
		outputByFlag["--"+name] = resolvePath(workingDirectory, flags.Lookup(name).Value.String())
	}
	location = resolvePath(workingDirectory, location)
	if err := checkOutsideSource(os.Stderr, location, config.DataDirectory, outputByFlag); err != nil {
		return err
	}
	if err := provideSegmentKeys(flags, config.DataDirectory); err != nil {
		return err
	}
	if !flags.Changed("cache-bytes") {
		cacheBytes := computeDefaultCacheBytes(o.gateways + o.stores + o.workers)
		cobra.CheckErr(flags.Set("cache-bytes", strconv.FormatUint(cacheBytes, 10)))
	}
	if err := o.divideThreads(flags); err != nil {
		return err
	}
	sourceArgument := "--source=" + location
	config.RoleArguments = map[string][]string{
		launcher.RoleGateway: {sourceArgument},
		launcher.RoleWorker:  {sourceArgument, "--slots=" + strconv.Itoa(o.slots)},
	}
	for role, roleFlags := range o.roleFlags {
		for _, flag := range roleFlags {
			config.RoleArguments[role] = append(config.RoleArguments[role], formatArguments(flag, workingDirectory)...)
		}
	}
	return nil
}

func (o *upOptions) buildNodeCounts(flags *pflag.FlagSet) (map[string]int, error) {
	if !flags.Changed("workers") {
		o.workers = getDefaultWorkerCount(flags.Lookup("encoder").Value.String())
	}
	counts := map[string]int{
		launcher.RoleGateway: o.gateways, launcher.RoleScheduler: o.schedulers,
		launcher.RoleStore: o.stores, launcher.RoleWorker: o.workers,
	}
	for role, count := range counts {
		maxCount := maxLocalNodes
		if role == launcher.RoleStore {
			maxCount = model.MaxNodeCount
		}
		if count < 1 || count > maxCount {
			return nil, fmt.Errorf("--%ss is %d, expected 1 to %d", role, count, maxCount)
		}
	}
	if !flags.Changed("stores") {
		counts[launcher.RoleStore] = 0
	}
	if !flags.Changed("worker-slots") {
		o.slots = max(computeDefaultSlots()/o.workers, 1)
	}
	if o.slots < 1 {
		return nil, fmt.Errorf("--worker-slots is %d, expected at least 1", o.slots)
	}
	return counts, nil
}

// divideThreads defaults --encode-threads to one worker's share of the cores. With more threads, must work
// costs more than look-ahead, so that a backlog does not end.
func (o *upOptions) divideThreads(flags *pflag.FlagSet) error {
	if flags.Changed("encode-threads") || o.workers == 1 {
		return nil
	}
	return flags.Set("encode-threads", strconv.Itoa(max(countCores()/o.workers, 1)))
}

// getDefaultWorkerCount returns 1 for an encoder that uses the CPU, because a
// second worker encodes look-ahead on the cores that the urgent segment needs.
func getDefaultWorkerCount(encoderName string) int {
	if encoderName == profile.NameFake {
		return 2
	}
	return 1
}

// provideSegmentKeys defaults --segment-keys to a file in dataDirectory. It creates
// that file only for a new store, which holds no segment sealed with another key.
func provideSegmentKeys(flags *pflag.FlagSet, dataDirectory string) error {
	if flags.Changed("segment-keys") {
		return nil
	}
	path := filepath.Join(dataDirectory, segmentKeysFileName)
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
		if launcher.HasStore(dataDirectory) {
			return fmt.Errorf("%[1]s is missing, but the data directory holds a store: restore the file or pass --segment-keys. "+
				"If the keys are lost, run \"playhead keygen --kind segment %[1]s\" and purge the encrypted titles", path)
		}
		if err := os.MkdirAll(dataDirectory, 0o700); err != nil {
			return fmt.Errorf("--data-dir: %w", err)
		}
		if err := keyring.Create(path); err != nil {
			return err
		}
	}
	return flags.Set("segment-keys", path)
}
