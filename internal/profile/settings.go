// Package profile holds the encoder settings of a cluster, from which the profile in every title version follows.
package profile

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/dimora/playhead/internal/segment"
)

// Values of Settings.Name.
const (
	NameFFmpeg = "ffmpeg"
	NameFake   = "fake"
)

// profileRevision changes whenever new segments would not play beside stored ones.
const profileRevision = "1"

// Limits of Settings.FakeSegmentBytes. The minimum leaves room for the header line.
const (
	minFakeSegmentBytes = 160
	maxFakeSegmentBytes = 16 << 20
)

// Settings selects and configures the encoder of a cluster.
type Settings struct {
	Name string
	// FakeCost is the CPU time of a fake 720p segment of average complexity.
	FakeCost time.Duration
	// FakeSegmentBytes is the size of every fake segment, or 0 for the rendition's bitrate.
	FakeSegmentBytes int
	// FakeSlowRatio is the share of titles that cost 2.5 times as much.
	FakeSlowRatio float64
	// FakeOriginals gives every synthetic title an original.
	FakeOriginals bool
	// FakeGOPs holds the keyframe intervals that the synthetic titles have in turn. Empty means one segment.
	FakeGOPs []time.Duration
	// FakeDeterministic makes two encodes of one segment identical.
	FakeDeterministic bool
}

// AddFlags registers the settings on flags.
func (s *Settings) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&s.Name, "encoder", NameFFmpeg, "encoder: ffmpeg, or fake to burn CPU on synthetic titles")
	flags.DurationVar(&s.FakeCost, "fake-cost", time.Second, "CPU time of one fake 720p segment")
	flags.IntVar(&s.FakeSegmentBytes, "fake-segment-bytes", 0, "size of every fake segment (0: the rendition's bitrate)")
	flags.Float64Var(&s.FakeSlowRatio, "fake-slow-ratio", 0, "share of synthetic titles that cost 2.5 times as much")
	flags.BoolVar(&s.FakeOriginals, "fake-originals", false, "give every synthetic title an original, the size of its 720p")
	s.AddGOPsFlag(flags)
	flags.BoolVar(&s.FakeDeterministic, "fake-deterministic", false, "make two fake encodes of one segment identical")
}

// AddGOPsFlag registers only FakeGOPs.
func (s *Settings) AddGOPsFlag(flags *pflag.FlagSet) {
	flags.DurationSliceVar(&s.FakeGOPs, "fake-gops", []time.Duration{segment.Duration},
		"keyframe intervals that the synthetic titles have in turn")
}

// Validate returns an error that names the first invalid flag.
func (s *Settings) Validate() error {
	switch {
	case s.Name != NameFFmpeg && s.Name != NameFake:
		return fmt.Errorf("--encoder is %q, expected ffmpeg or fake", s.Name)
	case s.FakeCost < 0:
		return fmt.Errorf("--fake-cost is %s, expected at least 0", s.FakeCost)
	case s.FakeSegmentBytes != 0 && (s.FakeSegmentBytes < minFakeSegmentBytes || s.FakeSegmentBytes > maxFakeSegmentBytes):
		return fmt.Errorf("--fake-segment-bytes is %d, expected 0 or %d to %d",
			s.FakeSegmentBytes, minFakeSegmentBytes, maxFakeSegmentBytes)
	case !(s.FakeSlowRatio >= 0 && s.FakeSlowRatio <= 1):
		return fmt.Errorf("--fake-slow-ratio is %g, expected 0 to 1", s.FakeSlowRatio)
	case slices.ContainsFunc(s.FakeGOPs, func(interval time.Duration) bool { return interval <= 0 }):
		return fmt.Errorf("--fake-gops is %v, expected positive durations", s.FakeGOPs)
	}
	return nil
}

// Profile returns the encoding profile that enters every title version.
func (s *Settings) Profile() string { return s.Name + "-" + profileRevision }
