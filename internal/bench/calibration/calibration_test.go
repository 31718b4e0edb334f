package calibration

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/trace"
)

func formatFile(durationSeconds float64, encodeCPUSeconds string) string {
	return fmt.Sprintf(`{"format": 1, "videos": [{"duration_s": %g, "longest_gop_s": 4, "decode_cpu_s": 25,
		"encode_cpu_s": [%s], "names": ["a/film.mp4"]}]}`, durationSeconds, encodeCPUSeconds)
}

func readCatalog(texts ...string) (*Catalog, error) {
	var files []*File
	for _, text := range texts {
		file, err := Read(strings.NewReader(text))
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	return NewCatalog(files)
}

func TestCatalogGivesTitlesTheirMeanCost(t *testing.T) {
	catalog, err := readCatalog(formatFile(100, "25"), "\ufeff"+formatFile(100, "75")+"\r\n")
	require.NoError(t, err)
	describeTitle := func(id, rendition string) (*trace.Title, error) {
		replayed, err := trace.Build([]trace.Line{{AtSeconds: new(0.0), Viewer: new(0.0), Title: id, Rendition: rendition}})
		require.NoError(t, err)
		return replayed.Titles[0], catalog.DescribeTitles(replayed)
	}
	title, err := describeTitle("a~2Ffilm.mp4", "360p")
	require.NoError(t, err)
	require.Equal(t, 100*time.Second, title.Duration)
	require.Equal(t, &trace.Cost{EncodeRatios: []float64{0.5}, DecodeRatio: 0.25, LongestGOP: 4 * time.Second}, title.Cost)
	_, err = describeTitle("a~2Ffilm.mp4", "720p")
	require.ErrorContains(t, err, "has no rendition 720p")
	_, err = describeTitle("other.mp4", "360p")
	require.ErrorContains(t, err, `"other.mp4" is not in the calibration`)
}

func TestBadCalibrationNamesItsCause(t *testing.T) {
	for expected, texts := range map[string][]string{
		"not a file written by calibrate": {"[1"},
		"has format 2":                    {`{"format": 2}`},
		"lists no title":                  {`{"format": 1}`},
		"has no duration_s":               {formatFile(0, "1")},
		"a time outside":                  {formatFile(1, "-1")},
		"encode_cpu_s has 4 elements":     {formatFile(1, "1, 2, 3, 4")},
		"differs between calibrations":    {formatFile(1, "1"), formatFile(1, "1, 2")},
	} {
		_, err := readCatalog(texts...)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzReadCatalog(f *testing.F) {
	f.Add(formatFile(100, "25, 50"))
	f.Fuzz(func(t *testing.T, text string) {
		if catalog, err := readCatalog(text); err == nil {
			require.Positive(t, catalog.Titles[0].Duration)
			require.Positive(t, catalog.Titles[0].CountRenditions())
		}
	})
}
