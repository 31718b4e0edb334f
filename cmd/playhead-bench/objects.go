package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/bench/objectserver"
)

const maxChunkBytes = 64 << 20

func newServeObjectsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "serve-objects DIRECTORY",
		Short: "Serve any number of copies of a directory over S3, with the delays of object storage and no authentication",
		Args:  cobra.ExactArgs(1),
	}
	var config objectserver.Config
	flags := command.Flags()
	address := flags.String("listen", "127.0.0.1:9000", "address to listen on")
	flags.DurationVar(&config.Latency, "latency", 30*time.Millisecond, "delay of each response")
	flags.Float64Var(&config.RequestBytesPerSecond, "request-bytes-per-second", 80e6, "bandwidth of one response")
	flags.Float64Var(&config.TotalBytesPerSecond, "total-bytes-per-second", 300e6, "bandwidth of all responses")
	flags.Float64Var(&config.FaultRatio, "fault-ratio", 0, "share of requests that fail or are delayed, half of them each")
	flags.DurationVar(&config.FaultDelay, "fault-delay", 2*time.Second, "added delay of a delayed request")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !(min(config.RequestBytesPerSecond, config.TotalBytesPerSecond) > 0) {
			return errors.New("--request-bytes-per-second and --total-bytes-per-second must be positive")
		} else if !(config.FaultRatio >= 0 && config.FaultRatio <= 1) {
			return fmt.Errorf("--fault-ratio is %g, expected 0 to 1", config.FaultRatio)
		} else if _, err := os.ReadDir(arguments[0]); err != nil {
			return err
		}
		config.Directory = arguments[0]
		server := &http.Server{Addr: *address, Handler: objectserver.NewHandler(config)}
		defer context.AfterFunc(command.Context(), func() { server.Close() })()
		if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	}
	return command
}

func newWriteChunksCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "write-chunks DIRECTORY",
		Short: "Write standard input as AES-256-GCM chunks under the all-zero key, identically on every machine",
		Args:  cobra.ExactArgs(1),
	}
	chunkBytes := command.Flags().Int("chunk-bytes", 16<<20, "plaintext size of a chunk")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := validateCount("chunk-bytes", *chunkBytes, maxChunkBytes); err != nil {
			return err
		}
		return objectserver.WriteChunks(command.InOrStdin(), arguments[0], *chunkBytes)
	}
	return command
}
