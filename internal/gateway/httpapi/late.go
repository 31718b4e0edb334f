package httpapi

import (
	"cmp"
	"errors"
	"maps"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/stage"
)

const (
	// Each kind of line has this rate limit, so an overload floods neither the log nor the schedulers.
	lateLinesPerSecond, lateLineBurst = 5, 100
	// workerReportDelay is the time in which a worker reports a published segment to its scheduler.
	workerReportDelay = time.Second
)

// lateLog limits the lines with one message.
type lateLog struct {
	message      string
	limiter      *rate.Limiter
	mutex        sync.Mutex
	omittedCount int
}

func newLateLog(message string) *lateLog {
	return &lateLog{message: message, limiter: rate.NewLimiter(lateLinesPerSecond, lateLineBurst)}
}

// admitLine reports whether the rate limit allows a line, and how many lines were omitted since the last allowed one.
func (l *lateLog) admitLine() (omittedCount int, isAllowed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.limiter.Allow() {
		l.omittedCount++
		return 0, false
	}
	omittedCount, l.omittedCount = l.omittedCount, 0
	return omittedCount, true
}

// recordStages ends the trace of a call that has failed with err, or succeeded, and logs it if it was late.
func (s *server) recordStages(c *call, err error) {
	c.trace.EnterStage(stage.None)
	times, log := c.trace.GetTimes(), s.lateRequests
	if waiting, isWaiting := errors.AsType[waitingError](err); isWaiting {
		c.retryDelay = waiting.retryDelay
	}
	if times[stage.RetryAfter] = c.retryDelay; c.titleID == "" || c.segmentKey.Track.Kind() == segment.KindImage {
		return
	}
	if s.View.Stages.ObserveTimes(times); c.retryDelay == 0 && c.segmentKey != (segment.Key{}) {
		log = s.lateSegments
	}
	if times.ComputeTotal() <= cmp.Or(s.LateThreshold, demand.MustDeadline) {
		return
	}
	if omittedCount, isAllowed := log.admitLine(); isAllowed {
		s.logLateCall(c, log.message, omittedCount, times, err)
	}
}

// logLateCall adds the stages of the call's fetches to times, and the scheduler's record of what the call has demanded.
func (s *server) logLateCall(c *call, message string, omittedCount int, times stage.Times, err error) {
	logger := s.Logger.With("session", c.session.Name, "title", c.titleID, "path", c.request.URL.Path,
		"status", cmp.Or(c.recorder.status, statusClientClosed), "duration_ms", times.ComputeTotal().Milliseconds(),
		"has_played", c.hasPlayed, "is_stock_player", c.isStockPlayer, "omitted_line_count", omittedCount)
	if err != nil {
		logger = logger.With("code", problem.GetCode(err), "error", err)
	}
	fetchTimes, workers := c.trace.MergeFetches()
	times.MergeMaxima(fetchTimes)
	stages, key, cluster := times.MapMilliseconds(), c.demandedKey, c.cluster
	time.AfterFunc(workerReportDelay, func() {
		if key != (segment.Key{}) {
			explanation, _ := s.Schedulers.Explain(cluster, key) // Without a scheduler, the line has an empty state.
			logger, workers = logger.With("state", explanation.State), append(workers, explanation.Workers...)
			for _, held := range explanation.Claims {
				workers = append(workers, held.Worker)
			}
			maps.Copy(stages, explanation.StageMilliseconds)
		}
		logger.Warn(message, "worker", strings.Join(workers, ","), "stages_ms", stages)
	})
}
