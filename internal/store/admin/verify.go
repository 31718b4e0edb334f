package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/credential/keyring"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/erasure"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

const (
	shardReadTimeout = 8 * time.Second
	// maxReadAttempts is the number of timeouts of reachable nodes after which an object is unchecked.
	maxReadAttempts    = 3
	verifyConcurrency  = 16
	maxListedFindings  = 100
	maxCachedPackPolls = 1024
	// A node counts as down once it has returned no shard for minDownTime. Until then, reads are repeated.
	minDownTime, readRetryDelay = 3 * time.Second, 100 * time.Millisecond
)

// Audit is the result of Verify.
type Audit struct {
	NodeCount      int   `json:"node_count"`
	FaultTolerance int   `json:"fault_tolerance"`
	CheckedCount   int64 `json:"checked_count"`
	CheckedBytes   int64 `json:"checked_bytes"`
	// ColdCount objects are intact in the cold tier.
	ColdCount int64 `json:"cold_count,omitempty"`
	// AtRiskCount objects are readable, but the loss of some minority would destroy them.
	AtRiskCount int64 `json:"at_risk_count"`
	// UnreadableCount objects are unreadable even if all unreachable nodes return.
	UnreadableCount int64 `json:"unreadable_count"`
	// UncheckedCount objects may be intact, but a busy or unreachable node, or the cold tier, did not return them.
	UncheckedCount int64 `json:"unchecked_count"`
	// Findings describes up to maxListedFindings of the objects that are at risk, unreadable or unchecked.
	Findings []Finding `json:"findings"`
	// DestroyedTitles holds each title version with an unreadable object, and UncheckedTitles each with an unchecked one.
	DestroyedTitles, UncheckedTitles TitleSet `json:"-"`
	// UnreadTitles holds those of UncheckedTitles that may have an unreadable object.
	UnreadTitles TitleSet `json:"-"`
	// UnknownKeyTitles holds each title version with an object that was not read, and may be sealed.
	UnknownKeyTitles TitleSet `json:"-"`
	// SealedCounts holds the number of readable objects by segment key ID and title version.
	SealedCounts map[string]map[segment.TitleVersion]int64 `json:"-"`
}

// CountSealedSegments returns the number of readable objects of the version of usage under the key keyID.
func (a Audit) CountSealedSegments(keyID string, usage *storepb.TitleUsage) int64 {
	title, _ := segment.DecodeTitleVersion(usage.Title) // No audit has the zero version.
	return a.SealedCounts[keyID][title]
}

// TitleSet is a set of title versions.
type TitleSet map[segment.TitleVersion]bool

// Contains reports whether the version of usage is in the set.
func (s TitleSet) Contains(usage *storepb.TitleUsage) bool {
	title, err := segment.DecodeTitleVersion(usage.Title)
	return err == nil && s[title]
}

// Finding describes one object that fails the audit.
type Finding struct {
	Key        string `json:"key"`
	IsReadable bool   `json:"readable"`
	// IsUnchecked means that the object counts in Audit.UncheckedCount.
	IsUnchecked bool `json:"unchecked,omitempty"`
	// IntactNodes lists the nodes that returned a correct shard, or found the pack. There must be RequiredCount of them.
	IntactNodes   []int `json:"intact_nodes"`
	RequiredCount int   `json:"required_count"`
	// IsCold means that the object is in the cold tier, and has no shards.
	IsCold bool `json:"cold,omitempty"`
	size   int
	keyID  string
}

func (f Finding) isDurable() bool { return f.IsReadable && len(f.IntactNodes) >= f.RequiredCount }

// Verify checks that each selected object survives the loss of any minority. It
// trusts no node's own account: it fetches every shard, and compares it with the
// encoding of bytes that match the digest. It checks a random sampleRatio of the objects.
func (c *Client) Verify(ctx context.Context, selector *storepb.TitleSelector, sampleRatio float64) (Audit, error) {
	members, err := c.pool.WaitForMembers(ctx)
	if err != nil {
		return Audit{}, err
	}
	v := &verifier{client: c, audit: Audit{
		NodeCount: len(members), FaultTolerance: transport.GetFaultTolerance(members), Findings: []Finding{},
		DestroyedTitles: TitleSet{}, UncheckedTitles: TitleSet{}, UnreadTitles: TitleSet{}, UnknownKeyTitles: TitleSet{},
		SealedCounts: map[string]map[segment.TitleVersion]int64{},
	}}
	v.packPolls = otter.Must(&otter.Options[model.PackName, transport.ColdObjectPoll]{MaximumSize: maxCachedPackPolls})
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(verifyConcurrency)
	err = c.VisitEntries(ctx, selector, func(entry model.Entry) {
		if rand.Float64() < sampleRatio {
			checks.Go(func() error { return v.checkEntry(ctx, entry) })
		}
	})
	err = cmp.Or(checks.Wait(), err)
	return v.audit, err
}

type verifier struct {
	client    *Client
	packPolls *otter.Cache[model.PackName, transport.ColdObjectPoll]
	mutex     sync.Mutex
	audit     Audit
	// downSince holds, by node ID, the start of the node's current run of unanswered reads.
	downSince [model.MaxNodeCount + 1]time.Time
}

func (v *verifier) checkEntry(ctx context.Context, entry model.Entry) error {
	finding := v.inspectObject(ctx, entry)
	if !finding.isDurable() {
		// A recode, a move or a purge may have freed the shards since the entry was listed.
		current, err := v.findCurrentEntry(ctx, entry.Key)
		switch {
		case errors.Is(err, model.ErrRetired):
			return nil
		case err != nil:
			return err
		case current.Revision > entry.Revision:
			return v.checkEntry(ctx, current)
		}
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.audit.addFinding(entry, finding)
	return nil
}

// findCurrentEntry accepts the newest remaining index only after the loss of a majority, when no placement can change.
func (v *verifier) findCurrentEntry(ctx context.Context, key segment.Key) (model.Entry, error) {
	if v.client.GetBlocker() == storepb.Blocker_MAJORITY_LOST {
		return v.client.RefreshEntry(ctx, key)
	}
	return v.client.ConfirmEntry(ctx, key)
}

func (a *Audit) addFinding(entry model.Entry, finding Finding) {
	title := entry.Key.Title
	a.CheckedCount++
	a.CheckedBytes += int64(finding.size)
	if finding.keyID != "" {
		if a.SealedCounts[finding.keyID] == nil {
			a.SealedCounts[finding.keyID] = map[segment.TitleVersion]int64{}
		}
		a.SealedCounts[finding.keyID][title]++
	} else if !finding.IsReadable && (entry.IsSealed || finding.IsCold) {
		a.UnknownKeyTitles[title] = true
	}
	switch {
	case finding.isDurable():
		if finding.IsCold {
			a.ColdCount++
		}
		return
	case finding.IsUnchecked:
		a.UncheckedCount++
		if a.UncheckedTitles[title] = true; !finding.IsReadable {
			a.UnreadTitles[title] = true
		}
	case finding.IsReadable:
		a.AtRiskCount++
	default:
		a.UnreadableCount++
		a.DestroyedTitles[title] = true
	}
	if len(a.Findings) < maxListedFindings {
		a.Findings = append(a.Findings, finding)
	}
}

// inspectObject repeats an inspection that a timeout has left unchecked.
func (v *verifier) inspectObject(ctx context.Context, entry model.Entry) (finding Finding) {
	inspect := v.inspectShards
	if entry.Pack != nil {
		inspect = v.inspectPackedObject
	} else if entry.Value != nil {
		inspect = v.inspectValue
	}
	for range maxReadAttempts {
		attemptContext, cancel := context.WithTimeout(ctx, shardReadTimeout)
		finding = inspect(attemptContext, entry)
		hasTimedOut := attemptContext.Err() != nil
		if cancel(); !finding.IsUnchecked || !hasTimedOut {
			break
		}
	}
	return finding
}

// inspectPackedObject also has a majority find the pack, which otherwise may be at the location of a minority.
func (v *verifier) inspectPackedObject(ctx context.Context, packed model.Entry) Finding {
	pool := v.client.pool
	entry, data, err := pool.ReadPackedObject(ctx, packed, storepb.Priority_REPAIR)
	finding := Finding{
		Key: packed.Key.String(), IsReadable: err == nil, IntactNodes: []int{}, RequiredCount: v.audit.FaultTolerance + 1,
		IsCold: true, size: entry.Size,
	}
	if err != nil {
		finding.IsUnchecked = !errors.Is(err, model.ErrDestroyed)
		return finding
	}
	if entry.IsSealed {
		finding.keyID = keyring.ReadKeyID(data)
	}
	poll := v.pollPack(ctx, packed.Pack.PackName)
	if poll.IsConfirmed {
		poll = v.pollPack(ctx, entry.Pack.PackName) // It differs if the first is a list.
	}
	for _, id := range poll.Confirming.ListIDs() {
		finding.IntactNodes = append(finding.IntactNodes, int(id))
	}
	finding.IsUnchecked = !finding.isDurable() && poll.Denying == 0
	return finding
}

func (v *verifier) pollPack(ctx context.Context, name model.PackName) transport.ColdObjectPoll {
	poll, isCached := v.packPolls.GetIfPresent(name)
	if !isCached {
		if poll = v.client.pool.PollColdObject(ctx, name.FormatPath(), storepb.Code_OK); poll.IsConfirmed {
			v.packPolls.Set(name, poll)
		}
	}
	return poll
}

// inspectValue requires the value of entry in the indexes of f+1 nodes.
func (v *verifier) inspectValue(ctx context.Context, entry model.Entry) Finding {
	finding := Finding{
		Key: entry.Key.String(), IsReadable: segment.ComputeDigest(entry.Value) == entry.Digest, IntactNodes: []int{},
		RequiredCount: v.audit.FaultTolerance + 1, size: entry.Size,
	}
	if entry.IsSealed && finding.IsReadable {
		finding.keyID = keyring.ReadKeyID(entry.Value)
	}
	holders, busy := v.client.pool.FindValueHolders(ctx, entry)
	for _, id := range holders.ListIDs() {
		finding.IntactNodes = append(finding.IntactNodes, int(id))
	}
	finding.IsUnchecked = finding.IsReadable && !finding.isDurable() && (holders|busy).Len() >= finding.RequiredCount
	return finding
}

// recordAnswers reports whether read lacks the answer of a holder that does not count as down yet.
func (v *verifier) recordAnswers(entry model.Entry, read transport.ShardAudit) (needsRetry bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, holder := range entry.Placement.Holders {
		since := &v.downSince[holder.Node]
		if !read.Unanswered.Contains(holder.Node) {
			*since = time.Time{}
			continue
		}
		*since = cmp.Or(*since, time.Now())
		needsRetry = needsRetry || time.Since(*since) < minDownTime
	}
	return needsRetry
}

func (v *verifier) inspectShards(ctx context.Context, entry model.Entry) Finding {
	dataShardCount := int(entry.Placement.DataShardCount)
	finding := Finding{
		Key: entry.Key.String(), IntactNodes: []int{}, RequiredCount: dataShardCount + v.audit.FaultTolerance, size: entry.Size,
	}
	read := v.client.pool.ReadAllShards(ctx, entry)
	for v.recordAnswers(entry, read) && wait.Sleep(ctx, readRetryDelay) == nil {
		read = v.client.pool.ReadAllShards(ctx, entry)
	}
	data, err := erasure.Decode(slices.Clone(read.Shards), dataShardCount, entry.Size)
	if err == nil && segment.ComputeDigest(data) != entry.Digest {
		data, err = v.client.pool.ReadObject(ctx, entry)
	}
	if finding.IsReadable = err == nil; !finding.IsReadable {
		finding.IsUnchecked = !read.IsDestroyed
		return finding
	}
	if entry.IsSealed {
		finding.keyID = keyring.ReadKeyID(data)
	}
	expectedShards := erasure.Encode(data, dataShardCount, len(read.Shards))
	for _, holder := range entry.Placement.Holders {
		if bytes.Equal(read.Shards[holder.Shard], expectedShards[holder.Shard]) {
			finding.IntactNodes = append(finding.IntactNodes, int(holder.Node))
		}
	}
	finding.IsUnchecked = !finding.isDurable() && len(finding.IntactNodes)+read.BusyCount >= finding.RequiredCount
	return finding
}
