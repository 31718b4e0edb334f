package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/dimora/playhead/internal/launcher"
)

// checkOutsideSource refuses an output of the cluster, given by its flag, that is within source. A store that an earlier
// release has created there still starts, with a warning.
func checkOutsideSource(warnings io.Writer, source, dataDirectory string, outputByFlag map[string]string) (err error) {
	for flagName, output := range outputByFlag {
		if !containsLocation(source, output) {
			continue
		}
		message := fmt.Sprintf("%s %s is inside the source %s", flagName, output, source)
		if _, statErr := os.Stat(output); launcher.HasStore(dataDirectory) && (statErr == nil || strings.Contains(output, "://")) {
			fmt.Fprintf(warnings, "Warning: %s, so each copy of the source holds it too: stop the cluster and move it\n", message)
		} else {
			err = errors.Join(err, fmt.Errorf("%s, to which the cluster must not write: pass a %s outside it", message, flagName))
		}
	}
	return err
}

// containsLocation reports whether nested, which need not exist, is location or below it.
func containsLocation(location, nested string) bool {
	if location == "" || nested == "" || nested == "-" || strings.Contains(location, "://") != strings.Contains(nested, "://") {
		return false
	}
	location, nested = resolveLocation(location), resolveLocation(nested)
	for !isSameLocation(location, nested) {
		if nested == filepath.Dir(nested) {
			return false
		}
		nested = filepath.Dir(nested)
	}
	return true
}
