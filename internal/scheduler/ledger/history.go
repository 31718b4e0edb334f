package ledger

import (
	"math"
	"time"

	"github.com/dimora/playhead/internal/claim"
)

const (
	// loadPeriod is the period over which promise P4 averages the load.
	loadPeriod = 30 * time.Second
	// recentPeriod covers the failover of a gateway.
	recentPeriod = 10 * time.Second
	// holdTicks is the time in which a session that changes its scheduler or title is charged again.
	holdTicks = int(3 * time.Second / claim.TickInterval)
	// relayTicks is the time in which the other schedulers learn of an admission.
	relayTicks = int(300 * time.Millisecond / claim.TickInterval)
)

// sample is the state of the ledger at one tick.
type sample struct {
	// totals and used cover all schedulers.
	totals                      Totals
	used, capacity, ownAdmitted Load
	// measuredSlots is the number of busy slots.
	measuredSlots float64
	// turnovers holds that of this scheduler, and that of all schedulers under overload.
	turnovers [2]turnover
}

// turnover holds the charged slots, and the sum of all admissions that were not revoked.
type turnover struct{ chargedSlots, admittedSlots float64 }

// history holds the samples of the last loadPeriod.
type history struct {
	samples     [loadPeriod / claim.TickInterval]sample
	sampleCount int
}

func (h *history) addSample(added sample) {
	h.sampleCount++
	*h.getSample(0) = added
}

// getSample returns the sample of age ticks ago, which is zero before the first.
func (h *history) getSample(age int) *sample {
	return &h.samples[(h.sampleCount+len(h.samples)-age)%len(h.samples)]
}

// computeRates returns the mean rate of each of totals during the last period, which is at most loadPeriod.
func (h *history) computeRates(totals Totals, period time.Duration) (rates Totals) {
	totals.add(h.getSample(int(period/claim.TickInterval)-1).totals, -1)
	rates.add(totals, 1/period.Seconds())
	return rates
}

// findPeaks returns the highest capacity within holdTicks, and the highest use less Totals.Admitted.
func (h *history) findPeaks() (capacity, usedLessAdmitted Load) {
	usedLessAdmitted = h.getSample(0).totals.Admitted.Scale(-1)
	for age := range holdTicks {
		past := h.getSample(age)
		// An infinite capacity was only unknown.
		if age == 0 || !math.IsInf(past.capacity[Store], 1) {
			capacity[Store] = max(capacity[Store], past.capacity[Store])
		}
		capacity[Workers] = max(capacity[Workers], past.capacity[Workers])
		usedLessAdmitted = usedLessAdmitted.Max(past.used.subtract(past.totals.Admitted))
	}
	return capacity, usedLessAdmitted
}

// findMeasuredPeak returns the highest sample.measuredSlots within recentPeriod, less Totals.Admitted.
func (h *history) findMeasuredPeak() float64 {
	peak := math.Inf(-1)
	for age := range int(recentPeriod / claim.TickInterval) {
		past := h.getSample(age)
		peak = max(peak, past.measuredSlots-past.totals.Admitted[Workers])
	}
	return peak
}

// hasFullTurnover reports whether the charges that began within period, and those that ended, each
// exceed minSlots and the charged slots. The mean session is then shorter than period.
func (h *history) hasFullTurnover(period time.Duration, minSlots float64) bool {
	first, last := h.getSample(int(period/claim.TickInterval)-1), h.getSample(0)
	for index, start := range first.turnovers {
		end := last.turnovers[index]
		admitted := end.admittedSlots - start.admittedSlots
		if min(admitted, start.chargedSlots+admitted-end.chargedSlots) > max(start.chargedSlots, end.chargedSlots, minSlots) {
			return true
		}
	}
	return false
}
