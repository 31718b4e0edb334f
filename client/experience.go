package client

// MaxReportedSeekCount is the greatest length of Experience.SeekSeconds.
const MaxReportedSeekCount = 16

// Experience is what a viewer has experienced since the session's previous report, in wall time. A client
// repeats it in each statement until a response has no Waiting.RetryAfterSeconds, and then sends the next.
type Experience struct {
	// Number rises from 1. A gateway counts each number once.
	Number uint64 `json:"number"`
	// StartupSeconds is the time from the request to play a title to its first frame.
	StartupSeconds float64 `json:"startup_s,omitempty"`
	// SeekSeconds has the time from each completed seek until playback could continue.
	SeekSeconds []float64 `json:"seeks_s,omitempty"`
	// StallCount counts the stalls that have begun. The wait after a play or a seek is no stall.
	StallCount   int64   `json:"stall_count,omitempty"`
	StallSeconds float64 `json:"stall_s,omitempty"`
	PlaySeconds  float64 `json:"play_s,omitempty"`
}

// ExperienceStatus sums what players have reported to all gateways in the last 30 s. It does not affect Status.Health.
type ExperienceStatus struct {
	Startup      Distribution `json:"startup_s"`
	Seek         Distribution `json:"seek_s"`
	StallCount   int64        `json:"stall_count"`
	StallSeconds float64      `json:"stall_s"`
	PlaySeconds  float64      `json:"play_s"`
	// RebufferRatio is StallSeconds over the sum of both times, or 0.
	RebufferRatio float64 `json:"rebuffer_ratio"`
}
