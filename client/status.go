package client

// Status is the state of a cluster. A part that the gateway could not reach is
// zero, and Errors says why.
type Status struct {
	// Health is HealthHealthy, or the worst Fault.Health in Faults.
	Health string `json:"health"`
	// Faults lists everything that is wrong, worst first.
	Faults []Fault `json:"faults"`
	// HasSchedulerData is false if no scheduler answered. The figures from WorkerSlots to HotTitles are then unknown.
	HasSchedulerData bool   `json:"has_scheduler_data"`
	Nodes            []Node `json:"nodes"`
	// WorkerSlots is the number of concurrent encodes that the connected workers offer.
	WorkerSlots int             `json:"worker_slots"`
	BusySlots   int             `json:"busy_slots"`
	Encoder     EncoderSettings `json:"encoder"`
	// EncodeTime is cumulative since the schedulers started.
	EncodeTime EncodeTime `json:"encode_time_s"`
	// MustLoad is recent must work, with that of waiting sessions, over worker capacity, as the schedulers estimate it.
	MustLoad float64 `json:"must_load"`
	// MustWait is the recent time from must demand for a missing segment, encoded or copied, until it was ready.
	// A wait that is unfinished or was abandoned counts once it has passed 3 s.
	MustWait Distribution `json:"must_wait_s"`
	// OverdueCount is the number of must segments that are still missing after 3 s.
	OverdueCount int64 `json:"overdue_count"`
	// WaitingSessionCount is the number of sessions, on all gateways, that wait for admission or for their gateway.
	WaitingSessionCount int64 `json:"waiting_session_count"`
	// AdmissionLimit is the capacity that they wait for: LimitWorkers, LimitStore, LimitSource or LimitGateways.
	AdmissionLimit string `json:"admission_limit,omitempty"`
	// QueueDepth counts the segments that are demanded and not claimed.
	QueueDepth ByTier[int64] `json:"queue_depth"`
	// BusyTiers lists the tiers that a scheduler or the store currently refuses.
	BusyTiers []string `json:"busy_tiers"`
	// HotTitles lists the titles with the most viewers, highest count first.
	HotTitles []HotTitle `json:"hot_titles"`
	// DamagedTitles lists the titles in which playback or an index pass has recently met damage, latest first.
	DamagedTitles []DamagedTitle `json:"damaged_titles,omitempty"`
	Gateway       GatewayStatus  `json:"gateway"`
	Store         StoreStatus    `json:"store"`
	Errors        []string       `json:"errors"`
}

// DamagedTitle is a title whose source has a missing, damaged or undecodable part.
type DamagedTitle struct {
	TitleSummary
	Detail string `json:"detail"`
	// AgeSeconds is the time since the latest failure.
	AgeSeconds float64 `json:"age_s"`
}

// Values of Status.Health, worst first.
const (
	// HealthFailing means that viewers get errors, or no new segments.
	HealthFailing = "failing"
	// HealthDegraded means that a part is faulty, and the rest makes up for it.
	HealthDegraded   = "degraded"
	HealthOverloaded = "overloaded"
	HealthHealthy    = "healthy"
)

// DetailCannotPublish is the Node.Detail of a running worker that takes no claims because it cannot publish.
const DetailCannotPublish = "cannot publish"

// Fault is one thing that is wrong with a cluster.
type Fault struct {
	// Health is the value of Status.Health that the fault implies.
	Health string `json:"health"`
	Detail string `json:"detail"`
}

// Node is one process of the cluster.
type Node struct {
	Name string `json:"name"`
	// Role is "gateway", "scheduler", "worker" or "store".
	Role      string `json:"role"`
	Address   string `json:"address,omitempty"`
	IsHealthy bool   `json:"healthy"`
	Version   string `json:"version,omitempty"`
	// IsRunning reports whether the node answers, even if it is not healthy.
	IsRunning bool `json:"running"`
	// Detail says why the node is not healthy.
	Detail string `json:"detail,omitempty"`
	// Slots and BusySlots are set for workers.
	Slots     int `json:"slots,omitempty"`
	BusySlots int `json:"busy_slots,omitempty"`
}

// EncoderSettings holds the encoder flags of the workers.
type EncoderSettings struct {
	Name              string    `json:"name"`
	FakeCostSeconds   float64   `json:"fake_cost_s"`
	FakeSegmentBytes  int       `json:"fake_segment_bytes"`
	FakeSlowRatio     float64   `json:"fake_slow_ratio"`
	FakeDeterministic bool      `json:"fake_deterministic"`
	FakeGOPSeconds    []float64 `json:"fake_gops_s,omitempty"`
}

// EncodeTime is slot time spent on encodes, in seconds.
type EncodeTime struct {
	ByTier[float64]
	// Total is the sum over the tiers.
	Total float64 `json:"total"`
	// Wasted is the part of Total spent on cancelled, failed and duplicate encodes.
	Wasted float64 `json:"wasted"`
}

// Distribution summarizes durations, in seconds.
type Distribution struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	Max   float64 `json:"max"`
}

// HotTitle is a title and the number of playheads that demand it.
type HotTitle struct {
	TitleSummary
	ViewerCount int `json:"viewer_count"`
}

// GatewayStatus describes the gateway that answered. Totals count from its start.
type GatewayStatus struct {
	Name             string `json:"name"`
	SessionCount     int64  `json:"session_count"`
	HeldRequestCount int64  `json:"held_request_count"`
	CacheBytes       int64  `json:"cache_bytes"`
	// SegmentsServedTotal counts successful segment responses, and StoreReadsTotal the store reads behind them.
	SegmentsServedTotal int64 `json:"segments_served_total"`
	StoreReadsTotal     int64 `json:"store_reads_total"`
	// BytesServedTotal counts the bodies of all responses.
	BytesServedTotal int64 `json:"bytes_served_total"`
	// WatchSecondsTotal is the time for which playheads, stated or estimated, were playing.
	WatchSecondsTotal int64 `json:"watch_time_total_s"`
	// BusyResponsesTotal counts responses with code "busy".
	BusyResponsesTotal int64 `json:"busy_responses_total"`
	// BusyWindowsTotal counts demand windows that were answered with StatusBusy.
	BusyWindowsTotal ByTier[int64] `json:"busy_windows_total"`
}

// StoreStatus describes the segment store.
type StoreStatus struct {
	// IsWritable reports whether publishes can commit.
	IsWritable bool `json:"writable"`
	// WaitingFor says what the store waits for, and which command resolves it.
	WaitingFor string `json:"waiting_for,omitempty"`
	// Advice names each fault of a writable store that needs an operator, and the command that resolves it.
	Advice []string `json:"advice,omitempty"`
	// Warnings names each zone whose loss would exceed the fault tolerance. They do not affect the health.
	Warnings     []string `json:"warnings,omitempty"`
	SegmentCount int64    `json:"segment_count"`
	// SecondsUntilFull extrapolates the publishes of up to an hour. It is nil if there were none, or ColdTier is writable.
	SecondsUntilFull *float64 `json:"time_until_full_s,omitempty"`
	// IsGrowthUnknown means that SecondsUntilFull is nil because the gateway, which started within the hour, has seen no publish.
	IsGrowthUnknown bool `json:"growth_unknown,omitempty"`
	// FaultTolerance is the number of members whose loss destroys no ready segment.
	FaultTolerance int           `json:"fault_tolerance"`
	Members        []StoreMember `json:"members"`
	// ColdTier is nil if the store has none.
	ColdTier *ColdTierStatus `json:"cold_tier,omitempty"`
}

// ColdTierStatus describes the cold tier of the store.
type ColdTierStatus struct {
	// IsWritable reports whether the store nodes can move segments to the tier.
	IsWritable bool `json:"writable"`
	// SegmentCount is part of StoreStatus.SegmentCount.
	SegmentCount int64 `json:"segment_count"`
	PackCount    int64 `json:"pack_count"`
	StoredBytes  int64 `json:"stored_bytes"`
}

// StoreMember describes one store node.
type StoreMember struct {
	ID uint64 `json:"id"`
	// Label combines ID and Address. Everything that an operator sees uses it.
	Label string `json:"label"`
	// Name, Version and Zone are empty if the member has never been reached.
	Zone    string `json:"zone,omitempty"`
	Version string `json:"version,omitempty"`
	Name    string `json:"name,omitempty"`
	Address string `json:"address"`
	// State is "healthy", "repairing", "recovering", "draining", "unreachable" or "lost".
	State          string `json:"state"`
	IsLeader       bool   `json:"leader"`
	StoredBytes    int64  `json:"stored_bytes"`
	DiskUsedBytes  int64  `json:"disk_used_bytes"`
	DiskTotalBytes int64  `json:"disk_total_bytes"`
	// DiskState is DiskFull, DiskNearlyFull or empty.
	DiskState string `json:"disk_state,omitempty"`
	// RepairProgress is the completed share of the member's repair, from 0 to 1.
	RepairProgress float64 `json:"repair_progress"`
}

// Values of StoreMember.DiskState.
const (
	DiskFull       = "full"
	DiskNearlyFull = "nearly full"
)

// Values of SegmentExplanation.State.
const (
	StateReady      = "ready"
	StateEncoding   = "encoding"
	StateQueued     = "queued"
	StateFailed     = "failed"
	StateUndemanded = "undemanded"
	// StateScanning means that the segment is held until a scan has read the part of the source that it depends on.
	StateScanning = "scanning"
	// StateIneligible occurs only in a CopyExplanation.
	StateIneligible = "ineligible"
)

// Explanation says why the segments at one position of a title are or are not ready.
type Explanation struct {
	Title   string `json:"title"`
	Version string `json:"version"`
	Index   uint32 `json:"index"`
	// Segments has one element for each track.
	Segments []SegmentExplanation `json:"segments"`
	// Original has one element for each track that is copied from the source, or was considered for that.
	Original []CopyExplanation `json:"original"`
}

// CopyExplanation is the state of the copied segment at a position, or the reason that a track cannot be copied.
type CopyExplanation struct {
	Track string `json:"track"`
	// State is StateReady, StateScanning, StateUndemanded or StateIneligible.
	State  string `json:"state"`
	Index  uint32 `json:"index"`
	Reason string `json:"reason,omitempty"`
}

// SegmentExplanation is the scheduling state of one segment.
type SegmentExplanation struct {
	Track string `json:"track"`
	State string `json:"state"`
	// Scheduler names the scheduler that owns the title.
	Scheduler string `json:"scheduler,omitempty"`
	// Tier is the most urgent tier at which the segment is demanded.
	Tier        string `json:"tier,omitempty"`
	ViewerCount int    `json:"viewer_count"`
	// DeadlineSeconds is the time until the deadline. It is negative when the segment is overdue.
	DeadlineSeconds float64 `json:"deadline_s"`
	// Rank is the number of queued segments that the scheduler would hand out first.
	Rank   int     `json:"rank"`
	Claims []Claim `json:"claims"`
	// Failure is the cause of the last failed attempt.
	Failure string `json:"failure,omitempty"`
	// Advice names the worker size needed, if no worker can encode the segment in time.
	Advice string `json:"advice,omitempty"`
}

// Claim is a worker's lease on a segment.
type Claim struct {
	Worker     string  `json:"worker"`
	AgeSeconds float64 `json:"age_s"`
}

// Values of Status.AdmissionLimit.
const (
	LimitWorkers  = "workers"
	LimitStore    = "store"
	LimitSource   = "source"
	LimitGateways = "gateways"
)
