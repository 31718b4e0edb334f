package worker

import (
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/profile"
	"github.com/dimora/playhead/internal/rpc"
)

const (
	// writeBufferBytes sends a segment in an eighth of the default's system calls, and in full packets.
	writeBufferBytes = 256 << 10
	// handlerGoroutineCount goroutines keep their grown stacks between calls. Further calls get new goroutines.
	handlerGoroutineCount = 16
)

// serveNodes answers gateways and other workers on config.Listener for the worker's lifetime.
func (w *worker) serveNodes(config Config) {
	server := w.node.Transport.NewServer(
		grpc.ForceServerCodecV2(workerpb.Codec),
		grpc.WriteBufferSize(writeBufferBytes), grpc.NumStreamWorkers(handlerGoroutineCount))
	remuxes := newRemuxServer(w, config)
	remuxes.onFault = func(message string) {
		w.update(func(time.Duration) { w.remuxFaults = slices.Repeat([]string{message}, len(w.remuxFaults)) })
	}
	if config.Settings.Name != profile.NameFake { // The fake encoder runs in this process.
		w.goroutines.Go(func() { w.measureRemuxShare(remuxes, config) })
	}
	workerpb.RegisterRemuxServiceServer(server, remuxes)
	if config.Slices != nil {
		workerpb.RegisterSliceServiceServer(server, config.Slices)
	}
	workerpb.RegisterPartServiceServer(server, w.parts)
	if err := rpc.Serve(w.lifetime, server, config.Listener); err != nil {
		w.node.Logger.Error("gateways and other workers are no longer served", "error", err)
	}
}
