package titleindex

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"
)

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSearch finds the first 100 matches among 3 million paths of about 95 bytes.
func BenchmarkSearch(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	vocabulary := make([]string, 50_000)
	for index := range vocabulary {
		for range 2 + random.IntN(4) {
			vocabulary[index] += string([]byte{"bcdfghklmnprstvw"[random.IntN(16)], "aeiou"[random.IntN(5)]})
		}
	}
	ranks := rand.NewZipf(random, 1.1, 10, uint64(len(vocabulary)-1))
	drawWord := func() string { return vocabulary[ranks.Uint64()] }
	builder, startTime := listBuilder{runLength: namesPerRun}, readCPUTime()
	for course := range 100_000 {
		directory := fmt.Sprintf("Lectures/%d Autumn/%s %d - %s %s", 1990+course%35, drawWord(), course%900, drawWord(), drawWord())
		for lecture := range 30 {
			extension := [...]string{"mp4", "mkv"}[lecture%2]
			builder.addName(fmt.Sprintf("%s/Lecture %d - %s %s %s.%s", directory, lecture, drawWord(), drawWord(), drawWord(), extension))
		}
	}
	list := builder.buildList()
	b.Logf("built %d MB in %s of CPU time", builder.runBytes/1e6, readCPUTime()-startTime)
	for _, query := range [][2]string{
		{"common", "lecture"}, {"absent", "quixotic"}, {"rare", vocabulary[49_000]},
		{"two words", vocabulary[300] + " " + vocabulary[400]}, {"common but disjoint", "mp4 mkv"},
	} {
		b.Run(query[0], func(b *testing.B) {
			startTime := readCPUTime()
			for b.Loop() {
				matchCount := 0
				for range list.iterateMatches(parseTerms(query[1]), "") {
					if matchCount++; matchCount == 100 {
						break
					}
				}
			}
			b.ReportMetric((readCPUTime()-startTime).Seconds()*1000/float64(b.N), "cpu-ms/op")
		})
	}
}
