package workerclient

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/connectivity"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/credential/keyring"
	"github.com/dimora/playhead/internal/hedge"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/segment"
)

// noAnswer makes a call last until it is cancelled, and declined declines it if it allows that.
// scanning has a pending scan, for which a wait takes a second.
const noAnswer, declined, scanning problem.Code = "", "declined", "scanning"

// disconnected closes the connection without a response. damagedPair is damage for which a pair may be split.
const disconnected, damagedPair problem.Code = "disconnected", "damaged pair"

// stalledTitleID is the title whose calls last until they are cancelled.
const stalledTitleID = "stalled"

// slowTitleID is the title whose calls outlast the delay of a hedge.
const slowTitleID = "slow"

// failingWorkers fails the first calls, on whichever worker they arrive, with codes.
type failingWorkers struct {
	codes     []problem.Code
	callCount atomic.Int32
}

func (w *failingWorkers) Remux(ctx context.Context, request *workerpb.RemuxRequest) (*workerpb.RemuxResponse, error) {
	if request.GetTitle().GetId() == stalledTitleID {
		<-ctx.Done()
	}
	index := int(w.callCount.Add(1)) - 1
	if request.GetTitle().GetId() == slowTitleID {
		time.Sleep(time.Second)
	}
	if index < len(w.codes) {
		switch w.codes[index] {
		case noAnswer:
			<-ctx.Done()
		case disconnected:
			return nil, net.ErrClosed
		case damagedPair:
			if !request.GetFailsOnDamage() {
				return &workerpb.RemuxResponse{IsCommitted: true}, nil
			}
			return &workerpb.RemuxResponse{Failure: &schedulerpb.Failure{Code: string(problem.SourceDamaged)}}, nil
		case scanning:
			if request.GetAwaitedScan() != nil {
				time.Sleep(time.Second)
			}
			return &workerpb.RemuxResponse{PendingScan: &workerpb.Scan{UntilNs: 1}}, nil
		case declined:
			response := buildResponse([]byte{byte(index)})
			response.IsDeclined = request.GetMayDecline()
			return response, nil
		}
		return &workerpb.RemuxResponse{Failure: &schedulerpb.Failure{Code: string(w.codes[index])}}, nil
	}
	return buildResponse([]byte("segment")), nil
}

func buildResponse(data []byte) *workerpb.RemuxResponse {
	digest := segment.ComputeDigest(data)
	return &workerpb.RemuxResponse{
		Segments: [][]byte{data}, Digests: [][]byte{digest[:]}, Checksums: []uint32{workerpb.ComputeChecksum(data, digest[:])},
	}
}

func startPool(t *testing.T, workerCount int, codes ...problem.Code) *Pool {
	transport, stopRemuxes := rpc.Transport{}.ServeHTTP(workerpb.RemuxHandler((&failingWorkers{codes: codes}).Remux))
	t.Cleanup(stopRemuxes)
	pool, server := NewPool(rpc.Transport{}, nil, slog.New(slog.DiscardHandler)), transport.NewServer()
	t.Cleanup(server.Stop)
	var addresses []string
	for range workerCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		addresses = append(addresses, listener.Addr().String())
		go func() { _ = server.Serve(listener) }()
	}
	pool.SetWorkers(addresses)
	go pool.Run(t.Context())
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(addresses, func(address string) bool {
			return pool.workers[address].connection.GetState() != connectivity.Ready
		})
	}, time.Minute, time.Millisecond)
	return pool
}

func TestTransientFailureMovesToAnotherWorker(t *testing.T) {
	built, err := startPool(t, 3, problem.SourceUnavailable, problem.Internal).Remux(t.Context(), &workerpb.RemuxRequest{}, 0)
	require.NoError(t, err)
	require.Equal(t, segment.ComputeDigest([]byte("segment")), built.Segments[0].Digest)
}

func TestPermanentFailureOfOneWorkerMovesToAnother(t *testing.T) {
	for _, code := range []problem.Code{problem.VersionGone, problem.SourceDamaged, problem.WrongKey, problem.UnsupportedMedia} {
		_, err := startPool(t, 2, code).Remux(t.Context(), &workerpb.RemuxRequest{}, 0)
		require.NoError(t, err, code)
	}
}

func TestAtMostTwoWorkersDeclineAndNeverTheLast(t *testing.T) {
	for workerCount, expectedCall := range map[int]byte{1: 0, 2: 1, 5: 2} {
		built, err := startPool(t, workerCount, declined, declined, declined).Remux(t.Context(), &workerpb.RemuxRequest{}, 0)
		require.NoError(t, err)
		require.Equal(t, []byte{expectedCall}, built.Segments[0].Data)
	}
}

func TestDeclinesAreBoundedWhileAllWorkersAreBusy(t *testing.T) {
	pool, lastCall := startPool(t, 3, slices.Repeat([]problem.Code{declined}, 255)...), byte(0)
	for range 80 {
		built, err := pool.Remux(t.Context(), &workerpb.RemuxRequest{}, 0)
		require.NoError(t, err)
		lastCall = built.Segments[0].Data[0]
	}
	require.InDelta(t, 80*(1+maxDeclinesPerCall), lastCall, 3)
}

func TestWorkerThatDeclinedIsAskedAgainIfTheOthersFail(t *testing.T) {
	for _, code := range []problem.Code{problem.WrongKey, noAnswer} {
		built, err := startPool(t, 2, declined, code, declined).Remux(t.Context(), &workerpb.RemuxRequest{}, 0)
		require.NoError(t, err)
		require.Equal(t, []byte{2}, built.Segments[0].Data)
	}
}

func TestRetryAvoidsTheWorkersThatFailed(t *testing.T) {
	const workerCount = 2 * maxFailureCount
	pool := startPool(t, workerCount, slices.Repeat([]problem.Code{problem.VersionGone}, workerCount)...)
	for range 2 {
		_, err := pool.Remux(t.Context(), &workerpb.RemuxRequest{}, 0)
		require.Equal(t, problem.VersionGone, problem.GetCode(err))
	}
	for address, member := range pool.workers {
		require.NotNil(t, member.latestCall.Load(), "worker %s got no request", address)
	}
	_, err := pool.Remux(t.Context(), &workerpb.RemuxRequest{}, 0)
	require.NoError(t, err)
}

func TestWorkersThatFailedEarlierAreAskedLast(t *testing.T) {
	for _, code := range []problem.Code{problem.SourceDamaged, noAnswer} {
		outage := slices.Repeat([]problem.Code{problem.SourceUnavailable}, maxFailureCount)
		pool := startPool(t, maxFailureCount+1, append(outage, code)...)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		_, err := pool.Remux(ctx, &workerpb.RemuxRequest{}, 0)
		require.Equal(t, problem.SourceUnavailable, problem.GetCode(err))
		_, err = pool.Remux(ctx, &workerpb.RemuxRequest{}, 0)
		require.NoError(t, err)
	}
}

func TestAWorkerThatDoesNotAnswerConfirmsNoFailure(t *testing.T) {
	_, err := startPool(t, 2, problem.SourceDamaged, disconnected).Remux(t.Context(), &workerpb.RemuxRequest{}, 0)
	require.Equal(t, problem.Busy, problem.GetCode(err))
}

func TestOnlyConfirmedDamageSplitsAPair(t *testing.T) {
	audio := segment.NewTrack(segment.KindAudio, 0).ToCopied()
	manifest := segment.Manifest{Original: segment.Original{PairedAudio: audio}}
	request := &workerpb.RemuxRequest{Track: uint32(manifest.FindStoredTrack(audio))}
	_, err := startPool(t, 2, damagedPair, problem.SourceUnavailable).Remux(t.Context(), request, 0)
	require.Equal(t, problem.SourceUnavailable, problem.GetCode(err))
	split, err := startPool(t, 2, damagedPair, damagedPair, damagedPair).Remux(t.Context(), request, 0)
	require.NoError(t, err)
	require.True(t, split.IsCommitted)
}

func TestFailureOfEveryWorkerKeepsItsCode(t *testing.T) {
	for _, code := range []problem.Code{problem.SourceUnavailable, problem.SourceDamaged} {
		_, err := startPool(t, 2, code, code).Remux(t.Context(), &workerpb.RemuxRequest{}, 0)
		require.Equal(t, code, problem.GetCode(err))
	}
}

func TestRequestsLeaveOnlyAWorkerThatIsSlowerThanItsAlternative(t *testing.T) {
	pool := startPool(t, 3)
	first := pool.selectWorker(7, nil)
	second := pool.selectWorker(7, []*worker{first})
	pool.recordLatency(first, time.Minute)
	require.Same(t, second, pool.selectWorker(7, nil))
	pool.recordLatency(second, 40*time.Second)
	require.Same(t, first, pool.selectWorker(7, nil))
}

func TestARequestPassesTwoSilentWorkers(t *testing.T) {
	_, err := startPool(t, 3, noAnswer, noAnswer).Remux(t.Context(), &workerpb.RemuxRequest{}, 0)
	require.NoError(t, err)
}

// slowConnection receives the first byte at once, and the others after a delay.
type slowConnection struct {
	net.Conn
	readCount int
}

func (c *slowConnection) Read(buffer []byte) (int, error) {
	if c.readCount++; c.readCount == 1 {
		buffer = buffer[:1]
	} else if c.readCount == 2 {
		time.Sleep(minRequestTimeout + 200*time.Millisecond)
	}
	return c.Conn.Read(buffer)
}

func TestASlowTransferIsRepeatedOnlyIfOthersAreFast(t *testing.T) {
	for meanTime, isRepeated := range map[time.Duration]bool{0: true, time.Second: false} {
		pool, dialCount := startPool(t, 2), atomic.Int32{}
		pool.meanTransferTime.Store(int64(meanTime))
		for _, member := range pool.workers {
			dial := member.remuxes.DialContext
			member.remuxes.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				connection, err := dial(ctx, network, address)
				if err == nil && dialCount.Add(1) == 1 {
					connection = &slowConnection{Conn: connection}
				}
				return connection, err
			}
		}
		overdue, markOverdue := context.WithCancel(t.Context())
		_, err := pool.Remux(WithOverdueHook(t.Context(), time.Millisecond, markOverdue), &workerpb.RemuxRequest{}, 0)
		require.NoError(t, err)
		require.Equal(t, isRepeated, dialCount.Load() > 1)
		require.Error(t, overdue.Err(), "the slow response was not reported")
	}
}

func TestACallLeavesAWorkerThatIsNoLongerHealthy(t *testing.T) {
	pool := startPool(t, 2, noAnswer)
	addresses := slices.Collect(maps.Keys(pool.workers))
	pool.SetWorkers(addresses[:1])
	time.AfterFunc(300*time.Millisecond, func() { pool.SetWorkers(addresses[1:]) })
	// The timeout precedes a hedge, and the end of a request that has none.
	pool.meanLatency.Store(int64(time.Minute))
	pool.remuxHedging.TakeCredit(hedge.MaxCredit)
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	_, err := pool.Remux(ctx, &workerpb.RemuxRequest{}, 0)
	require.NoError(t, err)
}

func TestStalledTitleLeavesCallsToOtherTitles(t *testing.T) {
	pool := startPool(t, 1)
	stalled := schedulerpb.EncodeTitleRef(segment.NewTitleRef(stalledTitleID, "revision", "profile", 0))
	for index := range uint32(2 * maxCallsPerWorker) {
		go func() { _, _ = pool.Remux(t.Context(), &workerpb.RemuxRequest{Title: stalled, Index: index}, 0) }()
	}
	time.Sleep(300 * time.Millisecond)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err := pool.Remux(ctx, &workerpb.RemuxRequest{}, 0)
	require.NoError(t, err)
}

func TestManyStalledTitlesLeaveCallsToOtherTitles(t *testing.T) {
	pool := startPool(t, 1)
	for number := range 2 * maxCallsPerWorker {
		stalled := schedulerpb.EncodeTitleRef(segment.NewTitleRef(stalledTitleID, strconv.Itoa(number), "profile", 0))
		go func() { _, _ = pool.Remux(t.Context(), &workerpb.RemuxRequest{Title: stalled}, 0) }()
	}
	time.Sleep(300 * time.Millisecond)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err := pool.Remux(ctx, &workerpb.RemuxRequest{}, 0)
	require.NoError(t, err)
}

func TestRequestsAvoidAStalledWorkerUntilItAnswers(t *testing.T) {
	pool := startPool(t, 2, noAnswer)
	stalled := pool.selectWorker(7, nil)
	_, err := pool.sendHedged(t.Context(), &workerpb.RemuxRequest{}, segment.Key{}, 7)
	require.NoError(t, err)
	time.Sleep(2 * sampleLifetime)
	require.NotSame(t, stalled, pool.selectWorker(7, nil))
	_, err = (&remuxCall{pool: pool, request: &workerpb.RemuxRequest{}}).sendRequest(t.Context(), stalled)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return pool.selectWorker(7, nil) == stalled }, 10*time.Second, time.Millisecond)
}

func TestFailureOfTheFirstWorkerCancelsNoHedge(t *testing.T) {
	request := &workerpb.RemuxRequest{Title: &schedulerpb.TitleRef{Id: slowTitleID}}
	_, err := startPool(t, 2, problem.SourceUnavailable).Remux(t.Context(), request, 0)
	require.NoError(t, err)
}

func TestAWaitForAScanIsNeitherHedgedNorCountedAsLatency(t *testing.T) {
	pool, startTime := startPool(t, 3, scanning, scanning, scanning), time.Now()
	built, err := pool.Remux(t.Context(), &workerpb.RemuxRequest{}, 0)
	require.NoError(t, err)
	require.Equal(t, "segment", string(built.Segments[0].Data))
	require.GreaterOrEqual(t, time.Since(startTime), 2*time.Second, "a hedge would have got the segment")
	for _, member := range pool.workers {
		require.Less(t, pool.estimateLatency(member), 50*time.Millisecond)
	}
}

func TestOnlyDamageThatEveryWorkerFindsIsReported(t *testing.T) {
	for workerCount, expectedCount := range map[int]int{2: 1, 3: 0} {
		pool, reportCount := startPool(t, workerCount, problem.SourceDamaged, problem.SourceDamaged), 0
		pool.OnDamage = func(context.Context, segment.TitleRef, error) { reportCount++ }
		_, _ = pool.Remux(t.Context(), &workerpb.RemuxRequest{}, 0)
		require.Equal(t, expectedCount, reportCount)
	}
}

func TestSegmentThatDiffersFromItsDigestIsRefused(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "segment.keys"), segment.Key{Track: segment.TrackOriginal}
	require.NoError(t, keyring.Create(path))
	keys, err := keyring.Load(path)
	require.NoError(t, err)
	for _, isSealed := range []bool{false, true} {
		for _, damage := range []string{"none", "digest", "segment"} {
			response := buildResponse([]byte("segment"))
			if response.IsSealed = isSealed; isSealed {
				response.Segments[0], _ = keys.SealWithDigest(key, segment.Digest(response.GetDigests()[0]), response.GetSegments()[0])
			}
			isIntact := damage == "none"
			if damaged := map[string][]byte{"digest": response.GetDigests()[0], "segment": response.GetSegments()[0]}[damage]; !isIntact {
				damaged[len(damaged)-1]++
			}
			built, err := NewPool(rpc.Transport{}, keys, nil).openResponse(key, response)
			if require.Equal(t, isIntact, err == nil, "isSealed: %v, error: %v", isSealed, err); isIntact {
				require.Equal(t, "segment", string(built[0].Data))
			}
		}
	}
}
