package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/node"
	"github.com/dimora/playhead/internal/scheduler"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// defaultBackgroundBytesPerSecond is 1.4 TB a day. It covers the background share of 800 workers at 720p.
const defaultBackgroundBytesPerSecond = 16_000_000

type schedulerFlags struct {
	node                     node.Config
	listen                   string
	stores                   []string
	backgroundBytesPerSecond int64
}

func newSchedulerCommand() *cobra.Command {
	var settings schedulerFlags
	command := &cobra.Command{
		Use: "scheduler", Short: "Run one scheduler", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return node.Run(command.Context(), command.Name(), settings.node, settings.runScheduler)
		},
	}
	flags := command.Flags()
	settings.node.AddFlags(flags)
	flags.StringVar(&settings.listen, "listen", "127.0.0.1:7100", "address for gateways and workers")
	flags.StringSliceVar(&settings.stores, "stores", nil, "addresses of the store nodes")
	flags.Int64Var(&settings.backgroundBytesPerSecond, "background-bytes-per-second", defaultBackgroundBytesPerSecond,
		"limit on the background output of the whole cluster (0: no limit)")
	return command
}

func (f *schedulerFlags) runScheduler(ctx context.Context, self *node.Node) error {
	if f.backgroundBytesPerSecond < 0 {
		return fmt.Errorf("--background-bytes-per-second is %d, expected at least 0", f.backgroundBytesPerSecond)
	}
	store, err := storeclient.New(storeclient.Config{Addresses: f.stores, Transport: self.Transport, Logger: self.Logger})
	if err != nil {
		return err
	}
	defer store.Close()
	listener, err := self.Listen(ctx, f.listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	return scheduler.Run(ctx, self, scheduler.Config{
		Listener: listener, Store: store, BackgroundBytesPerSecond: f.backgroundBytesPerSecond,
		NewWatcher: func(onEvent func(model.Event)) scheduler.Watcher { return store.NewWatcher(onEvent) },
	})
}
