package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/memory"
	"github.com/dimora/playhead/internal/node"
	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/cold"
	"github.com/dimora/playhead/internal/store/model"
)

// indexCacheDivisor limits the default of --index-cache-size to a share of the memory.
const indexCacheDivisor = 16

func newStoreCommand() *cobra.Command {
	var nodeConfig node.Config
	var id string
	var peers []string
	config := store.DefaultConfig
	config.IndexCacheBytes = int(min(uint64(config.IndexCacheBytes), memory.ReadCapacity()/indexCacheDivisor))
	command := &cobra.Command{
		Use:   "store --id ID --peers ID=ADDRESS,... --data-dir DIR",
		Short: "Run a store node, or change the set of store nodes",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.ID, err = parseNodeID(id); err != nil {
				return fmt.Errorf("--id: %w", err)
			}
			if config.Peers, err = parsePeers(peers); err != nil {
				return fmt.Errorf("--peers: %w", err)
			}
			return node.Run(command.Context(), "store", nodeConfig, func(ctx context.Context, environment *node.Node) error {
				return store.Run(ctx, environment, config)
			})
		},
	}
	flags := command.Flags()
	nodeConfig.AddFlags(flags)
	flags.StringVar(&id, "id", "", "ID of this node, from 1 to 15")
	flags.StringSliceVar(&peers, "peers", nil, "ID=HOST:PORT of every store node, this one included")
	flags.StringVar(&config.Listen, "listen", "", "address to listen on (default: this node's address in --peers)")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "directory of the index and the shards")
	flags.StringVar(&config.Zone, "zone", "", "rack or zone of this node; status warns if one holds more than a minority")
	flags.BoolVar(&config.IsRestored, "restored", false,
		"the data directories come from a backup or snapshot: give titles new URLs, and stop members that were added since")
	flags.Var((*byteCountFlag)(&config.CapacityBytes), "capacity",
		"limit of the space for shards, such as 500GB (default: the free space less 1 GiB)")
	flags.Var((*coldTierFlag)(&config.ColdTier), "cold-tier",
		"s3://BUCKET[/PREFIX] or shared directory that takes the least recently watched segments as the disks fill")
	_ = command.MarkFlagDirname("cold-tier") // It fails only for an unknown flag.
	flags.DurationVar(&config.ColdAge, "cold-after", config.ColdAge,
		"time without a viewer after which a title's segments move to the cold tier; 0 disables it")
	flags.Int64Var(&config.MaxUnpackedCount, "max-unpacked-entries", config.MaxUnpackedCount,
		"number of segments on the nodes above which some move to the cold tier; 0 disables it")
	flags.Var((*byteCountFlag)(&config.MaxCopyBytes), "max-copy-size",
		"largest segment stored as whole copies instead of erasure-coded; the same on all nodes")
	flags.Var((*byteCountFlag)(&config.RepairBytesPerSecond), "repair-rate",
		"segment bytes repaired per second (default: 64 MiB to 1 GiB, by the spare capacity)")
	flags.Var((*byteCountFlag)(&config.ScrubBytesPerSecond), "scrub-rate",
		"bytes read per second by each scrub, of the shards and of the index (default: 16 to 256 MiB, by the spare capacity)")
	flags.Var((*byteCountFlag)(&config.IndexCacheBytes), "index-cache-size", "memory for cached blocks of the index")
	flags.DurationVar(&config.ScrubInterval, "scrub-interval", config.ScrubInterval, "delay between two scrubs")
	command.AddCommand(
		newStoreInitCommand(), newStoreAddCommand(), newStoreRemoveCommand(), newStoreDeclareLostCommand(), newStoreWaitCommand(),
		newStoreRetentionCommand(),
	)
	return command
}

func parseNodeID(text string) (model.NodeID, error) {
	id, err := strconv.Atoi(text)
	if err != nil || id < 1 || id > model.MaxNodeCount {
		return 0, fmt.Errorf("node ID is %q, expected 1 to %d", text, model.MaxNodeCount)
	}
	return model.NodeID(id), nil
}

func parsePeers(pairs []string) (map[model.NodeID]string, error) {
	peers := map[model.NodeID]string{}
	for _, pair := range pairs {
		idText, address, _ := strings.Cut(strings.TrimSpace(pair), "=")
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("%q is not ID=HOST:PORT", pair)
		}
		id, err := parseNodeID(idText)
		if err != nil {
			return nil, err
		}
		if peers[id] != "" || slices.Contains(slices.Collect(maps.Values(peers)), address) {
			return nil, fmt.Errorf("%q repeats an ID or an address", pair)
		}
		peers[id] = address
	}
	return peers, nil
}

// coldTierFlag is a pflag.Value for the location of a cold tier.
type coldTierFlag string

func (f *coldTierFlag) Type() string { return "location" }

func (f *coldTierFlag) String() string { return string(*f) }

func (f *coldTierFlag) Set(location string) error {
	*f = coldTierFlag(location)
	return cold.CheckLocation(location)
}

// thousandsPattern rejects a decimal comma, which humanize.ParseBytes would drop: 1,5TB is not 15 TB.
var thousandsPattern = regexp.MustCompile(`^([^,]*|[1-9]\d{0,2}(,\d{3})+([^,\d][^,]*)?)$`)

// byteCountFlag is a pflag.Value for sizes such as 64KiB and 2TB.
type byteCountFlag int

func (f *byteCountFlag) Type() string { return "size" }

func (f *byteCountFlag) String() string {
	rounded := humanize.IBytes(uint64(*f))
	if count, _ := humanize.ParseBytes(rounded); count > 0 && count == uint64(*f) {
		return rounded
	}
	return strconv.Itoa(int(*f))
}

func (f *byteCountFlag) Set(text string) error {
	count, err := humanize.ParseBytes(text)
	if err != nil || count > math.MaxInt || !thousandsPattern.MatchString(text) {
		return errors.New("expected a size such as 64KiB or 2TB")
	}
	*f = byteCountFlag(count)
	return nil
}
