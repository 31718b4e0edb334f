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

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/credential/keyring"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/erasure"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
)

const (
	shardReadTimeout  = 8 * time.Second
	verifyConcurrency = 16
	maxListedFindings = 100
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
	AtRiskCount     int64 `json:"at_risk_count"`
	UnreadableCount int64 `json:"unreadable_count"`
	// Findings describes up to maxListedFindings of the objects that are at risk or unreadable.
	Findings []Finding `json:"findings"`
	// DestroyedTitles holds each title version with an object that is unreadable even if all unreachable nodes return.
	DestroyedTitles map[segment.TitleVersion]bool `json:"-"`
	// SealedCounts holds the number of readable objects by segment key ID and title version.
	SealedCounts map[string]map[segment.TitleVersion]int64 `json:"-"`
}

// Finding describes one object that fails the audit.
type Finding struct {
	Key        string `json:"key"`
	IsReadable bool   `json:"readable"`
	// IntactNodes lists the nodes that returned a correct shard. There must be RequiredCount of them.
	IntactNodes   []int `json:"intact_nodes"`
	RequiredCount int   `json:"required_count"`
	// IsCold means that the object is in the cold tier, and has no shards.
	IsCold      bool `json:"cold,omitempty"`
	isDestroyed bool
	keyID       string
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
		DestroyedTitles: map[segment.TitleVersion]bool{}, SealedCounts: map[string]map[segment.TitleVersion]int64{},
	}}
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
	client *Client
	mutex  sync.Mutex
	audit  Audit
}

func (v *verifier) checkEntry(ctx context.Context, entry model.Entry) error {
	var finding Finding
	if entry.Pack == nil {
		finding = v.inspectShards(ctx, entry)
	} else {
		finding, entry.Size = v.inspectPackedObject(ctx, entry)
	}
	if !finding.isDurable() {
		// A recode, a move or a purge may have freed the shards since the entry was listed.
		current, err := v.client.RefreshEntry(ctx, entry.Key)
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
	v.audit.CheckedCount++
	v.audit.CheckedBytes += int64(entry.Size)
	if finding.keyID != "" {
		if v.audit.SealedCounts[finding.keyID] == nil {
			v.audit.SealedCounts[finding.keyID] = map[segment.TitleVersion]int64{}
		}
		v.audit.SealedCounts[finding.keyID][entry.Key.Title]++
	}
	switch {
	case finding.isDurable():
		if finding.IsCold {
			v.audit.ColdCount++
		}
		return nil
	case finding.IsReadable:
		v.audit.AtRiskCount++
	default:
		v.audit.UnreadableCount++
		if finding.isDestroyed {
			v.audit.DestroyedTitles[entry.Key.Title] = true
		}
	}
	if len(v.audit.Findings) < maxListedFindings {
		v.audit.Findings = append(v.audit.Findings, finding)
	}
	return nil
}

func (v *verifier) inspectPackedObject(ctx context.Context, packed model.Entry) (finding Finding, size int) {
	ctx, cancel := context.WithTimeout(ctx, shardReadTimeout)
	defer cancel()
	entry, data, err := v.client.pool.ReadPackedObject(ctx, packed, storepb.Priority_REPAIR)
	finding = Finding{
		Key: packed.Key.String(), IsReadable: err == nil, IntactNodes: []int{}, IsCold: true,
		isDestroyed: errors.Is(err, model.ErrDestroyed),
	}
	if entry.IsSealed {
		finding.keyID = keyring.ReadKeyID(data)
	}
	return finding, entry.Size
}

func (v *verifier) inspectShards(ctx context.Context, entry model.Entry) Finding {
	ctx, cancel := context.WithTimeout(ctx, shardReadTimeout)
	defer cancel()
	dataShardCount := int(entry.Placement.DataShardCount)
	finding := Finding{Key: entry.Key.String(), IntactNodes: []int{}, RequiredCount: dataShardCount + v.audit.FaultTolerance}
	shards, isDestroyed := v.client.pool.ReadAllShards(ctx, entry)
	finding.isDestroyed = isDestroyed
	data, err := erasure.Decode(slices.Clone(shards), dataShardCount, entry.Size)
	if err == nil && segment.ComputeDigest(data) != entry.Digest {
		data, err = v.client.pool.ReadObject(ctx, entry)
	}
	if finding.IsReadable = err == nil; !finding.IsReadable {
		return finding
	}
	if entry.IsSealed {
		finding.keyID = keyring.ReadKeyID(data)
	}
	expectedShards := erasure.Encode(data, dataShardCount, len(shards))
	for _, holder := range entry.Placement.Holders {
		if bytes.Equal(shards[holder.Shard], expectedShards[holder.Shard]) {
			finding.IntactNodes = append(finding.IntactNodes, int(holder.Node))
		}
	}
	return finding
}
