// Package calibration measures and stores the reference encode costs of the titles of a real source.
package calibration

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/segment"
)

const fileFormat = 1

// File is the JSON document that one calibration writes.
type File struct {
	Format int     `json:"format"`
	Videos []Video `json:"videos"`
}

// Video describes the titles that share one content. CPU times are those of the whole file, on one thread.
type Video struct {
	DurationSeconds   float64 `json:"duration_s"`
	LongestGOPSeconds float64 `json:"longest_gop_s"`
	SizeBytes         uint64  `json:"size_bytes"`
	DecodeCPUSeconds  float64 `json:"decode_cpu_s"`
	// EncodeCPUSeconds has one element for each rendition, lowest first. It includes decoding and the audio.
	EncodeCPUSeconds []float64 `json:"encode_cpu_s"`
	Names            []string  `json:"names"`
}

// Read parses and validates a File.
func Read(input io.Reader) (*File, error) {
	var file File
	encoded, err := io.ReadAll(input)
	if err == nil {
		err = json.Unmarshal(bytes.TrimPrefix(encoded, []byte("\ufeff")), &file)
	}
	if err != nil {
		return nil, fmt.Errorf("not a file written by calibrate: %w", err)
	}
	if file.Format != fileFormat {
		return nil, fmt.Errorf("the calibration has format %d, expected %d", file.Format, fileFormat)
	}
	for index, video := range file.Videos {
		times := append([]float64{video.DurationSeconds, video.LongestGOPSeconds, video.DecodeCPUSeconds}, video.EncodeCPUSeconds...)
		if slices.Min(times) < 0 || slices.Max(times) > trace.MaxSeconds || video.DurationSeconds < time.Millisecond.Seconds() {
			return nil, fmt.Errorf("videos[%d] has no duration_s, or a time outside 0 to %d s", index, trace.MaxSeconds)
		}
		if count := len(video.EncodeCPUSeconds); count < 1 || count > len(segment.Renditions) {
			return nil, fmt.Errorf("videos[%d].encode_cpu_s has %d elements, expected 1 to %d", index, count, len(segment.Renditions))
		}
	}
	return &file, nil
}

// Catalog holds calibrated titles, numbered in the order of their IDs.
type Catalog struct {
	Titles      []trace.Title
	numbersByID map[string]int
}

// NewCatalog combines files. A title that several of them describe gets the mean of their costs.
func NewCatalog(files []*File) (*Catalog, error) {
	videosByID := map[string][]*Video{}
	for _, file := range files {
		for _, video := range file.Videos {
			for _, name := range video.Names {
				id := segment.EncodeTitleID(name)
				videosByID[id] = append(videosByID[id], &video)
			}
		}
	}
	if len(videosByID) == 0 {
		return nil, errors.New("the calibration lists no title")
	}
	catalog := &Catalog{numbersByID: map[string]int{}}
	for number, id := range slices.Sorted(maps.Keys(videosByID)) {
		cost, err := computeMeanCost(videosByID[id])
		if err != nil {
			return nil, fmt.Errorf("title %.80q: %w", id, err)
		}
		duration := trace.ConvertSeconds(videosByID[id][0].DurationSeconds)
		catalog.Titles = append(catalog.Titles, trace.Title{ID: id, Number: number, Duration: duration, Cost: cost})
		catalog.numbersByID[id] = number
	}
	return catalog, nil
}

func computeMeanCost(videos []*Video) (*trace.Cost, error) {
	first := videos[0]
	cost := &trace.Cost{
		LongestGOP: trace.ConvertSeconds(first.LongestGOPSeconds), EncodeRatios: make([]float64, len(first.EncodeCPUSeconds)),
		BytesPerSecond: float64(first.SizeBytes) / first.DurationSeconds,
	}
	totalSeconds := first.DurationSeconds * float64(len(videos))
	for _, video := range videos {
		if video.DurationSeconds != first.DurationSeconds || len(video.EncodeCPUSeconds) != len(first.EncodeCPUSeconds) {
			return nil, errors.New("its duration_s or rendition count differs between calibrations")
		}
		cost.DecodeRatio += video.DecodeCPUSeconds / totalSeconds
		for ordinal, seconds := range video.EncodeCPUSeconds {
			cost.EncodeRatios[ordinal] += seconds / totalSeconds
		}
	}
	return cost, nil
}

// DescribeTitles sets the number, duration and cost of every title of replayed. A nil catalog sets nothing.
func (c *Catalog) DescribeTitles(replayed *trace.Trace) error {
	if c == nil {
		return nil
	}
	for _, title := range replayed.Titles {
		number, isKnown := c.numbersByID[title.ID]
		if !isKnown {
			return fmt.Errorf("title %.80q is not in the calibration", title.ID)
		}
		calibrated := c.Titles[number]
		calibrated.Index = title.Index
		*title = calibrated
	}
	for title, tracks := range replayed.ListPlayedTracks(trace.Subset{}) {
		highest := slices.Max(append(slices.DeleteFunc(tracks, segment.Track.IsCopied), segment.Track360p))
		if highest.Ordinal() >= title.CountRenditions() {
			return fmt.Errorf("title %.80q has no rendition %s", title.ID, highest)
		}
	}
	return nil
}
