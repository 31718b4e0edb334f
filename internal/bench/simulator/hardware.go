package simulator

import (
	"fmt"
	"math"
	"time"

	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/segment"
)

// Hardware describes how real machines differ from ideal ones, which are the zero value.
type Hardware struct {
	// PublishJitter is the mean of an exponential delay that is added to Config.PublishDelay.
	PublishJitter time.Duration
	// StealRatio is the mean of an exponential share that is added to each encode.
	StealRatio float64
	// CostDeviation is the standard deviation of the logarithm of a further factor for each encode.
	CostDeviation float64
	// LostCPURatio is the share of each core that encodes do not get.
	LostCPURatio float64
	// ReadDelay plus an exponential time with the mean ReadJitter is the wait of a job for its source.
	ReadDelay, ReadJitter time.Duration
	// TitleFactors, if set, selects the costs of ffmpeg. Title n has the factor at index n modulo their count.
	TitleFactors []float64
}

// The stages of ffmpeg, as shares of profile.Settings.FakeCost. journal/simulator.md has the fit.
const (
	decodeShare, scaleShare, setupShare, prerollSharePerSecond = 0.30, 0.04, 0.04, 0.105
	// A worker keeps spareProcessCount processes, and replaces them before work that is not must.
	launchTime, spareProcessCount = 120 * time.Millisecond, 6
)

var x264Shares = [len(segment.Renditions)]float64{0.11, 0.37, 0.85}

// ApplyHardware sets the delays and costs that were measured on single-core machines
// with the encoder "fake", "ffmpeg" or, for calibrated titles in S3, "resident". "ideal" changes nothing.
func (c *Config) ApplyHardware(name string) error {
	switch name {
	case "ideal":
		return nil
	case "fake":
		c.LostCPURatio = 0.07
	case "ffmpeg":
		c.LostCPURatio, c.SpeedSpread, c.TitleFactors = 0.14, 0.2, []float64{1.3, 1.12, 1.12, 0.97, 0.49}
		c.Cluster.Encoder.FakeCost, c.Cluster.Encoder.FakeGOPs = 1560*time.Millisecond,
			[]time.Duration{2 * time.Second, 4 * time.Second}
	case "resident":
		c.SpeedSpread, c.CostDeviation, c.LostCPURatio, c.RoundTrip = 0.2, 0.24, 0.03, 3*time.Millisecond
		c.ReadDelay, c.ReadJitter = 50*time.Millisecond, 50*time.Millisecond
		c.PublishDelay, c.PublishJitter = 30*time.Millisecond, 25*time.Millisecond
		return nil
	default:
		return fmt.Errorf("--hardware is %q, expected ideal, fake, ffmpeg or resident", name)
	}
	c.RoundTrip, c.PublishDelay, c.PublishJitter, c.StealRatio = 3*time.Millisecond, 40*time.Millisecond, 45*time.Millisecond, 0.055
	return nil
}

// DescribeTitleCosts makes the load of c.Trace follow TitleFactors. Run calls it.
func (c *Config) DescribeTitleCosts() {
	for _, title := range c.Trace.Titles {
		if len(c.TitleFactors) == 0 || !title.IsSynthetic {
			continue
		}
		unitCost := c.computeUnitCost(title).Seconds()
		title.Cost = &trace.Cost{DecodeRatio: prerollSharePerSecond * unitCost, LongestGOP: c.getKeyframeInterval(title)}
		for _, x264Share := range x264Shares {
			title.Cost.EncodeRatios = append(title.Cost.EncodeRatios,
				(decodeShare+scaleShare+x264Share)*unitCost/(decodeShare+scaleShare+x264Shares[1])/segment.Duration.Seconds())
		}
	}
}

func (c *Config) computeUnitCost(title *trace.Title) time.Duration {
	return time.Duration(float64(c.Cluster.Encoder.FakeCost) * c.TitleFactors[title.Number%len(c.TitleFactors)])
}

func (c *Config) getKeyframeInterval(title *trace.Title) time.Duration {
	return c.Cluster.Encoder.FakeGOPs[title.Number%len(c.Cluster.Encoder.FakeGOPs)]
}

// drawCost returns the slot time that the machine needs for work.
func (m *Machine) drawCost(work Work) time.Duration {
	s, title := m.simulation, m.simulation.Trace.Titles[work.Segment.TitleIndex]
	var cost time.Duration
	switch {
	case !title.IsSynthetic:
		cost = s.computeCalibratedCost(title, work)
	case len(s.TitleFactors) > 0:
		cost = m.computeFFmpegCost(title, work)
	default:
		cost = fake.ComputeStepCost(s.Cluster.Encoder, title.Number,
			fake.Step{Track: work.Segment.Track, Index: work.Segment.Index, Part: work.Part, IsContinuation: work.IsContinuation})
	}
	if s.CostDeviation > 0 {
		cost = time.Duration(float64(cost) * math.Exp(s.CostDeviation*m.random.NormFloat64()))
	}
	return time.Duration(float64(cost) * m.costFactor * (1 + s.StealRatio*m.random.ExpFloat64()) / (1 - s.LostCPURatio))
}

func (m *Machine) computeFFmpegCost(title *trace.Title, work Work) (cost time.Duration) {
	start, end := work.selectMediaTime()
	share := (decodeShare + scaleShare + x264Shares[work.Segment.Track.Ordinal()]) * float64(end-start) / float64(segment.Duration)
	if !work.IsContinuation {
		share += setupShare + prerollSharePerSecond*(start%m.simulation.getKeyframeInterval(title)).Seconds()
		if m.usedProcessCount++; work.Tier != demand.Must {
			cost, m.usedProcessCount = time.Duration(m.usedProcessCount)*launchTime, 0
		} else if m.usedProcessCount > spareProcessCount {
			cost, m.usedProcessCount = launchTime, spareProcessCount
		}
	}
	return cost + time.Duration(share*float64(m.simulation.computeUnitCost(title)))
}

// DrawReadTime returns the time for which a new job waits for its source.
func (m *Machine) DrawReadTime() time.Duration {
	if m.simulation.ReadJitter == 0 {
		return m.simulation.ReadDelay
	}
	return m.simulation.ReadDelay + time.Duration(m.random.ExpFloat64()*float64(m.simulation.ReadJitter))
}
