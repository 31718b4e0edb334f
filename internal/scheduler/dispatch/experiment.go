package dispatch

import (
	"os"
	"strconv"
	"time"
)

func xf(name string, value float64) float64 {
	if text := os.Getenv("X_" + name); text != "" {
		value, _ = strconv.ParseFloat(text, 64)
	}
	return value
}

func xd(name string, value float64) time.Duration { return time.Duration(xf(name, value) * 1e9) }

var xDiscount = xf("DISCOUNT", 1)
var xFloor = xf("FLOOR", 0)
