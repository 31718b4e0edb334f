package chaos

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/chaos/faultfs"
	"github.com/dimora/playhead/internal/bench/chaos/virtualnet"
	"github.com/dimora/playhead/internal/bench/checker"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/s3test/seaweed"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

// Values of Config.ColdTier.
const (
	coldTierNone      = "none"
	coldTierDirectory = "directory"
	coldTierSeaweedFS = "seaweedfs"
)

const (
	// With a cold tier, each store node has the capacity of capacitySegmentCount segments.
	capacitySegmentCount = 12
	realSegmentBytes     = 750_000
	minCapacityBytes     = 384 << 10
	// The scenario cold-moves lasts until the tier holds fillFactor times the capacity of all store nodes.
	fillFactor = 10
)

// coldTier is the cold tier of a run: SeaweedFS, or a directory on a disk that loses whatever was not synced.
type coldTier struct {
	location string
	server   *seaweed.Server
	disk     *faultfs.Disk
	// mayFillStore is set by a fault that excuses store_full, and mayHaveOrphans by one that undoes commits.
	mayFillStore, mayHaveOrphans atomic.Bool
	// mustKeepPack is set once all store nodes have failed between the upload and the commit of a pack.
	mustKeepPack bool
}

func startColdTier(ctx context.Context, config Config, host *virtualnet.Host) (_ *coldTier, err error) {
	if config.ColdTier == coldTierNone {
		return &coldTier{}, nil
	}
	directory := filepath.Join(config.Directory, "cold-tier")
	if err := os.Mkdir(directory, 0o700); err != nil {
		return nil, err
	}
	if config.ColdTier == coldTierDirectory {
		disk := faultfs.NewDisk()
		return &coldTier{location: directory, disk: disk}, disk.Mount(directory)
	}
	// The end of the PID namespace stops the server.
	server, err := seaweed.Start(context.WithoutCancel(ctx), directory, host.Address.String())
	if err != nil {
		return nil, fmt.Errorf("start SeaweedFS: %w", err)
	}
	for name, value := range seaweed.BuildEnvironment(server.URL) {
		err = errors.Join(err, os.Setenv(name, value))
	}
	return &coldTier{location: "s3://" + seaweed.Bucket + "/cold", server: server}, err
}

func (c Config) computeCapacityBytes() int {
	if c.usesFFmpeg() {
		return minCapacityBytes
	}
	return max(capacitySegmentCount*cmp.Or(c.Encoder.FakeSegmentBytes, realSegmentBytes), minCapacityBytes)
}

// listStoreArguments sets limits that cause moves. Segments that are stored in their entries would never fill the capacity.
func (t *coldTier) listStoreArguments(config Config) []string {
	arguments := []string{"--cold-tier", t.location, fmt.Sprint("--capacity=", config.computeCapacityBytes())}
	if size := config.Encoder.FakeSegmentBytes; size > 0 && size <= model.MaxValueBytes {
		arguments = append(arguments, "--max-unpacked-entries=1", "--cold-after=5s")
	}
	return arguments
}

// planMoveFaults stops a store node at each step of a move.
func planMoveFaults(_ Config, random *rand.Rand) (rounds []round) {
	for _, kind := range []string{
		"kill-before-upload", "kill-in-upload", "kill-before-pack-sync", "kill-before-pack-commit", "kill-before-free",
		"lose-in-upload", "tier-power-loss",
	} {
		planned := newRound(kind, launcher.RoleStore, drawDuration(random, time.Second), 0)
		planned.delay = 0
		rounds = append(rounds, planned)
	}
	return rounds
}

func planInterruptedMove(Config, *rand.Rand) []round {
	return []round{newRound("kill-before-pack-sync", launcher.RoleStore, time.Second, 0)}
}

// killAgainBeforeDeletion also kills the node that is about to delete the pack which the first kill has orphaned.
func killAgainBeforeDeletion(i *injection) error {
	if err := cmp.Or(i.armHook(failpoint.PackDeleteHook), killNodes(i)); err != nil {
		return err
	}
	stopped, err := i.waitForStoppedNode(failpoint.PackDeleteHook)
	if err != nil {
		return err
	}
	// The first node may still be recovering.
	i.isOutage, i.targets = i.spareTolerance < 2 && stopped != i.targets[0], []*node{stopped}
	return killNodes(i)
}

// loseStoppedNode wakes the target after the others have declared it lost, and have moved its titles.
func loseStoppedNode(i *injection) error {
	i.hasDamage = true
	err := i.runOperatorCommand(i.ctx, "store", "declare-lost", fmt.Sprint(i.targets[0].id))
	_ = wait.Sleep(i.ctx, settleTime)
	signalNodes(i.targets, syscall.SIGCONT)
	return err
}

// cutTierPower cuts the power of all store nodes and of a directory. SeaweedFS keeps running.
func cutTierPower(i *injection) error {
	i.coldTier.mustKeepPack = true
	return i.restartStore(syscall.SIGKILL, func() error {
		machines := i.listNodes(launcher.RoleStore)
		if i.coldTier.disk != nil {
			machines = append(machines, &node{Node: launcher.Node{DataDir: i.coldTier.location}, disk: i.coldTier.disk})
		}
		return forEachNode(machines, func(n *node) error { return n.remountDisk(func() { n.disk.CutPower(i.newRandom(n)) }) })
	})
}

// hideColdTier pauses SeaweedFS, or makes the directory look unmounted. It counts as an outage of the store.
func hideColdTier(i *injection) error {
	tier := i.coldTier
	i.isOutage = true
	if tier.mayFillStore.Store(true); tier.server != nil {
		return cmp.Or(tier.server.Process.Signal(syscall.SIGSTOP), i.holdFault(func() {}), tier.server.Process.Signal(syscall.SIGCONT))
	}
	if err := syscall.Mount("tmpfs", tier.location, "tmpfs", 0, ""); err != nil {
		return err
	}
	return cmp.Or(i.holdFault(func() {}), syscall.Unmount(tier.location, syscall.MNT_DETACH))
}

// waitForColdTier records a violation of promise if check still fails after the tier has not grown for recoveryTimeout.
func (r *run) waitForColdTier(ctx context.Context, promise string, check func(client.ColdTierStatus) error) error {
	var last client.ColdTierStatus
	for changeTime := time.Now(); wait.Sleep(ctx, adviceInterval) == nil; {
		if status, err := r.gateways.GetStatus(ctx); err == nil && status.Store.ColdTier != nil && *status.Store.ColdTier != last {
			last, changeTime = *status.Store.ColdTier, time.Now()
		}
		if err := check(last); err == nil {
			r.logOperator(time.Now(), "cold tier: %+v", last)
			return nil
		} else if time.Since(changeTime) > recoveryTimeout {
			return r.abortRun(ctx, promise, err)
		}
	}
	return ctx.Err()
}

// waitUntilColdTierIsWritable outlasts the delay of a new SeaweedFS server's first writes.
func (r *run) waitUntilColdTierIsWritable(ctx context.Context) error {
	if r.coldTier.location == "" {
		return nil
	}
	return r.waitForColdTier(ctx, checker.Recovery, func(status client.ColdTierStatus) error {
		if !status.IsWritable {
			return errors.New("the cold tier is not writable")
		}
		return nil
	})
}

func (r *run) waitUntilColdTierIsFilled(ctx context.Context) error {
	minBytes := int64(fillFactor * r.config.StoreCount * r.config.computeCapacityBytes())
	return r.waitForColdTier(ctx, checker.Recovery, func(status client.ColdTierStatus) error {
		if status.StoredBytes < minBytes {
			return fmt.Errorf("the cold tier holds %d bytes, expected at least %d", status.StoredBytes, minBytes)
		}
		return nil
	})
}

// auditColdTier checks that no publish has met a full store, and that the tier holds only committed packs.
func (r *run) auditColdTier(ctx context.Context) error {
	if r.coldTier.location == "" {
		return nil
	}
	count := r.countLogMessages(launcher.RoleWorker, model.ErrFull.Error())
	if count > 0 && !r.coldTier.mayFillStore.Load() {
		r.history.WriteFailure(checker.Shedding, fmt.Errorf("%d publishes failed for lack of space beside a writable cold tier", count))
	}
	if r.config.getScenario().needsColdTier {
		// Unlike the audit of the segments, "verify" covers those that no viewer has seen as ready.
		if err := (&injection{run: r, ctx: ctx}).verifyDurability(); err != nil {
			return err
		}
	}
	objects, err := objectstore.OpenExisting(r.coldTier.location)
	if err != nil || r.coldTier.mayHaveOrphans.Load() {
		return err
	}
	return r.waitForColdTier(ctx, checker.Recovery, func(status client.ColdTierStatus) error {
		// The audit of the segments finds missing packs.
		count, err := CountPackObjects(ctx, objects)
		keptCount := r.countLogMessages(launcher.RoleStore, model.KeptPackMessage)
		if err == nil && count > status.PackCount+keptCount {
			return fmt.Errorf("the cold tier holds %d packs or parts of packs, expected %d", count, status.PackCount+keptCount)
		} else if r.coldTier.mustKeepPack && (keptCount == 0 || count == status.PackCount) {
			return errors.New("the restarted store has deleted a complete pack, although it could be a restored backup")
		}
		return err
	})
}

func (r *run) countLogMessages(role, message string) (count int64) {
	paths, _ := filepath.Glob(filepath.Join(r.config.Directory, role+"-*.log"))
	for _, logPath := range paths {
		log, _ := os.ReadFile(logPath)
		count += int64(bytes.Count(log, []byte(message)))
	}
	return count
}

// CountPackObjects counts the complete and partial packs in a cold tier.
func CountPackObjects(ctx context.Context, objects objectstore.Store) (count int64, listError error) {
	err := objectstore.Walk(ctx, 1, func(directory string) (subdirectories []string) {
		for entry, err := range objects.ListDirectory(ctx, directory, objectstore.Entry{}) {
			if listError = cmp.Or(listError, err); entry.IsDirectory() {
				subdirectories = append(subdirectories, path.Join(directory, entry.Name))
			} else if !strings.HasPrefix(entry.Name, "tier-") {
				count++
			}
		}
		return subdirectories
	})
	return count, cmp.Or(err, listError)
}
