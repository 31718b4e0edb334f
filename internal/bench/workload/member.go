package workload

import (
	"math"
	"math/rand/v2"

	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/segment"
)

// Behaviour that all workloads share. Times in this file are seconds.
const (
	// arrivalSeconds is the mean of the exponential arrival time. A play starts with as
	// much must work as 5 s of playback, so load is constant while viewers arrive.
	arrivalSeconds = 5

	// Watch time is log-normal: mean 185 s, 99th percentile 24 minutes.
	medianWatchSeconds, watchSigma = 90, 1.2
	medianPauseSeconds, pauseSigma = 4, 0.7
	pauseIntervalSeconds           = 120
	// A switch changes the rate or the rendition for switchSeconds on average.
	switchIntervalSeconds, switchSeconds = 300, 10

	// skipShare is the share of seeks that are relative.
	skipShare = 0.4
	// After a play a viewer closes, vanishes, or else plays another title.
	closeShare, vanishShare = 0.4, 0.1

	stormShare, stormSeconds = 0.3, 2
	// Surge viewers arrive and leave within these fractions of the trace.
	surgeArrivalStart, surgeArrivalEnd     = 0.25, 0.35
	surgeDepartureStart, surgeDepartureEnd = 0.6, 0.65

	// Most viewers of the arrivals workloads come between these times.
	arrivalsStart, arrivalsEnd = 20, 25

	// endMarginSeconds keeps a must window at the highest rate inside its stretch.
	endMarginSeconds = 10
)

// Mixes, in which every element is equally likely.
var (
	// renditionMix holds ordinals: 25% 360p, 60% 720p and 15% 1080p, which cost 1.0 on average.
	renditionMix = []int{0, 0, 0, 0, 0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 2}
	rateMix      = []float64{0.75, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1.25, 1.5, 2}
	switchRates  = []float64{0.5, 1.25, 1.5, 2}
	// seekRateMix scales how often a viewer seeks, by 1.0 on average.
	seekRateMix = []float64{0.5, 0.5, 0.5, 1, 2.5}
	skipMix     = []float64{-30, -10, -10, 10, 10, 10, 30, 30}
)

// member generates the consecutive viewers at one index of the population.
type member struct {
	config   Config
	behavior behavior
	catalog  catalog
	random   *rand.Rand
	lines    []trace.Line

	isPopular, playsOriginals bool
	// isInEncodedStorm lasts for the play of the storm's title.
	isInEncodedStorm              bool
	usualRendition                int
	usualRate                     float64
	seekInterval, medianWatchTime float64
	// stormAt is infinite if the member has no storm ahead.
	stormAt, endAt float64

	viewerID int64
	now      float64
	// timeToSeek carries the time until the next seek from one play to the next.
	timeToSeek float64
	playback
}

// playback is the state of one play of one title.
type playback struct {
	position, maxPosition float64
	// rendition is the ordinal that the viewer prefers, which can exceed maxRendition.
	rendition, maxRendition int
	rate                    float64
	isPaused                bool
}

func newMember(config Config, behavior behavior, catalog catalog, index int) *member {
	// Attributes follow low-discrepancy sequences, so that every population size has the stated mix.
	computeQuantile := func(prime float64) float64 { return math.Mod(0.5+float64(index)*math.Sqrt(prime), 1) }
	duration := config.Duration.Seconds()
	s := &member{
		config: config, behavior: behavior, catalog: catalog,
		random:          rand.New(rand.NewPCG(config.Seed, uint64(index))),
		usualRendition:  renditionMix[int(computeQuantile(2)*float64(len(renditionMix)))],
		usualRate:       rateMix[int(computeQuantile(3)*float64(len(rateMix)))],
		isPopular:       computeQuantile(5) < behavior.popularShare,
		seekInterval:    behavior.seekIntervalSeconds / seekRateMix[int(computeQuantile(11)*float64(len(seekRateMix)))],
		playsOriginals:  computeQuantile(13) < config.OriginalShare,
		medianWatchTime: medianWatchSeconds,
		stormAt:         math.Inf(1), endAt: duration, viewerID: int64(index),
	}
	joinsStorm := index%10 < stormShare*10 && (config.ChooseTitle == nil || s.playsOriginals)
	if behavior.isolatesColdViewers {
		s.isPopular = joinsStorm || computeQuantile(5) < (behavior.popularShare-stormShare)/(1-stormShare)
	}
	if behavior.popularShare > 0 && !s.isPopular {
		s.medianWatchTime = behavior.medianColdWatchSeconds
	}
	s.timeToSeek = min(s.drawSeekInterval(), s.drawSeekInterval())
	s.now = math.Mod(s.drawExponential(arrivalSeconds), duration/2)
	if config.ArrivalDuration > 0 {
		s.now = s.drawUniform(0, config.ArrivalDuration.Seconds())
	}
	if behavior.hasSurge && index%2 == 1 {
		s.now = duration * s.drawUniform(surgeArrivalStart, surgeArrivalEnd)
		s.endAt = duration * s.drawUniform(surgeDepartureStart, surgeDepartureEnd)
	}
	if behavior.hasArrivals && index%6 != 0 {
		s.now = min(s.drawUniform(arrivalsStart, arrivalsEnd), duration/2)
	}
	if config.StormAt > 0 && joinsStorm {
		s.stormAt = config.StormAt.Seconds() + stormSeconds*computeQuantile(7)
		s.now = min(s.now, s.stormAt)
	}
	return s
}

func (s *member) generateLines() []trace.Line {
	for {
		s.generatePlay()
		if s.now >= s.endAt {
			s.emit(trace.Line{End: trace.EndClose})
			return s.lines
		}
		if draw := s.random.Float64(); draw < closeShare+vanishShare && s.now < s.stormAt {
			end := trace.EndClose
			if draw < vanishShare {
				end = trace.EndVanish
			}
			s.emit(trace.Line{End: end})
			s.viewerID += int64(s.config.ViewerCount)
		}
	}
}

// generatePlay emits the lines of one play and advances s.now to its end.
func (s *member) generatePlay() {
	seekAt := s.now + s.timeToSeek
	if s.isInEncodedStorm = s.now >= s.stormAt && s.config.ChooseTitle != nil; s.now >= s.stormAt {
		// These viewers came for one moment, and watch on from it without seeking.
		s.stormAt, seekAt = math.Inf(1), math.Inf(1)
		s.startPlay(s.catalog.stormTitle, func() float64 { return s.catalog.stormPositionSeconds })
	} else {
		s.startPlay(s.drawTitle(), s.drawStartPosition)
	}
	if s.behavior.isLinear {
		s.advanceTo(min(s.stormAt, s.endAt))
		return
	}
	stopAt := min(s.now+s.drawLogNormal(s.medianWatchTime, watchSigma), s.stormAt, s.endAt)
	pauseAt := s.now + s.drawExponential(pauseIntervalSeconds)
	switchAt := s.now + s.drawExponential(switchIntervalSeconds)
	for {
		s.advanceTo(min(stopAt, seekAt, pauseAt, switchAt))
		switch s.now {
		case seekAt:
			s.emitSeek()
			s.timeToSeek = s.drawSeekInterval()
			seekAt += s.timeToSeek
		case pauseAt:
			pauseAt += s.togglePause()
		case switchAt:
			switchAt += s.toggleSwitch()
		default:
			s.timeToSeek = min(s.timeToSeek, seekAt-s.now)
			return
		}
	}
}

// advanceTo plays until the given time, or until the playhead reaches maxPosition.
func (s *member) advanceTo(at float64) {
	if !s.isPaused {
		at = min(at, s.now+max(s.maxPosition-s.position, 0)/s.rate)
		s.position += (at - s.now) * s.rate
	}
	s.now = at
}

func (s *member) startPlay(number int, choosePosition func() float64) {
	title := s.config.selectTitle(number, s.playsOriginals && !s.isInEncodedStorm)
	length := title.Duration
	if number < PopularTitleCount {
		length = min(length, PopularDuration)
	}
	s.playback = playback{
		maxPosition: length.Seconds() - endMarginSeconds, rate: s.usualRate,
		rendition: s.usualRendition, maxRendition: title.CountRenditions() - 1,
	}
	s.position = roundToMillisecond(choosePosition())
	s.emit(trace.Line{
		Title: title.ID, Rendition: s.getRenditionName(s.rendition),
		PositionSeconds: new(s.position), Rate: new(s.rate),
	})
}

func (s *member) drawTitle() int {
	if s.isPopular {
		return drawZipfRank(s.random, s.behavior.popularTitleCount, popularZipfExponent)
	}
	return s.avoidPopularTitles(s.catalog.drawColdTitle(s.random, s.behavior.zipfExponent))
}

// avoidPopularTitles moves a cold title's number on if it wraps around to a popular real title.
func (s *member) avoidPopularTitles(number int) int {
	if s.behavior.isolatesColdViewers && IsPopular(GetTitle(s.config.Titles, number)) {
		return number + PopularTitleCount
	}
	return number
}

func (s *member) drawStartPosition() float64 {
	if s.random.Float64() < s.behavior.openingShare {
		return 0
	}
	return s.drawUniform(0, s.maxPosition)
}

// drawSeekInterval is uniform. Many viewers together still seek as a Poisson process
// over a few seconds, but the 30 s load varies less than with exponential intervals.
// The lower of two draws is the remaining time of an interval in steady state.
func (s *member) drawSeekInterval() float64 { return s.drawUniform(0, 2*s.seekInterval) }

func (s *member) emitSeek() {
	skip := skipMix[s.random.IntN(len(skipMix))]
	if s.random.Float64() < skipShare && s.position+skip < s.maxPosition {
		s.position = max(s.position+skip, 0)
		s.emit(trace.Line{SkipSeconds: &skip})
		return
	}
	s.position = roundToMillisecond(s.drawUniform(0, s.maxPosition))
	s.emit(trace.Line{PositionSeconds: new(s.position)})
}

// togglePause pauses or resumes, and returns the time until the next toggle.
func (s *member) togglePause() float64 {
	if s.isPaused = !s.isPaused; s.isPaused {
		s.emit(trace.Line{Rate: new(0.0)})
		return s.drawLogNormal(medianPauseSeconds, pauseSigma)
	}
	s.emit(trace.Line{Rate: new(s.rate)})
	return s.drawExponential(pauseIntervalSeconds)
}

// toggleSwitch leaves or restores the usual rate and rendition, and returns the time until the next toggle.
func (s *member) toggleSwitch() float64 {
	switch {
	case s.rendition != s.usualRendition || s.rate != s.usualRate:
		s.setRendition(s.usualRendition)
		s.setRate(s.usualRate)
		return s.drawExponential(switchIntervalSeconds)
	case s.random.IntN(2) == 0:
		s.setRendition((s.rendition + 1 + s.random.IntN(2)) % len(segment.Renditions))
	default:
		s.setRate(switchRates[s.random.IntN(len(switchRates))])
	}
	return s.drawExponential(switchSeconds)
}

func (s *member) setRendition(ordinal int) {
	if ordinal != s.rendition {
		s.emit(trace.Line{Rendition: s.getRenditionName(ordinal)})
	}
	s.rendition = ordinal
}

func (s *member) getRenditionName(ordinal int) string {
	if s.playsOriginals && !s.isInEncodedStorm {
		return segment.TrackOriginal.String()
	}
	return segment.Renditions[min(ordinal, s.maxRendition)].Name
}

func (s *member) setRate(rate float64) {
	if rate != s.rate && !s.isPaused {
		s.emit(trace.Line{Rate: &rate})
	}
	s.rate = rate
}

func (s *member) emit(line trace.Line) {
	line.AtSeconds, line.Viewer = new(roundToMillisecond(s.now)), new(float64(s.viewerID))
	s.lines = append(s.lines, line)
}

func (s *member) drawUniform(low, high float64) float64 { return low + (high-low)*s.random.Float64() }

func (s *member) drawExponential(mean float64) float64 { return mean * s.random.ExpFloat64() }

func (s *member) drawLogNormal(median, sigma float64) float64 {
	return median * math.Exp(sigma*s.random.NormFloat64())
}

func roundToMillisecond(seconds float64) float64 { return math.Round(seconds*1000) / 1000 }
