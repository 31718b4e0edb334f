package titleindex

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/wait"
)

type memoryCatalog struct {
	mutex   sync.Mutex
	names   []string
	latency time.Duration
	err     error
	// hungDirectory fails after a timeout.
	hungDirectory string
}

func (c *memoryCatalog) setContent(err error, names ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.names, c.err = names, err
}

func (c *memoryCatalog) setLatency(latency time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.latency = latency
}

func (c *memoryCatalog) ListDirectory(ctx context.Context, directory string) iter.Seq2[string, error] {
	c.mutex.Lock()
	latency, isHung := c.latency, directory != "" && directory == c.hungDirectory
	c.mutex.Unlock()
	if isHung {
		_ = wait.Sleep(ctx, 6*time.Second)
		return maps.All(map[string]error{"": problem.Errorf(problem.SourceUnavailable, "hung")})
	}
	select {
	case <-time.After(latency):
	case <-ctx.Done():
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entries := map[string]error{}
	for _, name := range c.names {
		if rest, isInside := strings.CutPrefix(name, directory); isInside {
			entries[directory+strings.SplitAfter(rest, "/")[0]] = c.err
		}
	}
	return maps.All(entries)
}

// findAll returns the directories and titles of all pages.
func findAll(t *testing.T, index *Index, query Query) (names []string) {
	t.Helper()
	for query.Limit = 2; ; {
		page, err := index.FindPage(t.Context(), query)
		require.NoError(t, err)
		names = slices.Concat(names, page.Directories, page.Titles)
		if query.Cursor = page.NextCursor; query.Cursor == "" {
			return names
		}
	}
}

func TestDirectoriesAreListedInNaturalOrder(t *testing.T) {
	titles := []string{"c/Écho.mp4", "c/talk.mp4", "c/Talk 2.mp4", "c/talk 003.mp4", "c/Talk 10.mp4", "c/Zoo.mp4"}
	names := append([]string{"c/week 10/a.mp4", "c/week 9/b/a.mp4", "cc.mp4"}, titles...)
	index := New(t.Context(), &memoryCatalog{names: names}, 1<<20)
	require.Equal(t, append([]string{"c/week 9", "c/week 10"}, titles...), findAll(t, index, Query{Directory: "/c/"}))
	require.Equal(t, []string{"c", "cc.mp4"}, findAll(t, index, Query{Text: " "}))
	require.Empty(t, findAll(t, index, Query{Directory: "missing"}))
}

func TestIsListedFindsExactlyTheScannedNames(t *testing.T) {
	var names []string
	for number := range 3 * namesPerBlock {
		names = append(names, fmt.Sprint("Talk ", number))
	}
	index := New(t.Context(), &memoryCatalog{names: names}, 1<<20)
	index.StartScans()
	require.Eventually(t, func() bool { return index.IsListed(names[0]) }, time.Minute, time.Millisecond)
	for _, name := range names {
		require.True(t, index.IsListed(name), name)
		require.False(t, index.IsListed(strings.ToLower(name)) || index.IsListed(name+"z"), name)
	}
}

func TestSearchIgnoresCaseAccentsAndWordOrder(t *testing.T) {
	names := []string{
		"Cafe\u0301/Straße 1.mp4", "Physics/Lecture 2.mp4", "Physics/Lecture 12.mp4", "Søren’s Łódź.mp4", "ΟΔΌΣ/講義.mp4",
	}
	index := New(t.Context(), &memoryCatalog{names: names}, 1<<20)
	for text, expected := range map[string][]string{
		"CAFÉ strasse": names[:1], "\ufeff2\u00a0ＰＨＹＳ": names[1:2], "lodz soren's": names[3:4], "οδος 講": names[4:],
		"Physics/Lecture 12.mp4": names[2:3], "physics cafe": nil, "mp4\x00physics": nil,
	} {
		require.Equal(t, expected, findAll(t, index, Query{Text: text}), "%q", text)
	}
	require.Equal(t, names[2:3], findAll(t, index, Query{Text: "12", Directory: "Physics"}))
}

func TestSearchMatchesWholeNumbersAndQuotedPhrases(t *testing.T) {
	names := []string{"2023/Lecture 2.mp4", "2023/Lecture 4.mp4.age", "2023/Lecture 23.m4v.age", "Part 102 lecture.mp4", "S1E02.mp4"}
	index := New(t.Context(), &memoryCatalog{names: names}, 1<<20)
	for text, expected := range map[string][]string{
		"2": {names[0], names[4]}, "002": {names[0], names[4]}, "4": names[1:2], "2023": names[:3], "0": nil, "e0": names[4:],
		`"lecture 2"`: names[:1], "“Lecture 2”": names[:1], `2023 "lecture 23`: names[2:3], `"2 lecture"`: nil,
		`"102 lecture" part`: names[3:4], `"part" ""`: names[3:4],
	} {
		require.Equal(t, expected, findAll(t, index, Query{Text: text}), "%q", text)
	}
}

func TestNumbersInPhrasesIgnoreLeadingZeros(t *testing.T) {
	names := []string{"Week 00 part 10.mp4", "Week 02 part 001.mp4", "Week 2 part 10.mp4", "Week 020 part 1.mp4"}
	index := New(t.Context(), &memoryCatalog{names: names}, 1<<20)
	for text, expected := range map[string][]string{
		`"week 2"`: names[1:3], `"week 002"`: names[1:3], `"02 part"`: names[1:3], `"week 2 part 1"`: names[1:2], `"week 0"`: names[:1],
	} {
		require.Equal(t, expected, findAll(t, index, Query{Text: text}), "%q", text)
	}
}

func checkListAgainstLinearSearch(t *rapid.T) {
	text := rapid.StringOfN(rapid.SampledFrom([]rune("aAbé019 ./")), 1, 8, -1)
	names := rapid.SliceOfNDistinct(text, rapid.IntRange(1, 2*namesPerBlock).Draw(t, "count"), -1, rapid.ID).Draw(t, "names")
	words, after := parseTerms(text.Draw(t, "words")), text.Draw(t, "after")
	builder := listBuilder{runLength: rapid.IntRange(20, 300).Draw(t, "run_length")}
	var expected []string
	for _, name := range names {
		builder.addName(name)
		isMissing := func(word term) bool {
			if strings.Trim(string(word.text), "0123456789") != "" {
				return !strings.Contains(foldText(name), string(word.text))
			}
			return !word.matchesName([]byte(foldText(name)))
		}
		if buildSortKey(name) > buildSortKey(after) && !slices.ContainsFunc(words, isMissing) {
			expected = append(expected, name)
		}
	}
	slices.SortFunc(expected, func(a, b string) int { return strings.Compare(buildSortKey(a), buildSortKey(b)) })
	require.Equal(t, expected, slices.Collect(builder.buildList().iterateMatches(words, after)))
}

func TestListAgreesWithLinearSearch(t *testing.T) { rapid.Check(t, checkListAgainstLinearSearch) }

func FuzzSearchFindsANameByItself(f *testing.F) {
	f.Add("Léçon 010 ½.mp4")
	f.Fuzz(func(t *testing.T, name string) {
		name = strings.ReplaceAll(name, separator, "")
		builder := listBuilder{}
		builder.addName(name)
		require.Equal(t, []string{name}, slices.Collect(builder.buildList().iterateMatches(parseTerms(name), "")))
	})
}

func TestSlowScansRunInTheBackground(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := &memoryCatalog{names: []string{"old.mp4"}, latency: time.Minute}
		index, query := New(t.Context(), catalog, 1<<20), Query{Text: "mp4", Limit: 1}
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		_, err := index.FindPage(ctx, query)
		require.Equal(t, problem.Busy, problem.GetCode(err))
		require.Equal(t, []string{"old.mp4"}, findAll(t, index, query))

		catalog.setContent(problem.Errorf(problem.SourceUnavailable, "offline"), "new.mp4")
		for range 100 {
			time.Sleep(20 * time.Second)
			startedAt := time.Now()
			require.Equal(t, []string{"old.mp4"}, findAll(t, index, query))
			require.Zero(t, time.Since(startedAt))
		}
		catalog.setContent(nil, "new.mp4")
		time.Sleep(3 * time.Hour)
		require.Equal(t, []string{"new.mp4"}, findAll(t, index, query))
	})
}

func TestSmallCatalogsShowChangesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := &memoryCatalog{names: []string{"old.mp4"}, latency: time.Millisecond}
		index := New(t.Context(), catalog, 1<<20)
		for _, name := range []string{"old.mp4", "new.mp4"} {
			catalog.setContent(nil, name)
			time.Sleep(time.Second)
			require.Equal(t, []string{name}, findAll(t, index, Query{Text: "mp4"}))
			require.Equal(t, []string{name}, findAll(t, index, Query{}))
		}
	})
}

func TestHungScanDoesNotDelayTheNextOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := &memoryCatalog{names: []string{"old.mp4"}, latency: time.Millisecond}
		index, query := New(t.Context(), catalog, 1<<20), Query{Text: "mp4"}
		findAll(t, index, query)
		time.Sleep(time.Second)
		catalog.setLatency(time.Hour)
		findAll(t, index, query)
		catalog.setLatency(time.Millisecond)
		time.Sleep(time.Hour + time.Second)
		catalog.setContent(nil, "new.mp4")
		findAll(t, index, query)
		time.Sleep(time.Second)
		require.Equal(t, []string{"new.mp4"}, findAll(t, index, query))
	})
}

func TestIndexSizeIsBounded(t *testing.T) {
	_, err := New(t.Context(), fake.Catalog{}, 1000).FindPage(t.Context(), Query{Text: "synthetic", Limit: 1})
	require.ErrorContains(t, err, "exceeds the gateway's limit of 1000 B")
}

func TestSearchFollowsOtherDirectoriesWhileOneHangs(t *testing.T) {
	for _, hangsAtStart := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			catalog := &memoryCatalog{names: []string{"a/hung/week/kept.mp4", "a/old.mp4"}, latency: time.Millisecond}
			index, query, expected := New(t.Context(), catalog, 1<<20), Query{Text: "mp4"}, []string{"a/new.mp4"}
			if !hangsAtStart {
				expected = append([]string{findAll(t, index, query)[0]}, expected...)
			}
			catalog.mutex.Lock()
			catalog.hungDirectory = "a/hung/"
			catalog.mutex.Unlock()
			findAll(t, index, query)
			catalog.setContent(nil, "a/hung/week/kept.mp4", "a/new.mp4")
			time.Sleep(10 * time.Second)
			findAll(t, index, query)
			time.Sleep(10 * time.Second)
			require.Equal(t, expected, findAll(t, index, query))
			time.Sleep(10 * time.Second) // The last scan ends.
		})
	}
}

func TestListingIDGivesAScanThatStartedLaterOrAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := &memoryCatalog{names: []string{"old.mp4"}, latency: time.Minute}
		index := New(t.Context(), catalog, 1<<20)
		findAll(t, index, Query{})
		catalog.setContent(nil, "new.mp4")
		require.Equal(t, []string{"old.mp4"}, findAll(t, index, Query{}))

		query := Query{ListingID: "first", Limit: 1}
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		_, err := index.FindPage(ctx, query)
		require.Equal(t, problem.Busy, problem.GetCode(err))
		time.Sleep(time.Minute)
		startedAt := time.Now()
		require.Equal(t, []string{"new.mp4"}, findAll(t, index, query))
		require.Zero(t, time.Since(startedAt), "a retry uses the scan of the first attempt")

		catalog.setContent(problem.Errorf(problem.SourceUnavailable, "offline"), "new.mp4")
		query.ListingID = "second"
		_, err = index.FindPage(t.Context(), query)
		require.Equal(t, problem.SourceUnavailable, problem.GetCode(err))
		catalog.setContent(nil, "newer.mp4")
		require.Equal(t, []string{"newer.mp4"}, findAll(t, index, query))
	})
}
