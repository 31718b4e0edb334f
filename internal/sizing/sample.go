// Package sizing predicts the resources that an audience needs, from measurements of a sample of a source.
package sizing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/dimora/playhead/internal/encoder/ffmpeg"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/archive"
	"github.com/dimora/playhead/internal/source/objectstore"
)

const (
	listingParallelism = 16
	// maxEncodedTitleCount limits the titles whose encode is measured, which takes seconds for each.
	maxEncodedTitleCount = 10
)

// titleValuePattern matches the numbers in a refusal that differ between titles.
var titleValuePattern = regexp.MustCompile(`\b(at|is|lasts|has|of|from|to) -?\d[\w.]*`)

// Config configures MeasureSample.
type Config struct {
	Archive archive.Config
	Encoder ffmpeg.Config
	// Rendition is watched in titles without an original. A smaller title supplies its highest one.
	Rendition  segment.Track
	SampleSize int
	// NeedsEncodeCost has encodes measured even if every sampled title has an original.
	NeedsEncodeCost bool
	// OnTitle receives the result of each measurement.
	OnTitle func(name string, hasOriginal bool, err error)
}

// Sample describes a uniform sample of the titles in a source.
type Sample struct {
	TitleCount    int         `json:"title_count"`
	PlayableCount int         `json:"playable_count"`
	FailedCount   int         `json:"failed_count"`
	OriginalCount int         `json:"original_count"`
	SlowTitles    []SlowTitle `json:"slow_titles"`
	// CountsByRefusal counts the playable titles without an original.
	CountsByRefusal map[string]int `json:"refusal_counts"`

	originalCosts, encodeCosts    []titleCost
	onboarding, indexing, warming Step
}

// MeasureSample lists the source and measures one title at a time. Nothing else in the process may use CPU meanwhile.
func MeasureSample(ctx context.Context, config Config) (*Sample, error) {
	catalog, err := archive.Open(config.Archive)
	if err != nil {
		return nil, err
	}
	names, titleCount, err := selectTitles(ctx, catalog, config.SampleSize)
	if err != nil {
		return nil, fmt.Errorf("list the source: %w", err)
	}
	sample := &Sample{TitleCount: titleCount, SlowTitles: []SlowTitle{}, CountsByRefusal: map[string]int{}}
	var playableNames []string
	for _, name := range names {
		hasOriginal, err := sample.addTitle(ctx, config, name)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if config.OnTitle(name, hasOriginal, err); err == nil {
			playableNames = append(playableNames, name)
		}
	}
	if sample.PlayableCount, sample.FailedCount = len(playableNames), len(names)-len(playableNames); sample.PlayableCount == 0 {
		return nil, fmt.Errorf("none of %d sampled titles can be played", len(names))
	}
	if config.NeedsEncodeCost && len(sample.encodeCosts) == 0 {
		for _, name := range playableNames[:min(len(playableNames), maxEncodedTitleCount)] {
			title, err := probeTitle(ctx, config, name)
			if err == nil {
				err = sample.addEncodeCost(ctx, title)
			}
			if err != nil {
				return nil, fmt.Errorf("encode %q: %w", name, err)
			}
		}
	}
	return sample, nil
}

func (s *Sample) addTitle(ctx context.Context, config Config, name string) (hasOriginal bool, _ error) {
	title, err := probeTitle(ctx, config, name)
	if err == nil {
		err = s.addPreparation(ctx, title)
	}
	if err != nil {
		return false, err
	}
	if original := title.probe.Manifest.Original; len(original.Tracks) == 0 {
		if err := s.addEncodeCost(ctx, title); err != nil {
			return false, err
		}
		s.CountsByRefusal[titleValuePattern.ReplaceAllString(original.Refusals[segment.TrackOriginal], "$1 N")]++
		return false, nil
	}
	cost, err := title.measureRemux(ctx)
	if err == nil {
		s.OriginalCount, s.originalCosts = s.OriginalCount+1, append(s.originalCosts, cost)
	}
	return true, err
}

func (s *Sample) addEncodeCost(ctx context.Context, title *probedTitle) error {
	if len(s.encodeCosts) == maxEncodedTitleCount {
		return nil
	}
	cost, err := title.measureEncode(ctx)
	if err == nil {
		s.encodeCosts = append(s.encodeCosts, cost)
	}
	return err
}

// selectTitles returns the sampleSize names with the lowest hashes, so the sample is uniform and repeatable.
func selectTitles(ctx context.Context, catalog source.Catalog, sampleSize int) (names []string, titleCount int, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var mutex sync.Mutex
	addName := func(name string) {
		mutex.Lock()
		defer mutex.Unlock()
		index, _ := slices.BinarySearchFunc(names, segment.HashTitle(name), func(selected string, hash uint64) int {
			return cmp.Compare(segment.HashTitle(selected), hash)
		})
		titleCount++
		names = slices.Insert(names, index, name)[:min(titleCount, sampleSize)]
	}
	_ = objectstore.Walk(ctx, listingParallelism, func(directory string) (subdirectories []string) {
		for name, err := range catalog.ListDirectory(ctx, directory) {
			switch {
			case err != nil:
				cancel(err)
			case strings.HasSuffix(name, "/"):
				subdirectories = append(subdirectories, name)
			default:
				addName(name)
			}
		}
		return subdirectories
	})
	if titleCount == 0 {
		cancel(errors.New("it has no title"))
	}
	return names, titleCount, context.Cause(ctx)
}
