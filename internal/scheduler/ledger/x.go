package ledger

import (
	"os"
	"strconv"
	"strings"
)

var xs = func() map[string]float64 {
	m := map[string]float64{}
	for _, e := range os.Environ() {
		if k, v, _ := strings.Cut(e, "="); strings.HasPrefix(k, "X_") {
			m[k[2:]], _ = strconv.ParseFloat(v, 64)
		}
	}
	return m
}()

func X(name string, value float64) float64 {
	if v, ok := xs[name]; ok {
		return v
	}
	return value
}
