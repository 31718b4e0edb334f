package report

import (
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"hash/fnv"
	"io"
	"time"

	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/histogram"
	"github.com/dimora/playhead/internal/profile"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// measurementsFormat is the version of the file that Measurements.Write produces.
	measurementsFormat   = 4
	maxViolationMessages = 20
)

// EncodeTime is slot time, indexed by the tier at which the work was claimed.
type EncodeTime [demand.TierCount]time.Duration

// Sum returns the slot time of all tiers.
func (t EncodeTime) Sum() time.Duration {
	return t[demand.Must] + t[demand.Soon] + t[demand.Background]
}

// Cluster describes the system under test.
type Cluster struct {
	WorkerSlots int
	Encoder     profile.Settings
	// EncodeTime is the slot time spent during the run, cancelled and duplicate work included.
	EncodeTime   EncodeTime
	ReadyAtStart trace.SegmentSet
	// ReadyAtEnd is empty if it is unknown.
	ReadyAtEnd trace.SegmentSet
	// SourceReadBytes is what the source's servers sent during the run, or 0 if that is unknown.
	SourceReadBytes int64
}

// Version identifies the bytes of a segment.
type Version struct {
	DigestPrefix uint32
	// PrefixChecksum covers the bytes that a range request receives.
	PrefixChecksum uint32
}

// Measurements is the raw result of a replay. Those of all subsets merge without loss.
type Measurements struct {
	Format           int
	TraceFingerprint uint64
	Subset           trace.Subset
	Cluster          Cluster

	Scored Counters
	// Intervals covers the whole trace, the unscored part included.
	Intervals []Counters
	// Groups holds the Intervals of each trace.Title.Group.
	Groups map[string][]Counters
	// FirstPlayedAt holds the trace time at which each segment began to play.
	FirstPlayedAt map[trace.SegmentID]time.Duration
	// SlowestWaits holds the longest waits that are scored or late, longest first.
	SlowestWaits []viewer.Wait
	// LateStarts holds the trace time at which each late wait began.
	LateStarts []time.Duration

	// ReportedReady holds the segments that answers to demand called ready, and Audited those that an audit has received.
	ReportedReady, Audited trace.SegmentSet
	// FetchedOriginals holds the 2 s steps that the received segments of originals cover.
	FetchedOriginals trace.SegmentSet

	// Versions holds the first version that was received of each segment.
	Versions       map[trace.SegmentID]Version
	ViolationCount int64
	// Violations describes the first violations.
	Violations []string
	// ErrorCounts counts failed requests by cause.
	ErrorCounts map[string]int64
	// BusyWindowCount counts the demand windows that were answered as busy.
	BusyWindowCount int64
	// DownloadedCount counts the segments that the download tool received.
	DownloadedCount int
	// GeneratorLag is the time from when a request was due until it was sent.
	GeneratorLag histogram.Histogram
	// Failover names the rule by which the viewers left a gateway. It is empty for a simulation.
	Failover string
}

func computeFingerprint(replayed *trace.Trace) uint64 {
	fingerprint := fnv.New64a()
	fmt.Fprintln(fingerprint, len(replayed.Events), len(replayed.ViewerIDs), replayed.Duration)
	for _, title := range replayed.Titles {
		fmt.Fprintln(fingerprint, title.ID)
	}
	return fingerprint.Sum64()
}

// CheckTrace returns an error unless the measurements come from a replay of replayed.
func (m *Measurements) CheckTrace(replayed *trace.Trace) error {
	if m.TraceFingerprint != computeFingerprint(replayed) {
		return fmt.Errorf("subset %s replayed a different trace", m.Subset)
	}
	return nil
}

func newMeasurements(replayed *trace.Trace, subset trace.Subset) *Measurements {
	groups := map[string][]Counters{}
	for _, title := range replayed.Titles {
		if title.Group != "" && groups[title.Group] == nil {
			groups[title.Group] = make([]Counters, replayed.Duration/IntervalLength+1)
		}
	}
	return &Measurements{
		Groups: groups, Format: measurementsFormat, TraceFingerprint: computeFingerprint(replayed), Subset: subset,
		Cluster:       Cluster{ReadyAtStart: trace.SegmentSet{}, ReadyAtEnd: trace.SegmentSet{}},
		Intervals:     make([]Counters, replayed.Duration/IntervalLength+1),
		FirstPlayedAt: map[trace.SegmentID]time.Duration{}, ReportedReady: trace.SegmentSet{}, Audited: trace.SegmentSet{},
		Versions: map[trace.SegmentID]Version{}, ErrorCounts: map[string]int64{}, FetchedOriginals: trace.SegmentSet{},
	}
}

// AddViolation counts a wrong response.
func (m *Measurements) AddViolation(message string) {
	m.ViolationCount++
	if len(m.Violations) < maxViolationMessages {
		m.Violations = append(m.Violations, message)
	}
}

// AddVersion counts a violation if another version of segment id was received before.
func (m *Measurements) AddVersion(replayed *trace.Trace, id trace.SegmentID, version Version) {
	if first, isKnown := m.Versions[id]; !isKnown {
		m.Versions[id] = version
	} else if first != version {
		m.AddViolation(fmt.Sprintf("second version: segment %s/%s/%d has the digest prefixes and checksums %08x and %08x",
			replayed.Titles[id.TitleIndex].ID, id.Track, id.Index, first, version))
	}
}

// AddOriginal records a received segment of an original, whose times it rounds to the nearest step.
func (m *Measurements) AddOriginal(titleIndex int32, start, end time.Duration) {
	m.FetchedOriginals.AddRange(trace.Stream{TitleIndex: titleIndex, Track: trace.DefaultTrack},
		segment.Range{Start: segment.ToIndex(start.Round(segment.Duration)), End: segment.ToIndex(end.Round(segment.Duration))})
}

// ListReadySegments returns every segment that was received, or that a gateway called ready.
func (m *Measurements) ListReadySegments() trace.SegmentSet {
	ready := trace.SegmentSet{}
	ready.AddAll(m.ReportedReady)
	ready.AddAll(m.Cluster.ReadyAtEnd)
	for id := range m.Versions {
		ready.Add(id)
	}
	return ready
}

// Merge combines the measurements of every subset of one run of replayed.
func Merge(replayed *trace.Trace, parts []*Measurements) (*Measurements, error) {
	merged := newMeasurements(replayed, trace.Subset{})
	isMerged := map[int]bool{}
	for _, part := range parts {
		switch err := part.CheckTrace(replayed); {
		case err != nil:
			return nil, err
		case max(part.Subset.Count, 1) != len(parts):
			return nil, fmt.Errorf("got %d files with subset %s, expected one file for each subset", len(parts), part.Subset)
		case part.Failover != parts[0].Failover:
			return nil, fmt.Errorf("subset %s has --failover %q, and subset %s has %q",
				part.Subset, part.Failover, parts[0].Subset, parts[0].Failover)
		case isMerged[part.Subset.Index]:
			return nil, fmt.Errorf("subset %s appears twice", part.Subset)
		}
		isMerged[part.Subset.Index] = true
		merged.addSubset(replayed, part)
	}
	return merged, nil
}

func (m *Measurements) addSubset(replayed *trace.Trace, part *Measurements) {
	if part.Cluster.WorkerSlots > m.Cluster.WorkerSlots {
		m.Cluster.WorkerSlots, m.Cluster.Encoder = part.Cluster.WorkerSlots, part.Cluster.Encoder
	}
	// A subset observes the encode time of the whole cluster.
	if part.Cluster.EncodeTime.Sum() > m.Cluster.EncodeTime.Sum() {
		m.Cluster.EncodeTime = part.Cluster.EncodeTime
	}
	m.Cluster.SourceReadBytes = max(m.Cluster.SourceReadBytes, part.Cluster.SourceReadBytes)
	m.Cluster.ReadyAtStart.AddAll(part.Cluster.ReadyAtStart)
	m.Cluster.ReadyAtEnd.AddAll(part.Cluster.ReadyAtEnd)
	m.Scored.Merge(part.Scored)
	m.LateStarts = append(m.LateStarts, part.LateStarts...)
	for _, wait := range part.SlowestWaits {
		m.addSlowWait(wait)
	}
	for index, interval := range part.Intervals {
		m.Intervals[index].Merge(interval)
		for group, intervals := range part.Groups {
			m.Groups[group][index].Merge(intervals[index])
		}
	}
	for id, start := range part.FirstPlayedAt {
		m.addPlay(id, start)
	}
	m.ReportedReady.AddAll(part.ReportedReady)
	m.Audited.AddAll(part.Audited)
	m.FetchedOriginals.AddAll(part.FetchedOriginals)
	m.ViolationCount += part.ViolationCount - int64(len(part.Violations))
	for _, message := range part.Violations {
		m.AddViolation(message)
	}
	for id, digestPrefix := range part.Versions {
		m.AddVersion(replayed, id, digestPrefix)
	}
	for cause, count := range part.ErrorCounts {
		m.ErrorCounts[cause] += count
	}
	m.DownloadedCount += part.DownloadedCount
	m.BusyWindowCount += part.BusyWindowCount
	m.GeneratorLag.Merge(part.GeneratorLag)
	m.Failover = part.Failover
}

// Write writes the measurements in compressed binary form.
func (m *Measurements) Write(output io.Writer) error {
	compressor := gzip.NewWriter(output)
	if err := gob.NewEncoder(compressor).Encode(m); err != nil {
		return fmt.Errorf("encode measurements: %w", err)
	}
	return compressor.Close()
}

// ReadMeasurements reverses Measurements.Write.
func ReadMeasurements(input io.Reader) (*Measurements, error) {
	var measurements Measurements
	decompressor, err := gzip.NewReader(input)
	if err == nil {
		err = gob.NewDecoder(decompressor).Decode(&measurements)
	}
	if err != nil {
		return nil, fmt.Errorf("not a file written by load --measurements: %w", err)
	}
	if measurements.Format != measurementsFormat {
		return nil, fmt.Errorf("measurements have format %d, expected %d", measurements.Format, measurementsFormat)
	}
	return &measurements, nil
}
