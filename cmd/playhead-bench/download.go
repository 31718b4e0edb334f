package main

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/encoder/fake"
)

const maxDownloadConnections = 10_000

// downloadFlags describes a download tool.
type downloadFlags struct {
	viewer.Download
	titleIDs []string
}

func addDownloadFlags(command *cobra.Command) *downloadFlags {
	download, flags := &downloadFlags{}, command.Flags()
	flags.IntVar(&download.ConnectionCount, "download", 0, "concurrent 720p requests of a download tool beside the viewers")
	flags.StringVar(&download.SessionMode, "download-sessions", viewer.SessionsNone, strings.Join(viewer.SessionModes, ", "))
	flags.StringVar(&download.Address, "download-address", "", "local IP address of the tool (default: that of the viewers)")
	flags.StringSliceVar(&download.titleIDs, "download-titles", nil, "IDs of the tool's titles (default: a synthetic one each)")
	return download
}

// addToTrace validates the flags, and adds the tool's titles to replayed.
func (d *downloadFlags) addToTrace(replayed *trace.Trace) (viewer.Download, error) {
	switch {
	case d.ConnectionCount < 0 || d.ConnectionCount > maxDownloadConnections:
		return d.Download, fmt.Errorf("--download is %d, expected 0 to %d", d.ConnectionCount, maxDownloadConnections)
	case !slices.Contains(viewer.SessionModes, d.SessionMode):
		return d.Download, fmt.Errorf("--download-sessions is %q, expected one of %s",
			d.SessionMode, strings.Join(viewer.SessionModes, ", "))
	case d.Address != "" && net.ParseIP(d.Address) == nil:
		return d.Download, fmt.Errorf("--download-address is %q, expected an IP address such as 127.0.0.2", d.Address)
	}
	if d.titleIDs == nil {
		for number := range d.ConnectionCount {
			d.titleIDs = append(d.titleIDs, fake.FormatTitleID(fake.TitleCount-1-number))
		}
	}
	for _, id := range d.titleIDs {
		if slices.ContainsFunc(replayed.Titles, func(title *trace.Title) bool { return title.ID == id }) {
			return d.Download, fmt.Errorf("--download-titles has %.80q, expected distinct titles that the trace does not play", id)
		}
		d.Titles = append(d.Titles, replayed.AddTitle(id))
	}
	return d.Download, nil
}

// addToCalibratedTrace is addToTrace, and describes the added titles from the calibration files.
func (d *downloadFlags) addToCalibratedTrace(
	command *cobra.Command, replayed *trace.Trace, calibrationPaths []string,
) (viewer.Download, error) {
	download, err := d.addToTrace(replayed)
	if err != nil || download.ConnectionCount == 0 {
		return download, err
	}
	calibrated, err := readCalibration(command, calibrationPaths)
	if err != nil {
		return download, err
	}
	return download, calibrated.DescribeTitles(replayed)
}
