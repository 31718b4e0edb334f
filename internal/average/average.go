// Package average provides moving averages. No type is safe for concurrent use.
package average

// Moving is the mean of its first samples, and then an exponential moving average.
// The first sample replaces an initial Mean.
type Moving struct {
	Mean float64
	// SampleCount stops rising at the span.
	SampleCount float64
}

// AddSample gives value a weight of at least 1/span.
func (a *Moving) AddSample(value, span float64) {
	a.SampleCount = min(a.SampleCount+1, span)
	a.Mean += (value - a.Mean) / a.SampleCount
}

// AddExponentialSample gives value a weight of exactly 1/span, so an initial Mean fades gradually.
func (a *Moving) AddExponentialSample(value, span float64) {
	a.SampleCount = span
	a.AddSample(value, span)
}

// EstimateFactor returns the mean of the samples and of priorWeight further samples of 1.
func (a *Moving) EstimateFactor(priorWeight float64) float64 {
	return (a.Mean*a.SampleCount + priorWeight) / (a.SampleCount + priorWeight)
}
