package container

import "iter"

// PCMRun is a sequence of PCM packets without a gap. Their sizes give their
// relative times exactly, so together they locate the audio more precisely than
// any one timestamp does, and jobs that start at different packets agree.
type PCMRun struct {
	// Start and End delimit the indexes of the packets.
	Start, End int
	// MinIndex and MaxIndex are the packets with the extreme residuals.
	MinIndex, MaxIndex int
}

// ListPCMRuns splits packets into runs whose residuals differ by at most
// tolerance. A residual is a timestamp minus the duration of all earlier
// packets. It is NaN for a packet without a timestamp, which must not be the first.
func ListPCMRuns(residuals []float64, tolerance float64) iter.Seq[PCMRun] {
	return func(yield func(PCMRun) bool) {
		var run PCMRun
		for index, residual := range residuals {
			switch low, high := residuals[run.MinIndex], residuals[run.MaxIndex]; {
			case residual > low+tolerance || residual < high-tolerance:
				if !yield(run) {
					return
				}
				run = PCMRun{Start: index, MinIndex: index, MaxIndex: index}
			case residual < low:
				run.MinIndex = index
			case residual > high:
				run.MaxIndex = index
			}
			run.End = index + 1
		}
		if run.End > 0 {
			yield(run)
		}
	}
}
