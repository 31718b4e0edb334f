package cold

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
)

var (
	errUncheckedLocation = errors.New("its location is not yet compared with those of the other store nodes")
	errOtherLocation     = errors.New("it has another --cold-tier")
)

// FindObject serves storepb.Operation_FIND_COLD_OBJECT.
func (t *Tier) FindObject(ctx context.Context, name string) (isFound bool, err error) {
	if !fs.ValidPath(strings.TrimSuffix(name, "/")) {
		return false, fmt.Errorf("%.80q is no name of an object", name)
	}
	err = t.callWhileMounted(ctx, readTimeout, func(ctx context.Context) error {
		if strings.HasSuffix(name, "/") {
			for _, err := range t.listDirectory(ctx, path.Clean(t.formatObjectName(name))) {
				isFound = true
				return err
			}
			return nil
		}
		_, err := t.objects.Stat(ctx, t.formatObjectName(name))
		if isFound = err == nil; problem.GetCode(err) == problem.TitleNotFound {
			return nil
		}
		return err
	})
	return isFound, err
}

// confirmWithMajority fails unless a majority of the members answers expected for name, which this node has just
// written or deleted. The marker alone proves no shared location, because a copy of the tier has it too.
func (t *Tier) confirmWithMajority(ctx context.Context, name string, expected storepb.Code) error {
	switch poll := t.Pool.PollColdObject(ctx, name, expected); {
	case poll.IsConfirmed:
		return nil
	case poll.Denying != 0:
		return fmt.Errorf("%w than store nodes %v, which do not see its changes", errOtherLocation, poll.Denying.ListIDs())
	default:
		return fmt.Errorf("only store nodes %v could look for its changes, expected a majority", poll.Confirming.ListIDs())
	}
}

// checkSharedLocation returns nil if this node may change the tier, and may report an object as missing.
func (t *Tier) checkSharedLocation() error {
	if failure := t.locationFailure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// locationChecker is the state of the goroutine that sets Tier.locationFailure.
type locationChecker struct {
	*Tier
	confirmed locationKey
}

// locationKey changes with the tier, and with each start of a member.
type locationKey struct {
	tierID     uint64
	processIDs [model.MaxNodeCount + 1]uint64
}

func newLocationChecker(tier *Tier) *locationChecker { return &locationChecker{Tier: tier} }

// compareLocations writes an empty object with a random name, and has a majority find it.
func (c *locationChecker) compareLocations(ctx context.Context) error {
	key := locationKey{tierID: c.index.GetState().ColdTier.ID}
	for _, member := range c.Pool.GetMembers() {
		key.processIDs[member.ID] = member.GetLastState().GetProcessId()
	}
	if key == c.confirmed || !c.isReachable() || c.Pool.GetColdTierNodes().Reachable == 0 {
		return nil
	}
	name := fmt.Sprintf("tier-probe-%016x", rand.Uint64())
	err := c.callWhileMounted(ctx, minUploadTimeout, func(ctx context.Context) error {
		return c.objects.Put(ctx, c.formatObjectName(name), strings.NewReader(""), 0)
	})
	if err != nil {
		// A full tier must not stop the deletions that free it. Each of those has a majority confirm its result.
		if errors.Is(c.checkSharedLocation(), errUncheckedLocation) {
			recordResult(&c.locationFailure, nil)
		}
		return err
	}
	err = c.confirmWithMajority(ctx, name, storepb.Code_OK)
	deletionContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), checkTimeout)
	defer cancel()
	_ = c.objects.Delete(deletionContext, c.formatObjectName(name)) // An empty object that remains does no harm.
	if err == nil || errors.Is(err, errOtherLocation) {
		recordResult(&c.locationFailure, err)
	}
	if err == nil {
		if err = c.saveLocationRecord(); err == nil {
			c.confirmed = key
		}
	}
	return err
}

// hasMajorityAtNewLocation reports whether most members have a location at which they have never shared the tier.
func (t *Tier) hasMajorityAtNewLocation() bool {
	return transport.SelectNodes(t.Pool.GetMembers(), func(member transport.Member) bool {
		state := member.GetReachableState().GetColdTier()
		return state != nil && !state.ExpectsMarker
	}).HasMajorityOf(t.index.GetState().GetMemberSet())
}

// isNeverShared reports whether the tier has no packs, and a majority neither reaches it nor has shared it before.
// No move can have completed then, and a purge must not wait for a majority.
func (t *Tier) isNeverShared() bool {
	expectsMarker := func(member transport.Member) bool { return member.GetLastState().GetColdTier().GetExpectsMarker() }
	return t.index.GetState().ColdTier.PackCount == 0 && t.Pool.GetColdTierNodes().Reachable == 0 &&
		!t.expectsMarker.Load() && !slices.ContainsFunc(t.Pool.GetMembers(), expectsMarker)
}

// isConfiguredOnMinority reports whether most members run without a cold tier.
func (t *Tier) isConfiguredOnMinority() bool {
	return transport.SelectNodes(t.Pool.GetMembers(), func(member transport.Member) bool {
		state := member.GetReachableState()
		return state != nil && state.ColdTier == nil
	}).HasMajorityOf(t.index.GetState().GetMemberSet())
}

// formatLocationRecord gives all spellings of one path the same record.
func (t *Tier) formatLocationRecord() string {
	if absolute, err := filepath.Abs(t.Location); err == nil && t.Location != "" && !strings.HasPrefix(t.Location, "s3://") {
		return absolute + "\n"
	}
	return strings.TrimRight(t.Location, "/") + "\n"
}

// loadLocationRecord leaves an empty record unless the node expects the marker at its location.
// So only a new node and the data of 97a6821 have no record.
func (t *Tier) loadLocationRecord() error {
	record, err := os.ReadFile(t.LocationRecordPath)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		var initial string
		// 97a6821 can have shared its tier in this directory, which may now be a bare mount point.
		if t.index.GetState().ColdTier.ID != 0 && t.Location != "" && !t.objects.IsRemote() {
			initial = t.formatLocationRecord()
			t.expectsMarker.Store(true)
		}
		if err := t.writeLocationRecord(initial); err != nil { // A node with a full disk must start.
			t.Logger.Warn("could not record the location of the cold tier", "error", err)
		}
	case err == nil && string(record) != t.formatLocationRecord():
		if len(record) > 0 {
			return os.Truncate(t.LocationRecordPath, 0)
		}
	default:
		t.expectsMarker.Store(true) // A record that cannot be read may name this location.
	}
	return nil
}

func (t *Tier) saveLocationRecord() error {
	t.expectsMarker.Store(true)
	if record, _ := os.ReadFile(t.LocationRecordPath); string(record) == t.formatLocationRecord() {
		return nil
	}
	return t.writeLocationRecord(t.formatLocationRecord())
}

func (t *Tier) writeLocationRecord(record string) error {
	file, err := os.OpenFile(t.LocationRecordPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(record)
	return errors.Join(err, file.Close(), database.SyncParent(vfs.Default, t.LocationRecordPath))
}
