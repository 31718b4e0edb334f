package sizing

import (
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/segment"
)

// The behaviour of viewers is that of the workload scatter. journal/sizing.md has the runs behind the overheads.
const (
	// seekInterval and titleInterval are the mean times until a viewer's next seek and next title.
	seekInterval  = time.Minute
	titleInterval = 2 * time.Minute
	// playedEncodeRatio is the share of the encoded segments that is played. The rest is look-ahead that a seek discards.
	playedEncodeRatio = 0.74
	// encodeOverheadFactor covers the pre-roll of parts, publishes, and playback above rate 1.
	encodeOverheadFactor = 1.3
	// repeatedReadFactor covers the workers that read the same source bytes, for the parts, tracks and claims of one play.
	repeatedReadFactor = 2
	// deliveryCores is the CPU that a worker needs for the requests and commits of one viewer of an original.
	deliveryCores = 0.0015
	maxLoad       = 0.9
	// maxCopiedObjectBytes is the default size up to which the store keeps whole copies.
	maxCopiedObjectBytes = 64 << 10
	// indexEntryBytes approximates the disk space of one key on each store node.
	indexEntryBytes = 100
	secondsPerDay   = 24 * 60 * 60
)

// Scenario describes an audience and the store that serves it.
type Scenario struct {
	ViewerCount int `json:"viewer_count"`
	// OriginalShare is the share of the viewers who watch an original.
	OriginalShare float64 `json:"original_share"`
	// HitRatio is the share of the played segments that are ready in the store.
	HitRatio       float64 `json:"hit_ratio"`
	StoreNodeCount int     `json:"store_node_count"`
}

// Prediction holds the resources that a Scenario needs in one storage mode.
type Prediction struct {
	// WorkerCores keeps the sum of EncodeCores and OriginalCores at 90% load.
	WorkerCores             int     `json:"worker_cores"`
	EncodeCores             float64 `json:"encode_cores"`
	OriginalCores           float64 `json:"original_cores"`
	SourceBytesPerSecond    float64 `json:"source_bytes_per_s"`
	SourceRequestsPerSecond float64 `json:"source_requests_per_s"`
	// DiskBytesPerDay is the sum over all store nodes.
	DiskBytesPerDay float64 `json:"disk_bytes_per_day"`
}

// PredictResources returns the needs of scenario. Every sampled title is equally popular.
func (s *Sample) PredictResources(scenario Scenario, storesOnlyDigests bool) (result Prediction) {
	// addUsage adds the work for mediaRate seconds of media in each second, and returns its cores.
	addUsage := func(used usage, mediaRate float64) float64 {
		frequency := mediaRate / used.mediaSeconds
		result.SourceBytesPerSecond += frequency * used.sourceBytes
		result.SourceRequestsPerSecond += frequency * used.sourceRequestCount
		for _, size := range used.objectSizes {
			result.DiskBytesPerDay += frequency * secondsPerDay * computeDiskBytes(size, scenario.StoreNodeCount)
		}
		return frequency * used.cpuSeconds
	}
	missRatio := 1 - scenario.HitRatio
	for _, cost := range s.encodeCosts {
		coldViewers := float64(scenario.ViewerCount) * (1 - scenario.OriginalShare) * missRatio / float64(len(s.encodeCosts))
		cost.segments.cpuSeconds *= encodeOverheadFactor
		cost.segments.sourceBytes *= repeatedReadFactor
		cost.segments.sourceRequestCount *= repeatedReadFactor
		result.EncodeCores += addUsage(cost.probe, coldViewers) + addUsage(cost.segments, coldViewers/playedEncodeRatio)
	}
	for _, cost := range s.originalCosts {
		viewers := float64(scenario.ViewerCount) * scenario.OriginalShare / float64(len(s.originalCosts))
		remuxViewers := viewers * missRatio
		if storesOnlyDigests { // A ready segment is then remuxed again.
			recordSizes := slices.Repeat([]int{len(segment.EncodeDigestRecord(segment.Digest{}))}, len(cost.segments.objectSizes))
			addUsage(usage{mediaSeconds: cost.segments.mediaSeconds, objectSizes: recordSizes}, viewers*missRatio)
			remuxViewers, cost.segments.objectSizes = viewers, nil
		}
		result.OriginalCores += addUsage(cost.probe, viewers*missRatio) + addUsage(cost.segments, remuxViewers) +
			remuxViewers*deliveryCores
		if cost.encodedAudio.mediaSeconds > 0 {
			result.EncodeCores += addUsage(cost.encodedAudio, viewers*missRatio/playedEncodeRatio)
		}
	}
	result.WorkerCores = max(int(math.Ceil((result.EncodeCores+result.OriginalCores)/maxLoad)), 1)
	return result
}

// computeDiskBytes returns the space of one object on all nodes, while all are up.
func computeDiskBytes(size, nodeCount int) float64 {
	faultTolerance := (nodeCount - 1) / 2
	redundancy := float64(nodeCount) / float64(nodeCount-faultTolerance)
	if size <= maxCopiedObjectBytes {
		redundancy = float64(faultTolerance + 1)
	}
	return float64(size)*redundancy + float64(indexEntryBytes*nodeCount)
}
