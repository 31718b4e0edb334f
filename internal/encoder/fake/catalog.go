package fake

import (
	"context"
	"io"
	"iter"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

const (
	// TitleCount is the number of synthetic titles.
	TitleCount = 3_000_000
	// Revision is the source revision of every synthetic title.
	Revision = "synthetic"

	titlePrefix        = "synthetic-"
	maxTitleDuration   = 3 * time.Hour
	sourceSegmentBytes = 1 << 20
)

// FormatTitleID returns the ID, which is also the name, of synthetic title number.
func FormatTitleID(number int) string { return titlePrefix + strconv.Itoa(number) }

// ParseTitleID reverses FormatTitleID.
func ParseTitleID(id string) (int, error) {
	number, err := strconv.Atoi(strings.TrimPrefix(id, titlePrefix))
	if err != nil || number < 0 || number >= TitleCount || FormatTitleID(number) != id {
		return 0, problem.Errorf(problem.TitleNotFound,
			"title %.80q does not exist: titles are synthetic-0 to synthetic-%d", id, TitleCount-1)
	}
	return number, nil
}

// ComputeTitleDuration returns the length of synthetic title number.
func ComputeTitleDuration(number int) time.Duration {
	return time.Duration(1200+int64(number)*7919%9601) * time.Second
}

// Catalog is the source.Catalog of the synthetic titles.
type Catalog struct {
	// GOPs is profile.Settings.FakeGOPs.
	GOPs []time.Duration
	// HasOriginals is profile.Settings.FakeOriginals. The segments of a synthetic original are on the grid.
	HasOriginals bool
}

// List implements source.Catalog. The cursor is the name of the last title returned.
func (Catalog) List(_ context.Context, cursor string, limit int) (names []string, nextCursor string, err error) {
	previous := -1
	if cursor != "" {
		if previous, err = ParseTitleID(cursor); err != nil {
			return nil, "", err
		}
	}
	end := min(previous+1+limit, TitleCount)
	for number := previous + 1; number < end; number++ {
		names = append(names, FormatTitleID(number))
	}
	if end < TitleCount {
		nextCursor = FormatTitleID(end - 1)
	}
	return names, nextCursor, nil
}

// ListDirectory implements source.Catalog. All titles are in the root.
func (Catalog) ListDirectory(ctx context.Context, directory string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for number := range TitleCount {
			if directory != "" || !yield(FormatTitleID(number), ctx.Err()) {
				return
			}
		}
	}
}

// GetRevision implements source.Catalog.
func (Catalog) GetRevision(_ context.Context, name string) (string, error) {
	_, err := ParseTitleID(name)
	return Revision, err
}

// Open implements source.Catalog. A synthetic title has no bytes.
func (Catalog) Open(_ context.Context, name, _ string) (source.File, error) {
	_, err := ParseTitleID(name)
	return emptyFile{}, err
}

// Describe implements source.Describer.
func (c Catalog) Describe(name string) (*segment.Manifest, error) {
	number, err := ParseTitleID(name)
	if err != nil {
		return nil, err
	}
	manifest := &segment.Manifest{Duration: ComputeTitleDuration(number), Tracks: syntheticTracks}
	manifest.SourceCosts = getSourceCosts(getKeyframeInterval(c.GOPs, number)).Slice(segment.Range{End: manifest.SegmentCount()})
	if c.HasOriginals {
		manifest.Original = syntheticOriginal
	}
	return manifest, nil
}

// sourceCostsByInterval maps a keyframe interval to the segment.SourceCosts of the longest title.
var sourceCostsByInterval sync.Map

// getSourceCosts gives all segments one size, because their complexity is unknown to the scheduler.
func getSourceCosts(keyframeInterval time.Duration) (costs segment.SourceCosts) {
	if cached, isFound := sourceCostsByInterval.Load(keyframeInterval); isFound {
		return cached.(segment.SourceCosts)
	}
	for index := range segment.CountSegments(maxTitleDuration) {
		costs = costs.Append(segment.SourceCost{Preroll: segment.GetStart(index) % keyframeInterval, Bytes: sourceSegmentBytes})
	}
	sourceCostsByInterval.Store(keyframeInterval, costs)
	return costs
}

var syntheticTracks = func() (tracks []segment.TrackInfo) {
	for _, rendition := range segment.Renditions {
		tracks = append(tracks, segment.TrackInfo{
			Track: rendition.Track, Width: rendition.Width, Height: rendition.Height,
			BitsPerSecond: rendition.BitsPerSecond, FrameRate: segment.FrameRate{Frames: 30, Seconds: 1},
		})
	}
	return tracks
}()

var syntheticOriginal = func() segment.Original {
	track := syntheticTracks[segment.Track720p.Ordinal()]
	track.Track, track.PeakBitsPerSecond = segment.TrackOriginal, track.BitsPerSecond
	return segment.Original{Tracks: []segment.TrackInfo{track}}
}()

type emptyFile struct{}

func (emptyFile) ReadAt(context.Context, []byte, int64) (int, error)     { return 0, io.EOF }
func (emptyFile) Size() int64                                            { return 0 }
func (emptyFile) IsEncrypted() bool                                      { return false }
func (emptyFile) ReadSidecars(context.Context) ([]source.Sidecar, error) { return nil, nil }
func (emptyFile) Close() error                                           { return nil }

func (emptyFile) NewSparseReader(context.Context) *io.SectionReader { return nil }
