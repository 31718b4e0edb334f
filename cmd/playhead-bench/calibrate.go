package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/bench/calibration"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source/archive"
)

const maxCopyCount = 1_000_000

func newCalibrateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "calibrate SOURCE",
		Short:   "Measure the reference encode cost of the titles of a directory or an s3:// URL",
		Example: "  playhead-bench calibrate archive --identity archive.key --sample 20s > calibration.json",
		Args:    cobra.ExactArgs(1),
	}
	var config calibration.Config
	flags := command.Flags()
	identityFiles := flags.StringArray("identity", nil, "age key file that decrypts titles; repeat for several")
	flags.DurationVar(&config.SampleDuration, "sample", 0, "encode only this much of each title, and extrapolate (default: all)")
	flags.Var(&config.Subset, "shard", "measure only this part of the distinct titles")
	flags.UintVar(&config.CopyCount, "copies", 0, "name each title 1/NAME to N/NAME, as serve-objects serves it")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if config.SampleDuration != 0 && config.SampleDuration < segment.Duration {
			return fmt.Errorf("--sample is %s, expected at least %s", config.SampleDuration, segment.Duration)
		}
		if config.CopyCount > maxCopyCount {
			return fmt.Errorf("--copies is %d, expected at most %d", config.CopyCount, maxCopyCount)
		}
		if config.Source, err = archive.Open(archive.Config{Location: arguments[0], IdentityFiles: *identityFiles}); err != nil {
			return err
		}
		config.Logger = newLogger(command)
		measured, err := calibration.Measure(command.Context(), config)
		if err != nil {
			return err
		}
		return writeJSON(command.OutOrStdout(), measured)
	}
	return command
}

func addCalibrationFlag(command *cobra.Command) *[]string {
	return command.Flags().StringSlice("calibration", nil, "outputs of calibrate, which describe real titles; several are averaged")
}

// readCalibration returns nil if paths is empty.
func readCalibration(command *cobra.Command, paths []string) (catalog *calibration.Catalog, err error) {
	files, err := readFiles(command, paths, calibration.Read)
	if err == nil && len(files) > 0 {
		catalog, err = calibration.NewCatalog(files)
	}
	return catalog, err
}
