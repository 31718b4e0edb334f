package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
)

// standardStream is the path that stands for standard input or output.
const standardStream = "-"

func readFile[T any](command *cobra.Command, path string, parse func(io.Reader) (*T, error)) (*T, error) {
	input := command.InOrStdin()
	if path != standardStream {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	parsed, err := parse(input)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return parsed, nil
}

func readFiles[T any](command *cobra.Command, paths []string, parse func(io.Reader) (*T, error)) (parsed []*T, err error) {
	parsed = make([]*T, len(paths))
	for index, path := range paths {
		if parsed[index], err = readFile(command, path, parse); err != nil {
			return nil, err
		}
	}
	return parsed, nil
}

func readTraceFile(command *cobra.Command, path string, calibrationPaths ...string) (*trace.Trace, error) {
	titles, err := readCalibration(command, calibrationPaths)
	if err != nil {
		return nil, err
	}
	parsed, err := readFile(command, path, trace.Read)
	if err != nil {
		return nil, err
	}
	if parsed.Warning != "" {
		command.PrintErrf("warning: %s: %s\n", path, parsed.Warning)
	}
	return parsed, titles.DescribeTitles(parsed)
}

func writeFile(command *cobra.Command, path string, write func(io.Writer) error) error {
	if path == standardStream {
		return write(command.OutOrStdout())
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

// checkWritable lets a long run fail at its start if it could not save its result. It leaves path as it was.
func checkWritable(path string) error {
	if path == standardStream || path == "" {
		return nil
	}
	if _, err := os.Lstat(path); errors.Is(err, os.ErrNotExist) {
		defer os.Remove(path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	return file.Close()
}

func writeJSON(output io.Writer, document any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(document)
}

// writeReport saves result, and prints its main figures on standard error.
func writeReport(command *cobra.Command, path string, result *report.Report) error {
	if result.Work != nil {
		command.PrintErrf("load %.3f (peak %.3f), encode p99 %.3f s, ", result.Load, result.PeakLoad, result.EncodeTime.P99)
	}
	command.PrintErrf("cold must wait p99 %.3f s, %d of %d late, rebuffer %.4f%%, %d violations\n",
		result.ColdMustWait.P99, result.MustLateCount, result.MustWait.Count, 100*result.RebufferRatio, result.ViolationCount)
	return writeFile(command, path, func(output io.Writer) error { return writeJSON(output, result) })
}
