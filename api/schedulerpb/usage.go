package schedulerpb

import "github.com/dimora/playhead/internal/demand"

// EncodeRemuxReport returns the message for usage and estimate.
func EncodeRemuxReport(usage demand.Usage, estimate demand.CapacityEstimate) *RemuxReport {
	return &RemuxReport{
		GatewayCount: usage.GatewayCount, Load: usage.Load, StartRate: usage.StartRate, EndRate: usage.EndRate,
		RetriedRate: usage.RetriedRate, LatencySum: usage.LatencySum,
		Capacity: estimate.Capacity, AgeUs: estimate.Age.Microseconds(), HasRecurred: estimate.HasRecurred,
		BaseLatencyUs: estimate.BaseLatency.Microseconds(), MeanRate: estimate.MeanRate,
	}
}

// Decode returns the arguments of EncodeRemuxReport. They are zero for a nil message.
func (r *RemuxReport) Decode() (demand.Usage, demand.CapacityEstimate) {
	usage := demand.Usage{
		GatewayCount: r.GetGatewayCount(), Load: r.GetLoad(), StartRate: r.GetStartRate(), EndRate: r.GetEndRate(),
		RetriedRate: r.GetRetriedRate(), LatencySum: r.GetLatencySum(),
	}
	return usage, demand.CapacityEstimate{
		Capacity: r.GetCapacity(), Age: DecodeDuration(r.GetAgeUs()), HasRecurred: r.GetHasRecurred(),
		BaseLatency: DecodeDuration(r.GetBaseLatencyUs()), MeanRate: r.GetMeanRate(),
	}
}
