package archive

import (
	"context"
	"encoding/base64"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/blockcache"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
	"github.com/dimora/playhead/internal/source/slicerpc"
)

// sharedChunkBytes gives four slices, and a partial last block.
const sharedChunkBytes = 4<<20 - 5

// writeGCMTitle writes film.playhead, whose chunks have one key.
func (f *fixture) writeGCMTitle(plaintext []byte, chunkBytes int) (key []byte) {
	key = generateBytes(1, 32)
	for index, part := range slices.Collect(slices.Chunk(plaintext, chunkBytes)) {
		f.writeObject(fmt.Sprint("film/", index), encryptGCM(f, key, part))
	}
	inspector := sealed.Inspector{Store: f.writer.Store, GCMKeys: [][]byte{key}, OnChunkVerified: func() {}}
	chunks, err := inspector.DescribeChunks(f.Context(), "film.playhead", f.listChunkNames("film.playhead"))
	require.NoError(f, err)
	require.NoError(f, f.writer.WriteManifest(f.Context(), f.statReplaced("film.playhead"), chunks))
	return key
}

// testWorker is a catalog that serves its slices at address.
type testWorker struct {
	*Catalog
	client  *slicerpc.Client
	address string
	isBusy  atomic.Bool
}

// listenSilently returns the address of a paused worker.
func listenSilently(t testing.TB) string { return listenOnLoopback(t).Addr().String() }

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func startWorker(t testing.TB, config Config) *testWorker {
	connections, server, listener := rpc.Transport{}.NewConnectionPool(), rpc.Transport{}.NewServer(), listenOnLoopback(t)
	t.Cleanup(connections.Close)
	t.Cleanup(server.Stop)
	client := slicerpc.NewClient(connections, nil)
	config.Peers, config.PeerReadShare = client, 1
	catalog, err := Open(config)
	require.NoError(t, err)
	worker := &testWorker{Catalog: catalog, client: client, address: listener.Addr().String()}
	catalog.sliceHolder.IsBusy = worker.isBusy.Load
	workerpb.RegisterSliceServiceServer(server, slicerpc.Server{
		Holder: catalog.sliceHolder, Client: client, ShouldRefuseCiphertext: worker.isBusy.Load,
	})
	go func() { _ = server.Serve(listener) }()
	return worker
}

// connectWorkers lists workers and addresses as the peers of each worker.
func connectWorkers(workers []*testWorker, addresses ...string) {
	for _, worker := range workers {
		addresses = append(addresses, worker.address)
	}
	for _, worker := range workers {
		worker.client.SetPeers(worker.address, addresses)
	}
}

func (f *fixture) startWorkers(count int, otherAddresses ...string) (workers []*testWorker) {
	for index := range count {
		workers = append(workers, startWorker(f, f.config))
		workers[index].client.MaxDirectCount *= index % 2 // Every other worker calls through relays.
	}
	connectWorkers(workers, otherAddresses...)
	return workers
}

func countReadBytes(workers []*testWorker) (total int) {
	for _, worker := range workers {
		total += int(worker.store.(*objectstore.CountingStore).ReadBytes.Load())
	}
	return total
}

// readFilm reads 100 bytes of film.playhead at offset, and fails the test if it gets other bytes than those of plaintext.
func readFilm(ctx context.Context, t *testing.T, catalog *Catalog, plaintext []byte, offset int64) error {
	opened, err := catalog.OpenObject(ctx, "film.playhead")
	if err != nil {
		return err
	}
	buffer := make([]byte, 100)
	count, err := opened.ReadAt(source.LimitReadAhead(ctx, min(source.GetReadAheadLimit(ctx), 1)), buffer, offset)
	assert.Equal(t, plaintext[offset:][:count], buffer[:count])
	return err
}

func testSharedChunkReads(t *testing.T, f *fixture) {
	plaintext, workers := generateBytes(2, 2*sharedChunkBytes), f.startWorkers(8)
	f.writeGCMTitle(plaintext, sharedChunkBytes)
	for _, worker := range workers {
		worker.client.SilenceTimeout = time.Minute // The byte counts must not depend on the load of the machine.
	}
	var readers sync.WaitGroup
	// No read is within 256 KiB of the end of its slice, because its read-ahead would then end after the count.
	for index, worker := range workers {
		readers.Go(func() { assert.NoError(t, readFilm(t.Context(), t, worker.Catalog, plaintext, int64(index)*350_000)) })
	}
	readers.Wait()
	urgentBytes := countReadBytes(workers)
	require.Less(t, urgentBytes, 2*sharedChunkBytes)
	for _, worker := range workers {
		require.NoError(t, readFilm(source.MarkDeferrable(t.Context()), t, worker.Catalog, plaintext, 3_500_000))
	}
	if f.writer.Store.IsRemote() {
		require.Less(t, countReadBytes(workers)-urgentBytes, blockcache.BlockBytes, "deferrable reads use the owner's memory")
	}
}

func testUncachedCiphertext(t *testing.T, f *fixture) {
	plaintext, reader, owner := generateBytes(2, 3*sharedChunkBytes), startWorker(t, f.config), startWorker(t, f.config)
	f.writeGCMTitle(plaintext, sharedChunkBytes)
	reader.client.SilenceTimeout = time.Minute
	reader.client.SetPeers(reader.address, []string{owner.address})
	require.NoError(t, readFilm(source.MarkSingleUse(source.PreferFewRequests(t.Context())), t, reader.Catalog, plaintext, 0))
	require.EqualValues(t, sharedChunkBytes, owner.sliceHolder.ReadBytes.Load())
	require.Zero(t, owner.sliceHolder.GetUsedBytes(), "for a single use")

	require.NoError(t, readFilm(t.Context(), t, reader.Catalog, plaintext, 2*sharedChunkBytes))
	owner.isBusy.Store(true)
	previousBytes := countReadBytes([]*testWorker{reader})
	require.NoError(t, readFilm(source.MarkDeferrable(t.Context()), t, reader.Catalog, plaintext, 3*sharedChunkBytes-100))
	require.Greater(t, countReadBytes([]*testWorker{reader})-previousBytes, blockcache.BlockBytes/2, "a busy owner serves nothing")
}

func TestBusyOwnerDelegatesItsReadsAndKeepsTheDigests(t *testing.T) {
	f, plaintext := newFixture(t, t.TempDir()), generateBytes(2, sharedChunkBytes)
	f.writeGCMTitle(plaintext, sharedChunkBytes)
	owner, delegate := startWorker(t, f.config), startWorker(t, f.config)
	connectBusyWorker := func(from, to *testWorker) {
		from.client.SilenceTimeout = time.Minute
		from.client.SetPeers(from.address, []string{to.address})
		from.isBusy.Store(true)
	}
	connectBusyWorker(owner, delegate)
	connectBusyWorker(delegate, owner)
	for range 2 {
		reader := startWorker(t, f.config)
		connectBusyWorker(reader, owner)
		require.NoError(t, readFilm(source.MarkSingleUse(t.Context()), t, reader.Catalog, plaintext, 0))
		require.Zero(t, reader.sliceHolder.ReadBytes.Load()+owner.sliceHolder.ReadBytes.Load())
	}
	require.EqualValues(t, sharedChunkBytes, delegate.sliceHolder.ReadBytes.Load())
}

func testSharedManifest(t *testing.T, f *fixture) {
	const name = "film.playhead"
	workers := f.startWorkers(4)
	for _, size := range []int{1000, 2000} {
		f.writeTitle(name, generateBytes(1, size))
		revision, err := f.openCatalog().GetRevision(t.Context(), name)
		require.NoError(t, err)
		previousBytes := countReadBytes(workers)
		for _, worker := range workers {
			worker.client.SilenceTimeout = time.Minute
			opened, err := worker.Open(t.Context(), name, revision)
			require.NoError(t, err)
			require.EqualValues(t, size, opened.Size())
		}
		if f.writer.Store.IsRemote() {
			require.Len(t, f.readObject(name), countReadBytes(workers)-previousBytes)
		}
	}
	for _, worker := range workers {
		_, err := worker.Open(t.Context(), name, "other")
		requireProblem(t, err, problem.VersionGone, name)
	}
}

func testChangeAfterAuthentication(t *testing.T, f *fixture) {
	const offset = 3_000_000
	plaintext := generateBytes(2, 2*sharedChunkBytes)
	f.writeGCMTitle(plaintext, sharedChunkBytes)
	original := f.readObject("film/0")
	f.config.ChunkCacheBytes = 1 // Only the digests stay.
	for defect, stored := range map[string][]byte{
		"is swapped": f.readObject("film/1"), "is truncated": original[:offset], "is damaged": flipBit(original, offset+50),
	} {
		workers := f.startWorkers(3)
		require.NoError(t, readFilm(t.Context(), t, workers[0].Catalog, plaintext, 0))
		f.writeObject("film/0", stored)
		workers = append(workers, f.startWorkers(3)...) // These find the defect in their first read.
		for _, worker := range workers {
			for _, ctx := range []context.Context{t.Context(), source.MarkDeferrable(t.Context())} {
				requireProblem(t, readFilm(ctx, t, worker.Catalog, plaintext, offset), problem.SourceDamaged, defect)
			}
		}
		f.writeObject("film/0", original)
		for _, worker := range workers {
			require.NoError(t, readFilm(t.Context(), t, worker.Catalog, plaintext, offset), "after the repair")
		}
	}
	f.writeObject("film/0", flipBit(original, len(original)-1))
	requireProblem(t, readFilm(t.Context(), t, f.startWorkers(3)[0].Catalog, plaintext, 0), problem.SourceDamaged, "is damaged")
}

func TestReadsSurvivePausedAndDeadOwners(t *testing.T) {
	f, plaintext := newFixture(t, t.TempDir()), generateBytes(2, 4*sharedChunkBytes)
	f.writeGCMTitle(plaintext, sharedChunkBytes)
	dead := listenOnLoopback(t)
	go func() {
		for connection, err := dead.Accept(); err == nil; connection, err = dead.Accept() {
			connection.Close()
		}
	}()
	worker := f.startWorkers(2, listenSilently(t), listenSilently(t), dead.Addr().String())[0]
	for index := range int64(4) {
		require.NoError(t, readFilm(t.Context(), t, worker.Catalog, plaintext, index*sharedChunkBytes))
	}
}

// corruptingPeers is a sealed.Peers with one owner, whose responses pass through corrupt.
type corruptingPeers struct {
	owner   *sealed.SliceHolder
	corrupt func(response []byte, isCiphertext bool) []byte

	mutex    sync.Mutex
	messages []byte
}

func (*corruptingPeers) HasOtherOwner(sealed.SliceID) bool { return true }

func (p *corruptingPeers) AskOwner(ctx context.Context, _ sealed.SliceID, request []byte) ([]byte, string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	response, _ := p.owner.AnswerRequest(ctx, request)
	p.messages = slices.Concat(p.messages, request, response)
	return p.corrupt(response, false), "owner"
}

func (p *corruptingPeers) RequestCiphertext(_ context.Context, _ string, id sealed.SliceID, within source.Range) []byte {
	return p.corrupt(slices.Clone(p.owner.FindCiphertext(id, within)), true)
}

func TestMessagesBetweenWorkersAreSecretAndNotTrusted(t *testing.T) {
	f, plaintext := newFixture(t, t.TempDir()), generateBytes(2, sharedChunkBytes)
	key := f.writeGCMTitle(plaintext, sharedChunkBytes)
	for _, corruptsCiphertext := range []bool{false, true} {
		var first []byte
		for name, corrupt := range map[string]func([]byte) []byte{
			"flipped":   func(response []byte) []byte { return flipBit(response, 50) },
			"truncated": func(response []byte) []byte { return response[:len(response)/2] },
			"replayed": func(response []byte) []byte {
				if first == nil {
					first = response
				}
				return slices.Clone(first)
			},
		} {
			peers := &corruptingPeers{owner: f.openCatalog().sliceHolder, corrupt: func(response []byte, isCiphertext bool) []byte {
				if isCiphertext == corruptsCiphertext {
					return corrupt(response)
				}
				return response
			}}
			catalog := f.openCatalog()
			catalog.gcm = sealed.NewGCMReader(sealed.NewSliceHolder(catalog.store, peers, catalog.identities, MinCacheBytes), 1)
			for _, offset := range []int64{0, 200_000, 2 << 20} {
				require.NoError(t, readFilm(source.MarkDeferrable(t.Context()), t, catalog, plaintext, offset), name)
			}
			for _, secret := range []string{base64.StdEncoding.EncodeToString(key), "film/0", "Digests"} {
				require.NotContains(t, string(peers.messages), secret)
			}
		}
	}
}

func TestOwnerWithAnotherIdentityReadsNothing(t *testing.T) {
	f, plaintext := newFixture(t, t.TempDir()), generateBytes(2, sharedChunkBytes)
	f.writeGCMTitle(plaintext, sharedChunkBytes)
	reader, owner := startWorker(t, f.config), startWorker(t, newFixture(t, f.config.Location).config)
	reader.client.SetPeers(reader.address, []string{owner.address})
	require.NoError(t, readFilm(t.Context(), t, reader.Catalog, plaintext, 0))
	require.Zero(t, countReadBytes([]*testWorker{owner}))
}
