// Package patch builds playhead with test hooks or planted bugs. It uses a build
// overlay, so neither the source tree nor a normal build contains them.
package patch

import (
	"context"
	"debug/buildinfo"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const modulePath = "github.com/dimora/playhead"

// edit changes one source file, or adds one if pattern is empty.
type edit struct {
	// file is an import path followed by a file name.
	file        string
	pattern     string
	replacement string
}

// ListNames returns the names of all patches.
func ListNames() []string { return slices.Sorted(maps.Keys(patches)) }

// BuildProgram compiles playhead with the named patches into the absolute path
// directory, and returns its path. The working directory must be in the source tree.
func BuildProgram(ctx context.Context, directory string, names []string) (string, error) {
	overlay := map[string]string{}
	for _, name := range names {
		if patches[name] == nil {
			return "", fmt.Errorf("patch is %q, expected one of %s", name, strings.Join(ListNames(), ", "))
		}
		for _, change := range patches[name] {
			if err := change.addToOverlay(ctx, overlay, directory); err != nil {
				return "", fmt.Errorf("apply patch %s: %w", name, err)
			}
		}
	}
	overlayPath, programPath := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "playhead")
	encoded, _ := json.Marshal(map[string]any{"Replace": overlay})
	if err := os.WriteFile(overlayPath, encoded, 0o600); err != nil {
		return "", err
	}
	// The tags select no file. They only record the names in the program.
	_, err := runGo(ctx, "build", "-tags", strings.Join(names, ","), "-overlay", overlayPath, "-o", programPath,
		modulePath+"/cmd/playhead")
	return programPath, err
}

// ListApplied returns the patches that the program at programPath was built with.
func ListApplied(programPath string) ([]string, error) {
	info, err := buildinfo.ReadFile(programPath)
	if err != nil {
		return nil, err
	}
	for _, setting := range info.Settings {
		if setting.Key == "-tags" {
			return strings.Split(setting.Value, ","), nil
		}
	}
	return nil, nil
}

func (e edit) addToOverlay(ctx context.Context, overlay map[string]string, directory string) error {
	packageDirectory, err := runGo(ctx, "list", "-f", "{{.Dir}}", path.Dir(e.file))
	if err != nil {
		return err
	}
	originalPath, patched := filepath.Join(packageDirectory, path.Base(e.file)), []byte(e.replacement)
	if overlay[originalPath] != "" {
		return fmt.Errorf("another patch has changed %s", e.file)
	}
	if e.pattern != "" {
		original, err := os.ReadFile(originalPath)
		if err != nil {
			return err
		}
		pattern := regexp.MustCompile(e.pattern)
		if count := len(pattern.FindAll(original, -1)); count != 1 {
			return fmt.Errorf("%s has %d matches of %s, expected 1", e.file, count, pattern)
		}
		patched = pattern.ReplaceAll(original, patched)
	}
	overlay[originalPath] = filepath.Join(directory, fmt.Sprintf("overlay-%d.txt", len(overlay)))
	return os.WriteFile(overlay[originalPath], patched, 0o600)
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
