package dispatch

import (
	"fmt"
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

var xTrace = xd("TRACE", 0)

func (d *Dispatcher) xlog(t *title, format string, values ...any) {
	if xTrace > 0 {
		fmt.Fprintf(os.Stderr, "EV %.3f %s %s\n", d.now.Seconds(), t.ID, fmt.Sprintf(format, values...))
		t.xlines = append(t.xlines[max(len(t.xlines)-90, 0):], fmt.Sprintf("  %.2f ", d.now.Seconds())+fmt.Sprintf(format, values...))
	}
}

func (d *Dispatcher) xlease(held *lease, format string, values ...any) {
	if xTrace > 0 {
		d.xlog(held.track.title, "%s %v@%d %v w%d(%.2f) %s", held.Track, held.Segments, held.nextIndex, held.Part, held.holder.id, held.holder.getCostFactor(), fmt.Sprintf(format, values...))
	}
}

func (d *Dispatcher) xready(t *track, index uint32, wait time.Duration) {
	d.xlog(t.title, "%s %d ready wait %.2f target %.2f", t.id, index, wait.Seconds(), d.waitTarget.Seconds())
	if xTrace > 0 && wait > xTrace {
		text := fmt.Sprintf("SLOW %s %s %d at %.2f wait %.2f target %.2f\n", t.title.ID, t.id, index, d.now.Seconds(), wait.Seconds(), d.waitTarget.Seconds())
		for _, line := range t.title.xlines {
			var at float64
			var name string
			var start, end uint32
			fmt.Sscanf(line, " %f %s {%d %d}", &at, &name, &start, &end)
			if name == t.id.String() && start <= index && index < end {
				text += "SLOW" + line + "\n"
			}
		}
		os.Stderr.WriteString(text)
	}
}

var xLambda = xd("LAMBDA", 10)
var xVictim = xf("VICTIM", 1)
var preemptionDelay = xd("DELAY", 0.15)
var xQueued = xd("QUEUED", 0.3)
