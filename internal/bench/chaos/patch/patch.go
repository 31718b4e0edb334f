// Package patch builds playhead with the hooks and planted bugs of chaos runs.
package patch

import (
	"context"
	"debug/buildinfo"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/dimora/playhead/internal/failpoint"
)

const (
	// ClockHook steps the wall clock of a process at each SIGUSR1, and leaves its monotonic clock, as
	// settimeofday does. It is the only patch that is no failpoint, because it changes package time.
	ClockHook = "clock-hook"
	// CommitHook provides each failpoint.Hook. Every program with failpoints has it.
	CommitHook = "commit-hook"

	clockBuildTag  = "clockhook"
	programPackage = "github.com/dimora/playhead/cmd/playhead"
)

// Names lists all patches.
var Names = []string{
	ClockHook, CommitHook, string(failpoint.SmallBuffers), string(failpoint.EagerSplits),
	string(failpoint.LastWriteWins), string(failpoint.OneShardTooFew),
	string(failpoint.AcknowledgeBeforeSync), string(failpoint.IndexOffByOne), string(failpoint.ReadyOffByOne),
	string(failpoint.PurgeOfAllTitles), string(failpoint.CommitBeforeUpload), string(failpoint.URLIgnoresEpoch),
	string(failpoint.StartTrustsOldDisk),
	string(failpoint.PurgeKeepsValues),
	string(failpoint.PurgeKeepsShards), string(failpoint.MergeDeletesPacks),
}

// BuildProgram compiles a playhead that supports the named patches into the absolute path
// directory, and returns its path. The working directory must be in the source tree.
func BuildProgram(ctx context.Context, directory string, names []string) (string, error) {
	programPath, flags := filepath.Join(directory, "playhead"), []string{"-tags", failpoint.BuildTag}
	if slices.Contains(names, ClockHook) {
		overlayPath, err := writeClockOverlay(ctx, directory)
		if err != nil {
			return "", err
		}
		flags = []string{"-tags", failpoint.BuildTag + "," + clockBuildTag, "-overlay", overlayPath}
	}
	_, err := runGo(ctx, slices.Concat([]string{"build", "-o", programPath}, flags, []string{programPackage})...)
	return programPath, err
}

// writeClockOverlay returns the path of a build overlay in which time.Now adds time.WallOffsetSeconds.
func writeClockOverlay(ctx context.Context, directory string) (string, error) {
	originalPath, err := runGo(ctx, "list", "-f", "{{.Dir}}/time.go", "time")
	if err != nil {
		return "", err
	}
	source, err := os.ReadFile(originalPath)
	if err != nil {
		return "", err
	}
	pattern := regexp.MustCompile(`(?s)(\npackage time\n)(.*func Now\(\) Time \{\n[^\n]*runtimeNow\(\))(.*)`)
	if !pattern.Match(source) {
		return "", fmt.Errorf("%s does not support this Go version: %s does not match %s", ClockHook, originalPath, pattern)
	}
	source = pattern.ReplaceAll(source,
		[]byte(`$1 import "sync/atomic"; $2; sec += WallOffsetSeconds.Load() $3 var WallOffsetSeconds atomic.Int64`))
	overlayPath, patchedPath := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "time.go.txt")
	overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{originalPath: patchedPath}})
	return overlayPath, errors.Join(os.WriteFile(patchedPath, source, 0o600), os.WriteFile(overlayPath, overlay, 0o600))
}

// ListActive returns names and the hooks of the program at programPath. It fails if the program lacks one of names.
func ListActive(programPath string, names []string) (active []string, err error) {
	info, err := buildinfo.ReadFile(programPath)
	if err != nil {
		return nil, err
	}
	var tags []string
	for _, setting := range info.Settings {
		if setting.Key == "-tags" {
			tags = strings.Split(setting.Value, ",")
		}
	}
	for _, name := range slices.Concat(names, []string{ClockHook, CommitHook}) {
		tag := failpoint.BuildTag
		if name == ClockHook {
			tag = clockBuildTag
		}
		if slices.Contains(tags, tag) {
			active = append(active, name)
		} else if slices.Contains(names, name) {
			return nil, fmt.Errorf("--patch %s needs a program built with the tag %s, which %s lacks", name, tag, programPath)
		}
	}
	return active, nil
}

func runGo(ctx context.Context, arguments ...string) (string, error) {
	var errorOutput strings.Builder
	command := exec.CommandContext(ctx, "go", arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w: %s", arguments[0], err, &errorOutput)
	}
	return strings.TrimSpace(string(output)), nil
}
