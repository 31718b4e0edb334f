package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/dimora/playhead/internal/source/sealed"
)

var patternCharacters = regexp.MustCompile(`[*?[\\]`)

func isSameLocation(first, second string) bool {
	firstInfo, _ := os.Stat(first)
	secondInfo, _ := os.Stat(second)
	return strings.TrimSuffix(first, "/") == strings.TrimSuffix(second, "/") || os.SameFile(firstInfo, secondInfo)
}

// appendNestedLocation adds a pattern for the path of nested within location, if it is there.
func appendNestedLocation(patterns []string, location, nested string) []string {
	name, err := filepath.Rel(resolveLocation(location), resolveLocation(nested))
	if err != nil || nested == "" || strings.Contains(location, "://") != strings.Contains(nested, "://") ||
		name == "." || !filepath.IsLocal(name) {
		return patterns
	}
	return append(patterns, patternCharacters.ReplaceAllString(name, `\$0`))
}

// resolveLocation returns a path that is equal for all spellings of a directory, or of an s3:// URL.
func resolveLocation(location string) string {
	absolute, _ := filepath.Abs(location)
	if target, err := filepath.EvalSymlinks(absolute); err == nil {
		return target
	} else if parent := filepath.Dir(absolute); parent != absolute {
		return filepath.Join(resolveLocation(parent), filepath.Base(absolute))
	}
	return absolute
}

// findSiblingName returns the object name of other in the store of the directory that holds location.
func findSiblingName(location, other string) string {
	name, _ := filepath.Rel(filepath.Dir(resolveLocation(location)), resolveLocation(other))
	return name
}

// checkManifestLink refuses a link that nodes and this command would read differently. Nodes take
// the format and the chunks' directory from the name of the link, and commands from that of its target.
func checkManifestLink(location string, isOutput bool) error {
	target, _ := filepath.EvalSymlinks(location)
	directory, _ := filepath.EvalSymlinks(filepath.Dir(location))
	isManifest := sealed.IsManifestName(location)
	isMoved := isOutput && isManifest && !isSameLocation(directory, filepath.Dir(target))
	if target != "" && (isManifest != sealed.IsManifestName(target) || isMoved) {
		return fmt.Errorf("%s is a link to %s, which has another directory or extension: replace the link with a copy",
			location, target)
	}
	return nil
}
