package claim

import (
	"os"
	"strconv"
	"strings"
	"time"
)

var parameters = func() map[string]float64 {
	values := map[string]float64{}
	for _, entry := range os.Environ() {
		if name, text, _ := strings.Cut(entry, "="); strings.HasPrefix(name, "K_") {
			values[name[2:]], _ = strconv.ParseFloat(text, 64)
		}
	}
	return values
}()

// K returns the experiment parameter in the environment variable K_name, or fallback.
func K(name string, fallback float64) float64 {
	if value, isSet := parameters[name]; isSet {
		return value
	}
	return fallback
}

// KD is K for a duration in seconds.
func KD(name string, fallback float64) time.Duration { return time.Duration(K(name, fallback) * 1e9) }
