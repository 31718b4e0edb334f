package health

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/histogram"
	"github.com/dimora/playhead/internal/stage"
)

// ExperienceMetrics exports what players have reported in one way.
type ExperienceMetrics struct {
	recent                      *RecentFigures
	startups, seeks             prometheus.Histogram
	stalls, stallTime, playTime prometheus.Counter
}

// NewExperienceMetrics registers the metrics with the label source. They also feed recent.
func NewExperienceMetrics(registerer prometheus.Registerer, source string, recent *RecentFigures) *ExperienceMetrics {
	const prefix = "playhead_viewer_"
	factory := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"source": source}, registerer))
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: stage.Buckets})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	return &ExperienceMetrics{
		recent:    recent,
		startups:  newHistogram("startup_seconds", "Time from a play to its first frame, as players report it."),
		seeks:     newHistogram("seek_seconds", "Time from a seek until playback can continue, as players report it."),
		stalls:    newCounter("stalls_total", "Stalls during playback, as players report them."),
		stallTime: newCounter("stall_seconds_total", "Duration of those stalls."),
		playTime:  newCounter("play_seconds_total", "Time for which the players that report stalls have played."),
	}
}

// AddExperience records added.
func (m *ExperienceMetrics) AddExperience(added viewer.Experience) {
	m.stalls.Add(float64(added.StallCount))
	m.stallTime.Add(added.StallTime.Seconds())
	m.playTime.Add(added.PlayTime.Seconds())
	m.recent.updateFigures(func(figures *histogram.Figures) {
		figures.StallCount += added.StallCount
		figures.StallTime += added.StallTime
		figures.PlayTime += added.PlayTime
		for _, wait := range added.Startups {
			m.startups.Observe(wait.Seconds())
			figures.Startups.AddRounded(wait)
		}
		for _, wait := range added.Seeks {
			m.seeks.Observe(wait.Seconds())
			figures.Seeks.AddRounded(wait)
		}
	})
}
