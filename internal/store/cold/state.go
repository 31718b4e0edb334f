package cold

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/transport"
)

// GetState returns nil if neither this node nor the store uses a cold tier. It does not block.
func (t *Tier) GetState() *storepb.ColdTierState {
	replicated := t.index.GetState().ColdTier
	if t.Location == "" && replicated.IsEmpty() {
		return nil
	}
	// A move or a deletion needs the confirmation of a majority.
	reachesMajority := t.Pool.GetView().Reachable.HasMajorityOf(t.index.GetState().GetMemberSet())
	return &storepb.ColdTierState{
		IsReachable: t.isReachable(), ExpectsMarker: t.expectsMarker.Load(),
		IsWritable: t.isReachable() && reachesMajority &&
			cmp.Or(t.locationFailure.Load(), t.uploadFailure.Load(), t.deletionFailure.Load()) == nil,
		PackCount: replicated.PackCount, EntryCount: replicated.EntryCount, PackBytes: replicated.PackBytes,
	}
}

// IsInUse reports whether the store has packs, or any of its nodes has a cold tier. It does not block.
func (t *Tier) IsInUse() bool {
	hasColdTier := func(member transport.Member) bool { return member.GetState().GetColdTier() != nil }
	return t.GetState() != nil || slices.ContainsFunc(t.Pool.GetMembers(), hasColdTier)
}

// ListAdvice returns the faults of the tier that need an operator.
func (t *Tier) ListAdvice() (advice []string) {
	if !t.IsInUse() {
		return nil
	}
	for _, failure := range []*error{
		new(context.Cause(t.reachability.Load())), t.locationFailure.Load(), t.uploadFailure.Load(), t.deletionFailure.Load(),
		new(t.failedReads.getError()),
	} {
		if failure != nil && *failure != nil && !errors.Is(*failure, errUncheckedLocation) {
			advice = append(advice, fmt.Sprintf("store node %d cannot use the cold tier: %v", t.ID, *failure))
		}
	}
	if damage := t.describeDamage(); damage != "" && t.checkSharedLocation() == nil {
		advice = append(advice, damage)
	}
	return advice
}

func recordResult(failure *atomic.Pointer[error], err error) {
	if err == nil {
		failure.Store(nil)
	} else {
		failure.Store(&err)
	}
}

type metrics struct {
	movedBytes, moveFailures, merges, readBytes, readFailures prometheus.Counter
	readSeconds                                               prometheus.Histogram
}

func (t *Tier) registerMetrics() {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("playhead_store_cold_", t.Metrics))
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	t.metrics = metrics{
		movedBytes:   newCounter("moved_bytes_total", "Bytes of the packs that this node has committed."),
		moveFailures: newCounter("move_failures_total", "Uploads of packs that failed."),
		merges:       newCounter("merges_total", "Merges of a title's packs that this node has begun."),
		readBytes:    newCounter("read_bytes_total", "Segment bytes read from the cold tier."),
		readFailures: newCounter("read_failures_total", "Reads from the cold tier that failed."),
		readSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "read_seconds", Help: "Duration of the reads from the cold tier.", Buckets: prometheus.ExponentialBuckets(0.005, 2, 11),
		}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "bytes", Help: "Size of all packs of the store."},
		func() float64 { return float64(t.GetState().GetPackBytes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "unpacked_segments", Help: "Entries of segments that are not in a pack."},
		func() float64 {
			segmentCount, _ := t.index.GetUsage().CountEntries()
			return float64(segmentCount)
		})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "writable", Help: "1 if this node can move segments."}, func() float64 {
		if t.GetState().GetIsWritable() {
			return 1
		}
		return 0
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "faults", Help: "Faults of the cold tier that this node reports in the status."},
		func() float64 { return float64(len(t.ListAdvice())) })
}
