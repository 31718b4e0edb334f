package worker

import (
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/profile"
	"github.com/dimora/playhead/internal/rpc"
)

// writeBufferBytes sends a slice of a chunk in an eighth of the default's system calls, and in full packets.
const writeBufferBytes = 256 << 10

// serveNodes answers gateways and other workers on config.Listener for the worker's lifetime.
func (w *worker) serveNodes(config Config) {
	remuxes := newRemuxServer(w, config)
	transport, stopRemuxes := w.node.Transport.ServeHTTP(workerpb.RemuxHandler(remuxes.Remux))
	defer stopRemuxes()
	server := transport.NewServer(grpc.WriteBufferSize(writeBufferBytes), rpc.WithRareKeepalives())
	remuxes.onFault = func(message string) {
		w.update(func(time.Duration) { w.remuxFaults = slices.Repeat([]string{message}, len(w.remuxFaults)) })
	}
	if config.Settings.Name != profile.NameFake { // The fake encoder runs in this process.
		w.goroutines.Go(func() { w.measureRemuxShare(config) })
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
