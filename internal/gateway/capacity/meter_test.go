package capacity

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// A viewer needs one operation for each gopDuration, and two at its start.
	gopDuration  = 4 * time.Second
	stepDuration = 10 * time.Millisecond
)

// model is a first-in, first-out resource that gateways share, with viewers who seek about once a minute.
type model struct {
	// viewerCapacity is the number of viewers without seeks whose operations the resource can serve.
	viewerCapacity, gatewayCount, viewerCount int
	arrivalPeriod, latency                    time.Duration
	// The resource stops for pauseDuration after 50 s. slowShare of the operations take 8 s outside its queue.
	pauseDuration time.Duration
	slowShare     float64

	// The results. A refusal is a wait of over a second.
	playingCount, refusedCount int
	longestLatency             time.Duration
}

// run plays for two minutes. A newcomer asks again after each tick, or after 1 to 3 s if the resource is full.
func (m *model) run(t *testing.T) *model {
	synctest.Test(t, func(*testing.T) {
		random, meters := rand.New(rand.NewPCG(1, 1)), make([]Meter, m.gatewayCount)
		events := map[time.Duration][]func(){}
		var now, freeAt time.Duration
		runAfter := func(delay time.Duration, event func()) {
			at := (now + delay).Truncate(stepDuration) + stepDuration
			events[at] = append(events[at], event)
		}
		startOperation := func(meter *Meter) {
			operation, latency := meter.StartOperation(), 8*time.Second
			if freeAt = max(freeAt, now) + gopDuration/time.Duration(m.viewerCapacity); random.Float64() >= m.slowShare {
				latency = freeAt - now + m.latency
				m.longestLatency = max(m.longestLatency, latency)
			}
			runAfter(latency, func() { meter.EndOperation(operation, true) })
		}
		var play func(meter *Meter)
		play = func(meter *Meter) {
			if startOperation(meter); random.IntN(15) == 0 {
				startOperation(meter)
			}
			runAfter(gopDuration, func() { play(meter) })
		}
		for number := range m.viewerCount {
			meter, arrivedAt := &meters[number%len(meters)], time.Duration(random.Int64N(int64(m.arrivalPeriod)))
			var arrive func()
			isRefused := false
			arrive = func() {
				state := meter.AdmitNewcomer(0)
				if !isRefused && (state == Full || now-arrivedAt > time.Second) {
					isRefused, m.refusedCount = true, m.refusedCount+1
				}
				switch {
				case state == Free:
					m.playingCount++
					startOperation(meter)
					startOperation(meter)
					runAfter(time.Duration(random.Int64N(int64(gopDuration))), func() { play(meter) })
				case isRefused:
					runAfter(time.Second+time.Duration(random.Int64N(int64(2*time.Second))), arrive)
				default:
					runAfter(TickInterval, arrive)
				}
			}
			runAfter(arrivedAt, arrive)
		}
		runAfter(50*time.Second, func() { freeAt = max(freeAt, now) + m.pauseDuration })
		for ; now < 2*time.Minute; now += stepDuration {
			for _, event := range slices.Clone(events[now]) {
				event()
			}
			delete(events, now)
			time.Sleep(stepDuration)
		}
	})
	t.Logf("%+v", m)
	return m
}

func TestAnOverloadFillsTheCapacityAndBuildsNoQueue(t *testing.T) {
	for _, test := range []model{
		{viewerCapacity: 100, gatewayCount: 1, viewerCount: 200, arrivalPeriod: 15 * time.Second},
		{viewerCapacity: 1000, gatewayCount: 1, viewerCount: 3000, arrivalPeriod: time.Millisecond},
		{viewerCapacity: 1000, gatewayCount: 3, viewerCount: 2000, arrivalPeriod: 100 * time.Second},
		{viewerCapacity: 1000, gatewayCount: 1, viewerCount: 2000, arrivalPeriod: 5 * time.Second, latency: 700 * time.Millisecond},
		{viewerCapacity: 25_000, gatewayCount: 100, viewerCount: 50_000, arrivalPeriod: time.Minute},
	} {
		test.latency += 50 * time.Millisecond
		result := test.run(t)
		require.Less(t, result.longestLatency, 3*time.Second)
		require.Greater(t, float64(result.playingCount), 0.75*float64(test.viewerCapacity))
	}
}

func TestNobodyIsRefusedBelowTheCapacity(t *testing.T) {
	for _, test := range []model{
		{viewerCapacity: 2000, gatewayCount: 1, viewerCount: 150, arrivalPeriod: time.Millisecond},
		{viewerCapacity: 1000, gatewayCount: 1, viewerCount: 800, arrivalPeriod: 100 * time.Second},
		{viewerCapacity: 12_000, gatewayCount: 1, viewerCount: 5000, arrivalPeriod: 15 * time.Second},
		{viewerCapacity: 1000, gatewayCount: 1, viewerCount: 700, arrivalPeriod: time.Minute, latency: 900 * time.Millisecond},
		{viewerCapacity: 1000, gatewayCount: 1, viewerCount: 150, arrivalPeriod: time.Minute, latency: 1800 * time.Millisecond},
		{viewerCapacity: 1000, gatewayCount: 1, viewerCount: 700, arrivalPeriod: time.Minute, slowShare: 0.1},
		{viewerCapacity: 70_000, gatewayCount: 100, viewerCount: 50_000, arrivalPeriod: 2 * time.Minute},
	} {
		test.latency += 50 * time.Millisecond
		require.Zero(t, test.run(t).refusedCount)
	}
}

func TestAPauseOfTheResourceLeavesNoLimit(t *testing.T) {
	const viewerCount, arrivalPeriod = 2000, 100 * time.Second
	for _, pauseDuration := range []time.Duration{800 * time.Millisecond, 1500 * time.Millisecond, 5 * time.Second} {
		result := (&model{
			viewerCapacity: 10_000, gatewayCount: 1, viewerCount: viewerCount, arrivalPeriod: arrivalPeriod,
			latency: 50 * time.Millisecond, pauseDuration: pauseDuration,
		}).run(t)
		require.Less(t, float64(result.refusedCount), viewerCount*(pauseDuration+3*time.Second).Seconds()/arrivalPeriod.Seconds())
	}
}

// runOperations starts rate operations per second for period. Each ends after getLatency of the time since the call.
func runOperations(meter *Meter, rate int, period time.Duration, getLatency func(elapsed time.Duration) time.Duration) {
	for startTime := time.Now(); time.Since(startTime) < period; time.Sleep(time.Second / time.Duration(rate)) {
		operation := meter.StartOperation()
		time.AfterFunc(getLatency(time.Since(startTime)), func() { meter.EndOperation(operation, true) })
	}
}

func getIdleLatency(time.Duration) time.Duration { return 50 * time.Millisecond }

func TestASlowRecoveryFromAPauseLeavesNoLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter Meter
		runOperations(&meter, 20, 15*time.Second, getIdleLatency)
		// The resource stops for 2 s, and then serves twice the load.
		runOperations(&meter, 20, 4*time.Second, func(elapsed time.Duration) time.Duration { return 2*time.Second - elapsed/2 })
		runOperations(&meter, 60, 3*time.Second, getIdleLatency)
		require.Equal(t, Free, meter.GetState(0))
	})
}

func TestOnlyARepeatedSaturationLeavesALongLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter Meter
		runOperations(&meter, 100, 15*time.Second, getIdleLatency)
		for _, expected := range []State{Free, Full} {
			runOperations(&meter, 100, 6*time.Second, func(elapsed time.Duration) time.Duration {
				return 50*time.Millisecond + min(elapsed, 6*time.Second-elapsed)/3
			})
			runOperations(&meter, 100, 10*time.Second, getIdleLatency)
			require.Equal(t, expected, meter.GetState(0))
		}
	})
}

func TestAWaitForTheGatewayLimitsTheLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter Meter
		runOperations(&meter, 50, 3*time.Second, getIdleLatency)
		meter.SetOwnDelay(time.Second)
		require.Equal(t, Queued, meter.GetState(0))
		runOperations(&meter, 50, 3*time.Second, getIdleLatency)
		meter.SetOwnDelay(0)
		runOperations(&meter, 50, 5*time.Second, getIdleLatency)
		require.Equal(t, Full, meter.GetState(0), "the load is still that at which requests waited")
	})
}

func TestReportedUtilizationLimitsTheLoadBeforeAnyQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter Meter
		for range 1000 {
			meter.EndOperation(meter.StartOperation(), true)
			time.Sleep(stepDuration)
		}
		require.Equal(t, Full, meter.GetState(1))
		for range 120 {
			require.Equal(t, Free, meter.GetState(0.7))
			meter.EndOperation(meter.StartOperation(), false)
		}
		require.Equal(t, Full, meter.GetState(0.8))
	})
}
