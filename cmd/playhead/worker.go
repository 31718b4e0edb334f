package main

import (
	"context"
	"fmt"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/encoder/ffmpeg"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/memory"
	"github.com/dimora/playhead/internal/node"
	"github.com/dimora/playhead/internal/profile"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/archive"
	"github.com/dimora/playhead/internal/source/slicerpc"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/worker"
	"github.com/dimora/playhead/internal/worker/executor"
)

// controlThreads is the number of Go threads kept free of fake encodes. Without
// them, a claim or heartbeat waits 10 ms for the runtime to preempt one.
const controlThreads = 2

// sourceCacheLimitDivisor is the memory limit over the largest default size of each of the two source caches.
const sourceCacheLimitDivisor = 10

type workerOptions struct {
	contentFlags
	maxDirectPeers     int
	slots, cores       int
	prefersQuality     bool
	usesBFrames        bool
	trustsSourceCopies bool

	listen                    string
	originalMaxBitsPerSecond  uint32
	audioCopyMaxBitsPerSecond uint32
	storesOnlyDigests         bool
}

func newWorkerCommand() *cobra.Command {
	var options workerOptions
	command := &cobra.Command{
		Use:   launcher.RoleWorker,
		Short: "Run a worker, which encodes and publishes segments",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.slots < 1 || options.slots > worker.MaxSlots {
				return fmt.Errorf("--slots is %d, expected 1 to %d", options.slots, worker.MaxSlots)
			}
			if options.cores < 1 {
				return fmt.Errorf("--encode-threads is %d, expected at least 1", options.cores)
			}
			if options.archive.CacheBytes < archive.MinCacheBytes {
				return fmt.Errorf("--source-cache-bytes is %d, expected at least %d", options.archive.CacheBytes, archive.MinCacheBytes)
			}
			if size := options.archive.ChunkCacheBytes; size < archive.MinCacheBytes {
				return fmt.Errorf("--chunk-cache-bytes is %d, expected at least %d", size, archive.MinCacheBytes)
			}
			if share := options.archive.PeerReadShare; share < 0 || share > 1 {
				return fmt.Errorf("--peer-read-share is %g, expected 0 to 1", share)
			}
			if err := options.validate(); err != nil {
				return err
			}
			return node.Run(command.Context(), launcher.RoleWorker, options.node, options.runWorker)
		},
	}
	flags := command.Flags()
	options.addFlags(flags)
	flags.IntVar(&options.slots, "slots", computeDefaultSlots(), "number of concurrent encodes")
	flags.IntVar(&options.cores, "encode-threads", countCores(), "most threads that one urgent encode may use")
	flags.BoolVar(&options.usesBFrames, "b-frames", false, "encode new titles with B-frames: fewer bytes, slower cold seeks")
	flags.BoolVar(&options.prefersQuality, "prefer-quality", false,
		"decode exactly and use x264's look-ahead: better animation, more CPU time")
	flags.BoolVar(&options.usesCoordinator, "publish-via-coordinator", false,
		"send each segment to one store node: 0.6 times the bytes from this worker, 2.3 times the store's traffic")
	flags.StringVar(&options.listen, "listen", "",
		"address for gateways and other workers (default: a free port, on loopback if the schedulers are)")
	flags.Uint32Var(&options.audioCopyMaxBitsPerSecond, "audio-copy-max-bitrate", remux.DefaultMaxAudioBitsPerSecond,
		"highest bit/s of AAC that new titles copy beside encoded video (0: encode all audio)")
	flags.Uint32Var(&options.originalMaxBitsPerSecond, "original-max-bitrate", remux.DefaultMaxBitsPerSecond,
		"highest peak bit/s at which a new title's video is offered without an encode (0: never)")
	flags.BoolVar(&options.storesOnlyDigests, "original-digest-only", false,
		"store only the digests of originals, whose segments then need the source and a worker")
	flags.BoolVar(&options.trustsSourceCopies, "trust-source-copies", false,
		"compare only samples of this machine's own copy of a plain file with those of other workers")
	flags.StringArrayVar(&options.archive.IdentityFiles, "identity", nil, "age key file that decrypts titles; repeat for several")
	flags.Int64Var(&options.archive.CacheBytes, "source-cache-bytes", fitCacheBytes(archive.DefaultCacheBytes),
		"size of a worker's cache of source bytes")
	flags.Int64Var(&options.archive.ChunkCacheBytes, "chunk-cache-bytes", fitCacheBytes(archive.DefaultChunkCacheBytes),
		"size of a worker's cache of AES-256-GCM chunks")
	flags.IntVar(&options.maxDirectPeers, "max-direct-peers", slicerpc.DefaultMaxDirectCount,
		"number of workers above which they share chunks through relays: fewer connections, twice the traffic")
	flags.Float64Var(&options.archive.PeerReadShare, "peer-read-share", 1,
		"share of look-ahead reads of chunks that go to other workers instead of S3, from 0 to 1")
	cobra.CheckErr(cobra.MarkFlagFilename(flags, "identity"))
	return command
}

func fitCacheBytes(size int64) int64 {
	return max(memory.ReadLimit().FitSize(size, sourceCacheLimitDivisor), archive.MinCacheBytes)
}

func (o *workerOptions) runWorker(ctx context.Context, self *node.Node) error {
	if o.encoder.Name == profile.NameFake {
		runtime.GOMAXPROCS(o.slots + controlThreads)
	}
	peers := self.Transport.NewConnectionPool()
	defer peers.Close()
	sliceClient := slicerpc.NewClient(peers, self.Metrics)
	o.archive.Peers, sliceClient.MaxDirectCount = sliceClient, o.maxDirectPeers
	go sliceClient.KeepConnected(ctx)
	catalog, err := o.openCatalog(self)
	if err != nil {
		return err
	}
	var sliceServer workerpb.SliceServiceServer
	urgency := &worker.UrgencyMonitor{CoreCount: max(o.cores, o.slots)}
	if titles, isArchive := catalog.(*archive.Catalog); isArchive {
		titles.GetSliceHolder().IsBusy = urgency.IsBusy
		sliceServer = slicerpc.Server{
			Holder: titles.GetSliceHolder(), Client: sliceClient, ShouldRefuseCiphertext: urgency.IsBlockingViewers,
		}
		go memory.PaceCollector(ctx, titles.CountCacheBytes)
	}
	store, err := o.openStore(self)
	if err != nil {
		return err
	}
	defer store.Close()
	segmentEncoder, err := o.openEncoder(self)
	if err != nil {
		return err
	}
	defer segmentEncoder.Close()
	config := executor.Config{
		Catalog: catalog, Encoder: segmentEncoder, Profile: o.encoder.Profile(), Store: store, StoresOnlyDigests: o.storesOnlyDigests,
		MemoryLimit: memory.ReadLimit(), SlotCount: o.slots, TrustsOlderCopies: o.trustsSourceCopies,
	}
	if o.segmentKeys != nil {
		config.Sealer = o.segmentKeys
	}
	tasks := executor.New(config)
	defer tasks.Close()
	urgency.Executor = &worker.OutageMonitor{Executor: tasks, Catalog: catalog}
	return o.runAfterKeyCheck(ctx, self, store, catalog, func(ctx context.Context) error {
		listener, err := self.ListenForPeers(ctx, o.listen, o.schedulers)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		stalls, _ := catalog.(source.StallReporter)
		return worker.Run(ctx, self, worker.Config{
			Schedulers: o.schedulers, Slots: o.slots, Cores: o.cores, Settings: o.encoder, Executor: urgency,
			IsStoreReachable: func() bool {
				return slices.ContainsFunc(store.GetPool().GetMembers(), func(member transport.Member) bool {
					return member.GetReachableState() != nil
				})
			},
			Listener: listener, Remuxer: tasks, IsBusy: urgency.IsBusy, Peers: peers, Stalls: stalls,
			Slices: sliceServer, OnPeers: sliceClient.SetPeers, FindNextHop: sliceClient.FindNextHop,
		})
	})
}

func (o *workerOptions) openEncoder(self *node.Node) (encoder.Encoder, error) {
	if o.encoder.Name == profile.NameFake {
		return fake.Encoder{Settings: o.encoder}, nil
	}
	return ffmpeg.New(ffmpeg.Config{
		Logger: self.Logger, UsesBFrames: o.usesBFrames, PrefersQuality: o.prefersQuality,
		ResidentEncoderPath: resident.FindProgram(), IdleProcessCount: ffmpeg.DefaultIdleProcessCount,
		MaxResidentBytes: computeEncoderBytes(memory.ReadLimit()),
		CopyLimits: remux.Limits{
			VideoBitsPerSecond: int(o.originalMaxBitsPerSecond), AudioBitsPerSecond: int(o.audioCopyMaxBitsPerSecond),
		},
	})
}
