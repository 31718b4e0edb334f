package capacity

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/segment"
)

func TestTheStoreIsTheLimitOnlyIfCommitsTakeMostOfACall(t *testing.T) {
	const latency = 900 * time.Millisecond
	for commitTime, expectedLimit := range map[time.Duration]string{
		latency / 2: client.LimitSource, latency * 3 / 4: client.LimitStore,
	} {
		synctest.Test(t, func(t *testing.T) {
			var remuxes Remuxes
			for _, divisor := range []time.Duration{100, 1} {
				for range 300 {
					remuxes.AddCommit(commitTime/divisor, latency/divisor)
					time.Sleep(stepDuration)
				}
			}
			require.Equal(t, expectedLimit, remuxes.FindLimit(0.3))
			require.Equal(t, client.LimitWorkers, remuxes.FindLimit(0.95))
		})
	}
}

func TestRefusedCallsLimitNewcomersOnlyIfTheirTitlesAlsoGetAnswers(t *testing.T) {
	const titleCount, callsPerSecond, faultStart, detectionTime = 40, 3, 10 * time.Second, 5 * time.Second
	for answerShare, isLimited := range map[float64]bool{0: false, 0.1: true, 0.3: true} {
		synctest.Test(t, func(t *testing.T) {
			var remuxes Remuxes
			random, faultTime := rand.New(rand.NewPCG(1, 1)), time.Now().Add(faultStart)
			for call := range 40 * titleCount * callsPerSecond {
				result := Refused
				if time.Now().Before(faultTime) || random.Float64() < answerShare {
					result = Answered
				}
				endCall := remuxes.StartCall(segment.TitleVersion{Version: segment.Version(call % titleCount)})
				time.Sleep(time.Second / (titleCount * callsPerSecond))
				if endCall(result); time.Since(faultTime) > detectionTime {
					require.Equal(t, isLimited, remuxes.GetState(0) != Free, "answerShare %v, call %d", answerShare, call)
				}
			}
		})
	}
}

func TestAThrottledSourceThatAnswersEachTitleRarelyLimitsNewcomers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const titleCount, callsPerAnswer = 40, 13
		var remuxes Remuxes
		for call := range 60 * titleCount {
			result := Refused
			if call < 10*titleCount || call%callsPerAnswer == 0 {
				result = Answered
			}
			endCall := remuxes.StartCall(segment.TitleVersion{Version: segment.Version(call % titleCount)})
			time.Sleep(time.Second / titleCount)
			if endCall(result); call > 20*titleCount {
				require.NotEqual(t, Free, remuxes.GetState(0), "call %d", call)
			}
		}
	})
}
