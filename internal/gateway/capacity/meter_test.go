package capacity

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/demand"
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
	// From 50 s on, the resource runs at stallSpeed for stallDuration of every 8 s, and stallShare of the operations take 1.5 s.
	stallDuration          time.Duration
	stallSpeed, stallShare float64
	// getExtraLatency, if set, is the mean latency that an operation has outside the queue, beyond latency.
	getExtraLatency func(now time.Duration) time.Duration
	// sessionDuration, if set, is the mean time after which a viewer leaves and a newcomer arrives.
	sessionDuration time.Duration
	// movedCount playing viewers arrive from other gateways between 60 and 63 s.
	movedCount int
	// At 60 s, the first restartedCount gateways restart. With hasLostZone, the viewers of every third one move to the next.
	restartedCount int
	hasLostZone    bool
	seed           uint64

	// The results. A refusal is a wait of over a second, and a late start one of over 3 s.
	playingCount, refusedCount, lateCount int
	longestLatency                        time.Duration
	// freeAt is the end of the queue.
	freeAt time.Duration
}

// serveOperation returns the latency of an operation that starts at now.
func (m *model) serveOperation(now time.Duration, random *rand.Rand) time.Duration {
	cost := gopDuration / time.Duration(m.viewerCapacity)
	isStalled := func(at time.Duration) bool { return at > 50*time.Second && at%(8*time.Second) < m.stallDuration }
	if m.freeAt = max(m.freeAt, now); isStalled(m.freeAt) {
		cost = time.Duration(float64(cost) / m.stallSpeed)
	}
	if m.freeAt += cost; isStalled(now) && random.Float64() < m.stallShare {
		return 1500 * time.Millisecond
	} else if random.Float64() < m.slowShare {
		return 8 * time.Second
	}
	latency := m.freeAt - now + m.latency
	if m.getExtraLatency != nil {
		latency += time.Duration(float64(m.getExtraLatency(now)) * (1 + random.ExpFloat64()) / 2)
	}
	m.longestLatency = max(m.longestLatency, latency)
	return latency
}

func (m *model) countLateStart(isPlaying bool) {
	if !isPlaying {
		m.lateCount++
	}
}

func (m *model) moveViewers(random *rand.Rand, runAfter func(time.Duration, func()), play func(number int)) {
	for number := range m.movedCount {
		runAfter(time.Minute+time.Duration(random.Int64N(int64(3*time.Second))), func() {
			m.playingCount++
			play(number)
		})
	}
}

// startModelledOperation returns a function that ends the operation, unless the gateway has restarted.
func startModelledOperation(meter *Meter) (endOperation func()) {
	operation := meter.StartOperation()
	origin := meter.origin
	return func() {
		if meter.origin.Equal(origin) {
			meter.EndOperation(operation, true)
		}
	}
}

func (m *model) replaceGateways(meters []Meter, successors map[*Meter]*Meter) {
	_, estimate := meters[0].GetUsage()
	for index := range meters {
		if m.hasLostZone && index%3 == 0 {
			successors[&meters[index]] = &meters[index+1]
		} else if index < m.restartedCount {
			meters[index] = Meter{}
			meters[index].SetPeers(demand.Usage{}, estimate)
		}
	}
}

// exchangeUsage gives each meter the usage of the others, as a scheduler does.
func exchangeUsage(now time.Duration, meters []Meter) {
	if now%TickInterval != 0 {
		return
	}
	var total demand.Usage
	var estimate demand.CapacityEstimate
	usages := make([]demand.Usage, len(meters))
	for index := range meters {
		usages[index], estimate = meters[index].GetUsage()
		total = total.AddScaled(usages[index], 1)
	}
	for index := range meters {
		meters[index].SetPeers(total.AddScaled(usages[index], -1), estimate)
	}
}

// run plays for two minutes. A newcomer asks again after each tick, or after 1 to 3 s if the resource is full.
func (m *model) run(t *testing.T) *model {
	synctest.Test(t, func(*testing.T) {
		random, meters := rand.New(rand.NewPCG(1, 1+m.seed)), make([]Meter, m.gatewayCount)
		events := map[time.Duration][]func(){}
		var now time.Duration
		runAfter := func(delay time.Duration, event func()) {
			at := (now + delay).Truncate(stepDuration) + stepDuration
			events[at] = append(events[at], event)
		}
		// successors has the gateway that serves the viewers of a lost one.
		successors := map[*Meter]*Meter{}
		runAfter(time.Minute, func() { m.replaceGateways(meters, successors) })
		startOperation := func(meter *Meter) {
			meter = cmp.Or(successors[meter], meter)
			runAfter(m.serveOperation(now, random), startModelledOperation(meter))
		}
		var play, addViewer func(meter *Meter)
		play = func(meter *Meter) {
			if m.sessionDuration > 0 && random.Int64N(int64(m.sessionDuration)) < int64(gopDuration) {
				m.playingCount--
				addViewer(meter)
				return
			}
			if startOperation(meter); random.IntN(15) == 0 {
				startOperation(meter)
			}
			runAfter(gopDuration, func() { play(meter) })
		}
		startWait := func(meter *Meter, arrivedAt time.Duration) {
			var arrive func()
			isRefused, isPlaying := false, false
			runAfter(arrivedAt-now+3*time.Second, func() { m.countLateStart(isPlaying) })
			arrive = func() {
				state := cmp.Or(successors[meter], meter).AdmitNewcomer(0)
				if !isRefused && (state == Full || now-arrivedAt > time.Second) {
					isRefused, m.refusedCount = true, m.refusedCount+1
				}
				switch {
				case state == Free:
					m.playingCount, isPlaying = m.playingCount+1, true
					startOperation(meter)
					startOperation(meter)
					runAfter(time.Duration(random.Int64N(int64(gopDuration))), func() { play(meter) })
				case isRefused:
					runAfter(time.Second+time.Duration(random.Int64N(int64(2*time.Second))), arrive)
				default:
					runAfter(TickInterval, arrive)
				}
			}
			runAfter(arrivedAt-now, arrive)
		}
		addViewer = func(meter *Meter) { startWait(meter, now) }
		for number := range m.viewerCount {
			startWait(&meters[number%len(meters)], time.Duration(random.Int64N(int64(m.arrivalPeriod))))
		}
		m.moveViewers(random, runAfter, func(number int) { play(&meters[number%len(meters)]) })
		runAfter(50*time.Second, func() { m.freeAt = max(m.freeAt, now) + m.pauseDuration })
		for ; now < 2*time.Minute; now += stepDuration {
			exchangeUsage(now, meters)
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

func TestRepeatedStallsLeaveNoLimit(t *testing.T) {
	for _, test := range []model{
		{viewerCapacity: 3000, gatewayCount: 3, viewerCount: 1500, stallDuration: 400 * time.Millisecond, stallSpeed: 0.01},
		{viewerCapacity: 3000, gatewayCount: 3, viewerCount: 1500, stallDuration: time.Second, stallSpeed: 0.05},
		{viewerCapacity: 3000, gatewayCount: 3, viewerCount: 1500, stallDuration: 2 * time.Second, stallSpeed: 0.2},
		{viewerCapacity: 1000, gatewayCount: 3, viewerCount: 600, stallDuration: 2 * time.Second, stallSpeed: 0.2},
		{viewerCapacity: 1000, gatewayCount: 3, viewerCount: 600, stallDuration: 3 * time.Second, stallSpeed: 0.35},
		{viewerCapacity: 30_000, gatewayCount: 10, viewerCount: 10_000, stallDuration: 2 * time.Second, stallSpeed: 0.1},
		{viewerCapacity: 9000, gatewayCount: 3, viewerCount: 3000, stallDuration: 3 * time.Second, stallSpeed: 1, stallShare: 0.35},
	} {
		test.latency, test.arrivalPeriod = 70*time.Millisecond, 110*time.Second
		result := test.run(t)
		require.InEpsilon(t, test.viewerCount, result.playingCount, 0.001)
		require.Less(t, result.refusedCount, test.viewerCount/4)
	}
}

// makeDelayedModel returns 10 gateways at a third of the capacity, each with the 55 calls a second that it has at the peak.
func makeDelayedModel(arrivalPeriod time.Duration, getExtraLatency func(now time.Duration) time.Duration) *model {
	return &model{
		viewerCapacity: 6000, gatewayCount: 10, viewerCount: 2000, arrivalPeriod: arrivalPeriod,
		latency: 120 * time.Millisecond, sessionDuration: 2 * time.Minute, getExtraLatency: getExtraLatency,
	}
}

func TestShortDelaysDuringArrivalsLeaveNoLimit(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 600 * time.Millisecond} {
		result := makeDelayedModel(100*time.Second, func(now time.Duration) time.Duration {
			if now > 60*time.Second && now < 72*time.Second && (now-60*time.Second)%(8*time.Second) < 2500*time.Millisecond {
				return delay
			}
			return 0
		}).run(t)
		assert.Less(t, result.lateCount, 20)
	}
}

func TestAHigherStableLatencyLeavesNoLimit(t *testing.T) {
	for _, test := range []struct{ delay, riseTime, swing time.Duration }{
		{300 * time.Millisecond, 1, 0},
		{450 * time.Millisecond, 1, 0},
		{450 * time.Millisecond, 1, 200 * time.Millisecond},
		{450 * time.Millisecond, 5 * time.Second, 0},
		{450 * time.Millisecond, 20 * time.Second, 100 * time.Millisecond},
	} {
		swings := rand.New(rand.NewPCG(2, 2)).Perm(121)
		result := makeDelayedModel(30*time.Second, func(now time.Duration) time.Duration {
			share := min(max(float64(now-55300*time.Millisecond)/float64(test.riseTime), 0), 1)
			return time.Duration(share * float64(test.delay+test.swing*time.Duration(swings[now/time.Second]-60)/60))
		}).run(t)
		assert.Less(t, result.lateCount, 20, "%+v", test)
	}
}

// The model has the viewers and the latencies of 100 workers at the loss of a zone, at a third of the capacity.
func TestAStallAndASurgeOfMovedViewersLeaveNoLongLimit(t *testing.T) {
	swings := rand.New(rand.NewPCG(1, 1)).Perm(121)
	result := (&model{
		viewerCapacity: 20_000, gatewayCount: 10, viewerCount: 4200, movedCount: 2100, arrivalPeriod: 30 * time.Second,
		latency: 100 * time.Millisecond, sessionDuration: 3 * time.Minute,
		getExtraLatency: func(now time.Duration) time.Duration {
			swing := time.Duration(swings[now/time.Second]) * time.Millisecond
			if now < time.Minute {
				return 60*time.Millisecond + swing
			} else if now < 63*time.Second {
				return 600 * time.Millisecond
			}
			return 100*time.Millisecond + 3*swing/2
		},
	}).run(t)
	require.Less(t, result.lateCount, 200, "35 viewers arrive each second")
}

func TestALatencyThatStopsGrowingEndsItsLimit(t *testing.T) {
	result := makeDelayedModel(30*time.Second, func(now time.Duration) time.Duration {
		return min(max(now-55*time.Second, 0)/5, 750*time.Millisecond)
	}).run(t)
	require.Less(t, result.lateCount, 200, "17 viewers arrive each second")
}

func TestAnOverloadWithDeparturesBuildsNoQueue(t *testing.T) {
	for _, gatewayCount := range []int{1, 10} {
		for _, arrivalPeriod := range []time.Duration{5 * time.Second, 40 * time.Second, 150 * time.Second} {
			result := (&model{
				viewerCapacity: 2000, gatewayCount: gatewayCount, viewerCount: 4000, arrivalPeriod: arrivalPeriod,
				latency: 50 * time.Millisecond, sessionDuration: 5 * time.Minute,
			}).run(t)
			assert.Less(t, result.longestLatency, 2*time.Second)
			assert.Greater(t, result.playingCount, 1400)
		}
	}
}

func TestALossOfCapacityToBelowTheLoadBuildsNoLongQueue(t *testing.T) {
	result := (&model{
		viewerCapacity: 2500, gatewayCount: 10, viewerCount: 1600, arrivalPeriod: 30 * time.Second, latency: 50 * time.Millisecond,
		sessionDuration: 10 * time.Minute, stallDuration: 8 * time.Second, stallSpeed: 0.65,
	}).run(t)
	require.Less(t, result.longestLatency, 3*time.Second)
}

// seedCount runs of a model differ in their arrivals and seeks.
const seedCount = 3

func TestASourceThatBecomesASecondSlowerDefersFewNewcomers(t *testing.T) {
	result := makeDelayedModel(30*time.Second, func(now time.Duration) time.Duration {
		return min(max(now-55*time.Second, 0), 1200*time.Millisecond)
	}).run(t)
	require.Less(t, result.lateCount, 20)
}

func TestASurgeAdmitsNoMoreThanASmallCapacity(t *testing.T) {
	for seed := range uint64(seedCount) {
		surge := model{
			viewerCapacity: 38, gatewayCount: 2, viewerCount: 110, arrivalPeriod: 3 * time.Second, latency: 100 * time.Millisecond,
			seed: seed,
		}
		assert.LessOrEqual(t, surge.run(t).playingCount, surge.viewerCapacity)
	}
}

func TestRepeatedBriefDelaysDeferNoNewcomerOnAnIdleCluster(t *testing.T) {
	for seed := range uint64(seedCount) {
		for _, delay := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, time.Second} {
			result := (&model{
				viewerCapacity: 2000, gatewayCount: 2, viewerCount: 100, arrivalPeriod: 20 * time.Second, latency: 50 * time.Millisecond,
				sessionDuration: 30 * time.Second, seed: seed,
				getExtraLatency: func(now time.Duration) time.Duration {
					if now > 25*time.Second && (now-25*time.Second)%(20*time.Second) < 4*time.Second {
						return delay
					}
					return 0
				},
			}).run(t)
			assert.Zero(t, result.lateCount, "delay %v, seed %d", delay, seed)
		}
	}
}

func TestAVaryingLatencyDefersFewNewcomers(t *testing.T) {
	for seed := range uint64(seedCount) {
		swings := rand.New(rand.NewPCG(2, seed)).Perm(121)
		result := makeDelayedModel(100*time.Second, func(now time.Duration) time.Duration {
			if now < 55*time.Second {
				return 0
			}
			return 50*time.Millisecond + time.Duration(swings[now/time.Second])*800*time.Millisecond/120
		}).run(t)
		assert.Less(t, result.lateCount, 40, "20 viewers arrive each second, and 17 are replaced")
	}
}

func TestTheMovedViewersOfALostZoneAreNoSurge(t *testing.T) {
	result := (&model{
		viewerCapacity: 4000, gatewayCount: 9, viewerCount: 2800, arrivalPeriod: 40 * time.Second, latency: 100 * time.Millisecond,
		sessionDuration: 3 * time.Minute, hasLostZone: true,
		getExtraLatency: func(now time.Duration) time.Duration {
			if now < time.Minute {
				return 0
			} else if now < 63*time.Second {
				return 600 * time.Millisecond
			}
			return 300 * time.Millisecond
		},
	}).run(t)
	require.Less(t, result.lateCount, 5, "16 viewers arrive each second")
}

func TestTheVariationOfALastingDelayRenewsNoLimit(t *testing.T) {
	for seed := range uint64(seedCount) {
		// This rise is as steady as that of a queue.
		delayed := makeDelayedModel(30*time.Second, func(now time.Duration) time.Duration {
			return min(max(now-55300*time.Millisecond, 0)/5, 750*time.Millisecond)
		})
		delayed.seed = seed
		assert.Less(t, delayed.run(t).lateCount, 250, "17 viewers arrive each second")
	}
}

func TestRestartedGatewaysKeepTheLimitOfAnOverload(t *testing.T) {
	for seed := range uint64(seedCount) {
		for restartedCount := 1; restartedCount <= 2; restartedCount++ {
			result := (&model{
				viewerCapacity: 440, gatewayCount: 2, viewerCount: 1000, arrivalPeriod: 27 * time.Second, latency: 50 * time.Millisecond,
				restartedCount: restartedCount, seed: seed,
			}).run(t)
			assert.Less(t, result.longestLatency, 2*time.Second, "%d restarts, seed %d", restartedCount, seed)
		}
	}
}

func TestANewMeterAdmitsNobodyToAResourceThatItsPeersHaveFilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter Meter
		estimate := demand.CapacityEstimate{Capacity: 100, HasRecurred: true, BaseLatency: 50 * time.Millisecond, MeanRate: 95}
		for range 100 {
			meter.SetPeers(demand.Usage{GatewayCount: 1, Load: 95, StartRate: 95, EndRate: 95, LatencySum: 5}, estimate)
			require.Equal(t, Full, meter.GetState(0))
			time.Sleep(TickInterval)
		}
		time.Sleep(time.Minute)
		require.Equal(t, Free, meter.GetState(0), "an outdated usage does not count")
	})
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
			// The resource ends 100 operations a second while its queue grows and drains.
			runOperations(&meter, 150, 2*time.Second, func(elapsed time.Duration) time.Duration { return 50*time.Millisecond + elapsed/2 })
			runOperations(&meter, 75, 4*time.Second, func(elapsed time.Duration) time.Duration { return time.Second - elapsed/4 })
			runOperations(&meter, 95, 10*time.Second, getIdleLatency)
			require.Equal(t, expected, meter.GetState(0))
		}
		runOperations(&meter, 95, 10*time.Second, getIdleLatency)
		require.Equal(t, Full, meter.GetState(0))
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

// The samples are from a source of 20 MB/s. A short queue has just drained when the next one grows.
func TestAQueueThatFollowsAnotherSetsALimitInTime(t *testing.T) {
	var limit loadLimit
	for second, next := range []sample{
		{90, 88, 0, 0.043}, {96, 96, 0, 0.049}, {75, 79, 0, 0.048}, {70, 66, 0, 0.042}, {106, 92, 0, 0.09},
		{90, 84, 0, 0.333}, {72, 97, 0, 0.237}, {103, 95, 0, 0.065}, {118, 98, 0, 0.208}, {110, 102, 0, 0.385},
	} {
		limit.addSample(time.Duration(second)*time.Second, next)
	}
	require.InDelta(t, 100, limit.capacity, 5)
}

func TestAGatewayTakesASaturationThatOnlyAnotherHasFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter Meter
		runOperations(&meter, 100, 10*time.Second, getIdleLatency)
		meter.SetPeers(demand.Usage{}, demand.CapacityEstimate{Capacity: 100, Age: time.Minute})
		require.Equal(t, Free, meter.GetState(0))
		meter.SetPeers(demand.Usage{}, demand.CapacityEstimate{Capacity: 100})
		require.Equal(t, Full, meter.GetState(0))
	})
}

// The samples are from a source that ends 100 calls a second.
func TestAHigherRateWithAWaitCorrectsTheCapacity(t *testing.T) {
	var limit loadLimit
	for second, next := range []sample{
		{76, 77, 0, 0.05}, {69, 69, 0, 0.046}, {112, 86, 0, 0.12}, {91, 87, 0, 0.325}, {50, 78, 0, 0.248},
		{52, 50, 0, 0.049}, {117, 101, 0, 0.106}, {97, 102, 0, 0.155}, {99, 100, 0, 0.139},
	} {
		limit.addSample(time.Duration(second)*time.Second, next)
	}
	require.InDelta(t, 100, limit.capacity, 5)
}
