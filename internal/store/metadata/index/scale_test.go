package index_test

// These are the steps of scripts/measure-store.sh. They are in this package because the fill needs index.FillPack.

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/shardlog"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/placement"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/wait"
)

const (
	digestBytes, manifestBytes, encodedBytes = 49, 300, 750_000
	filledSegmentCount                       = 334
	// Each realTitleInterval-th title gets real entries, which the nodes then move. The others get only a pack record.
	realTitleInterval = 1000
	// The titles below reservedTitleCount are for purges. They have real entries, and are never sampled.
	reservedTitleCount = 30
	// A viewer publishes playLength segments of a title, one every 2 s.
	playLength = 60
	// The viewers arrive during the first arrivalRoundCount segments.
	arrivalRoundCount = 10
)

var (
	scaleDirectory    = flag.String("scale-directory", "", "directory of the samples, and of node-1 to node-N")
	scaleStores       = flag.String("scale-stores", "", "addresses of the nodes")
	scaleTitleCount   = flag.Int("scale-titles", 0, "number of filled titles")
	scaleDigestRate   = flag.Float64("scale-digests", 0, "load: digests a second")
	scaleEncodedRate  = flag.Float64("scale-encoded-mb", 0, "load: MB of encoded segments a second")
	scaleFirstSegment = flag.Uint("scale-first-segment", 600, "load: index above those of the fill and of earlier loads")
	scaleSampleCount  = flag.Int("scale-samples", math.MaxInt, "check: number of lines of the samples to read")
)

// scaleObject determines a key and its incompressible bytes.
type scaleObject struct {
	titleNumber int
	track       segment.Track
	index       uint32
	size        int
}

func newScaleTitle(number int) segment.TitleRef {
	id := fmt.Sprintf("archive~2Fd%04d~2Ftitle-%08d.mp4", number/1000, number)
	return segment.TitleRef{ID: id, TitleVersion: segment.TitleVersion{TitleHash: segment.HashTitle(id), Version: 1}}
}

func (o scaleObject) getKey() segment.Key { return newScaleTitle(o.titleNumber).Key(o.track, o.index) }

func (o scaleObject) generateBytes() []byte {
	var seed [32]byte
	copy(seed[:], fmt.Sprintln(o.titleNumber, uint16(o.track), o.index))
	data := make([]byte, o.size)
	_, _ = rand.NewChaCha8(seed).Read(data)
	return data
}

func (o scaleObject) recordSample(samples *os.File) {
	if o.titleNumber >= reservedTitleCount {
		fmt.Fprintln(samples, o.titleNumber, uint16(o.track), o.index, o.size)
	}
}

func (o scaleObject) publish(ctx context.Context, client *storeclient.Client) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	data := o.generateBytes()
	entry, _, err := client.Publish(ctx, o.getKey(), data, false)
	switch {
	case errors.Is(err, model.ErrRetired) && o.titleNumber < reservedTitleCount:
		return nil
	case err == nil && entry.Pack != nil: // A move has overtaken a repeated attempt.
		return o.checkBytes(ctx, client)
	case err == nil && entry.Digest != segment.ComputeDigest(data):
		return fmt.Errorf("the winner has the other digest %s", entry.Digest)
	}
	return err
}

func (o scaleObject) checkBytes(ctx context.Context, client *storeclient.Client) error {
	if read, err := client.Get(ctx, o.getKey()); err != nil {
		return fmt.Errorf("read %+v: %w", o, err)
	} else if !bytes.Equal(read.Data, o.generateBytes()) {
		return fmt.Errorf("%+v has other bytes than were published", o)
	}
	return nil
}

// openSamples skips the benchmark unless scripts/measure-store.sh runs it.
func openSamples(b *testing.B) *os.File {
	if *scaleDirectory == "" {
		b.Skip("it needs -scale-directory")
	}
	samples, err := os.OpenFile(filepath.Join(*scaleDirectory, "samples"), os.O_CREATE|os.O_APPEND|os.O_RDWR, 0o600)
	require.NoError(b, err)
	b.Cleanup(func() { assert.NoError(b, samples.Close()) })
	return samples
}

func openScaleClient(b *testing.B) *storeclient.Client {
	client, err := storeclient.New(storeclient.Config{
		Addresses: strings.Split(*scaleStores, ","), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(b, err)
	return client
}

// BenchmarkScaleFill gives each title a manifest with real shards and its segments, in the files of stopped nodes.
func BenchmarkScaleFill(b *testing.B) {
	samples := openSamples(b)
	formatPath := func(id model.NodeID, name string) string {
		return fmt.Sprintf("%s/node-%d/%s", *scaleDirectory, id, name)
	}
	filled, err := index.Open(index.Config{CacheBytes: 1 << 30, Config: database.Config{
		FS: vfs.Default, Directory: formatPath(1, "consensus/index"), Logger: slog.Default(),
		OnDamage: func(err error) { b.Error(err) },
	}})
	require.NoError(b, err)
	state, logs := filled.GetState(), map[model.NodeID]*shardlog.Log{}
	require.NotZero(b, state.ColdTier.ID)
	for _, member := range state.Members {
		logs[member.ID], err = shardlog.Open(formatPath(member.ID, "shards"))
		require.NoError(b, errors.Join(err, os.RemoveAll(formatPath(member.ID, "audit-record.v1"))))
		defer logs[member.ID].Close()
	}
	numbers, hashes := make([]int, *scaleTitleCount), make([]uint64, *scaleTitleCount)
	for number := range numbers {
		numbers[number], hashes[number] = number, newScaleTitle(number).TitleHash
	}
	slices.SortFunc(numbers, func(left, right int) int { return cmp.Compare(hashes[left], hashes[right]) })
	for batch := range slices.Chunk(numbers, 8000) {
		var commands []index.Command
		var appends sync.WaitGroup
		for _, number := range batch {
			manifest := scaleObject{number, segment.TrackManifest, 0, manifestBytes}
			if number%realTitleInterval == 0 {
				manifest.recordSample(samples)
			}
			commands = appendTitleCommands(append(commands, writeShards(b, state, logs, manifest, &appends)), number, samples)
		}
		appends.Wait()
		results, _, err := filled.Apply([]index.LogEntry{{Index: state.AppliedIndex, Term: state.AppliedTerm, Commands: commands}})
		require.NoError(b, err)
		require.False(b, slices.ContainsFunc(results[0], func(result index.Result) bool { return result.Outcome != index.Applied }))
	}
	require.NoError(b, errors.Join(filled.Flush(), filled.Close()))
	for _, member := range state.Members[1:] {
		current := formatPath(member.ID, "consensus/index/current")
		require.NoError(b, errors.Join(os.RemoveAll(current), os.CopyFS(current, os.DirFS(formatPath(1, "consensus/index/current")))))
	}
}

func appendTitleCommands(commands []index.Command, titleNumber int, samples *os.File) []index.Command {
	title := newScaleTitle(titleNumber)
	commands = append(commands, index.TouchTitle{
		Title: title.TitleVersion, TitleID: title.ID, WatchedAt: time.Now().Add(-48*time.Hour - rand.N(8760*time.Hour)),
	})
	if titleNumber%realTitleInterval != 0 && titleNumber >= reservedTitleCount {
		return append(commands, index.FillPack{SegmentCount: filledSegmentCount, Pack: model.Pack{
			PackName: model.PackName{Title: title.TitleVersion, ID: rand.Uint64() | 1}, Size: 36_000, TableSize: 36_000,
			TableDigest: segment.ComputeDigest([]byte(title.ID)),
		}})
	}
	for offset := range uint32(filledSegmentCount) {
		digest := scaleObject{titleNumber, segment.TrackOriginal, offset, digestBytes}
		if offset%200 == 7 {
			digest.recordSample(samples)
		}
		value := digest.generateBytes()
		commands = append(commands, index.Commit{
			Key: digest.getKey(), Digest: segment.ComputeDigest(value), Size: len(value), Value: value,
		})
	}
	return commands
}

// writeShards returns the commit of stored, whose receipts are set once appends is done.
func writeShards(
	b *testing.B, state *model.State, logs map[model.NodeID]*shardlog.Log, stored scaleObject, appends *sync.WaitGroup,
) index.Command {
	key, data := stored.getKey(), stored.generateBytes()
	receipts := make([]model.Receipt, state.GetFaultTolerance()+1)
	upload := model.Upload{ID: model.UploadID(rand.Uint64()), DataShardCount: 1, Receipts: receipts}
	for shard, node := range placement.OrderByKey(state.GetMemberSet().ListIDs(), key)[:len(receipts)] {
		appends.Add(1)
		id := shardlog.ShardID{Key: key, Upload: uint64(upload.ID), Index: uint8(shard)}
		logs[node].Append(id, data, storepb.ComputeChecksum(data), func(address shardlog.Address, err error) {
			defer appends.Done()
			assert.NoError(b, err)
			holder := model.Holder{Node: node, Shard: id.Index, Address: uint64(address)}
			receipts[shard] = model.Receipt{Holder: holder, WriteIndex: state.AppliedIndex}
		})
	}
	return index.Commit{Key: key, Digest: segment.ComputeDigest(data), Size: len(data), Upload: upload}
}

// latencyHistogram counts latencies by millisecond.
type latencyHistogram [120_000]atomic.Int64

func (h *latencyHistogram) formatAndClear(elapsed time.Duration) string {
	counts, total := make([]int64, len(h)), int64(0)
	for offset := range h {
		total += h[offset].Swap(0)
		counts[offset] = total
	}
	findQuantile := func(ratio float64) int {
		offset, _ := slices.BinarySearch(counts, int64(ratio*float64(total)))
		return offset + 1
	}
	return fmt.Sprintf("%.0f publishes/s p50 %d p99 %d max %d ms",
		float64(total)/elapsed.Seconds(), findQuantile(0.5), findQuantile(0.99), findQuantile(1))
}

type duePublish struct {
	scaleObject
	dueTime time.Time
}

// scaleAudience holds viewers of uniformly random filled titles. That is the worst case for moves, whose packs are then small.
type scaleAudience struct {
	watcher                  *storeclient.Watcher
	publishes                chan duePublish
	mutex                    sync.Mutex
	viewerCounts, playCounts map[int]uint32
}

func (a *scaleAudience) switchTitle(viewer *scaleObject) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var startOffset uint32
	if viewer.titleNumber == 0 {
		startOffset = rand.N[uint32](playLength)
	} else if a.viewerCounts[viewer.titleNumber]--; a.viewerCounts[viewer.titleNumber] == 0 {
		a.watcher.Unsubscribe(newScaleTitle(viewer.titleNumber).TitleVersion)
	}
	viewer.titleNumber = reservedTitleCount + rand.N(*scaleTitleCount-reservedTitleCount)
	viewer.index = (uint32(*scaleFirstSegment)/playLength+a.playCounts[viewer.titleNumber])*playLength + startOffset
	a.playCounts[viewer.titleNumber]++ // Every publish has a new key.
	if a.viewerCounts[viewer.titleNumber]++; a.viewerCounts[viewer.titleNumber] == 1 {
		a.watcher.SubscribeRef(newScaleTitle(viewer.titleNumber))
	}
}

func (a *scaleAudience) generatePublishes(ctx context.Context, rate float64, track segment.Track, size int) {
	viewers, startTime := slices.Repeat([]scaleObject{{track: track, size: size}}, int(2*rate)), time.Now()
	for count := 0; ctx.Err() == nil && len(viewers) > 0; count++ {
		dueTime, viewer := startTime.Add(time.Duration(float64(count)/rate*1e9)), &viewers[count%len(viewers)]
		time.Sleep(time.Until(dueTime))
		if count/len(viewers) < count%len(viewers)%arrivalRoundCount {
			continue
		} else if viewer.titleNumber != 0 {
			a.publishes <- duePublish{*viewer, dueTime}
			viewer.index++
		}
		if viewer.index%playLength == 0 {
			a.switchTitle(viewer) // As in a gateway, the subscription precedes the first publish.
		}
	}
}

// BenchmarkScaleLoad publishes in an open loop until SIGTERM. Latencies count from the due time.
func BenchmarkScaleLoad(b *testing.B) {
	samples, client, startTime := openSamples(b), openScaleClient(b), time.Now()
	ctx, stop := signal.NotifyContext(b.Context(), syscall.SIGTERM)
	defer stop()
	audience := &scaleAudience{
		watcher: client.NewWatcher(func(model.Event) {}), publishes: make(chan duePublish, 1<<20),
		viewerCounts: map[int]uint32{}, playCounts: map[int]uint32{},
	}
	var recent, whole latencyHistogram
	var errorCount atomic.Int64
	var publishers, generators sync.WaitGroup
	for range 8192 {
		publishers.Go(func() {
			for next := range audience.publishes {
				if err := next.publish(b.Context(), client); err != nil {
					if errorCount.Add(1) < 10 {
						b.Errorf("publish %+v: %v", next.scaleObject, err)
					}
					continue
				}
				milliseconds := min(time.Since(next.dueTime).Milliseconds(), int64(len(whole)-1))
				recent[milliseconds].Add(1)
				whole[milliseconds].Add(1)
				if rand.N(1000) == 0 || (next.size == encodedBytes && rand.N(10) == 0) {
					next.recordSample(samples)
				}
			}
		})
	}
	for number := range reservedTitleCount { // A purged title has unpacked entries too.
		for offset := range uint32(playLength) {
			digest := scaleObject{number, segment.TrackOriginal, uint32(*scaleFirstSegment) + offset, digestBytes}
			audience.publishes <- duePublish{digest, startTime}
		}
	}
	generators.Go(func() { audience.generatePublishes(ctx, *scaleDigestRate, segment.TrackOriginal, digestBytes) })
	generators.Go(func() {
		audience.generatePublishes(ctx, *scaleEncodedRate*1e6/encodedBytes, segment.Track720p, encodedBytes)
	})
	for wait.Sleep(ctx, 10*time.Second) == nil {
		fmt.Println("interval:", recent.formatAndClear(10*time.Second))
	}
	generators.Wait()
	close(audience.publishes)
	publishers.Wait()
	elapsed := time.Since(startTime)
	fmt.Printf("total: %.0f s, %s, %d errors\n", elapsed.Seconds(), whole.formatAndClear(elapsed), errorCount.Load())
}

// BenchmarkScaleCheck reads the sampled objects, and compares their bytes.
func BenchmarkScaleCheck(b *testing.B) {
	lines, client, checkedCount := bufio.NewScanner(openSamples(b)), openScaleClient(b), 0
	var reads errgroup.Group
	reads.SetLimit(64)
	for ; checkedCount < *scaleSampleCount && lines.Scan(); checkedCount++ {
		var sample scaleObject
		_, err := fmt.Sscan(lines.Text(), &sample.titleNumber, &sample.track, &sample.index, &sample.size)
		require.NoError(b, err)
		reads.Go(func() error { return sample.checkBytes(b.Context(), client) })
	}
	require.NoError(b, errors.Join(lines.Err(), reads.Wait()))
	require.Positive(b, checkedCount)
	fmt.Printf("total: all %d samples are identical\n", checkedCount)
}
