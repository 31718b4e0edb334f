package httpapi

import (
	"errors"

	"github.com/dimora/playhead/internal/stage"
)

// recordStages ends the trace of a call that has failed with err, or succeeded.
func (s *server) recordStages(c *call, err error) {
	c.trace.EnterStage(stage.None)
	times := c.trace.GetTimes()
	if waiting, isWaiting := errors.AsType[waitingError](err); isWaiting {
		c.retryDelay = waiting.retryDelay
	}
	if times[stage.RetryAfter] = c.retryDelay; c.titleID != "" {
		s.View.Stages.ObserveTimes(times)
	}
}
