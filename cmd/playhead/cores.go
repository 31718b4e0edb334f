package main

import (
	"math"
	"os"
	"runtime"
	"sync"

	"go.uber.org/automaxprocs/maxprocs"
)

// countCores returns the number of usable cores. The runtime rounds a CPU quota up, and to at least 2.
var countCores = sync.OnceValue(func() int {
	runtimeCount := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") != "" {
		return runtimeCount
	}
	defer runtime.SetDefaultGOMAXPROCS()
	_, _ = maxprocs.Set(maxprocs.RoundQuotaFunc(func(quota float64) int { return int(math.Round(quota)) }))
	return min(runtime.GOMAXPROCS(0), runtimeCount)
})
