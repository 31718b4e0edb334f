package demand

import "time"

// Usage describes the operations that gateways give a shared resource. Rates are in operations per second.
type Usage struct {
	GatewayCount float64
	// Load is the rate of starts in the last few seconds.
	Load float64
	// In the last second, operations started at StartRate and ended at EndRate. RetriedRate counts ends after a refusal.
	StartRate, EndRate, RetriedRate float64
	// LatencySum is the total latency of those that ended, in seconds.
	LatencySum float64
}

// AddScaled returns the sum of u and factor times other.
func (u Usage) AddScaled(other Usage, factor float64) Usage {
	return Usage{
		u.GatewayCount + factor*other.GatewayCount, u.Load + factor*other.Load, u.StartRate + factor*other.StartRate,
		u.EndRate + factor*other.EndRate, u.RetriedRate + factor*other.RetriedRate, u.LatencySum + factor*other.LatencySum,
	}
}

// CapacityEstimate is what a gateway has learned about a shared resource. Rates are in operations per second.
type CapacityEstimate struct {
	// Capacity is the rate of the latest saturation, which was Age ago, or zero.
	Capacity float64
	Age      time.Duration
	// HasRecurred means that the saturation followed another.
	HasRecurred bool
	// BaseLatency is zero if the gateway knows nothing.
	BaseLatency time.Duration
	// MeanRate is the rate at which operations have recently ended.
	MeanRate float64
}
