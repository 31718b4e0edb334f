package localrun

import (
	"context"
	"fmt"
	"maps"
	"os"
	"strings"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/procfs"

	"github.com/dimora/playhead/internal/bench/objectserver"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/localcluster"
)

const (
	scrapeTimeout = 2 * time.Second
	// ownerMachine has the series of the operating system.
	ownerMachine = "machine"
	// ownerSource is this process on a machine without viewers, where it is only the object server.
	ownerSource, ownerEncoder    = "source", "encoder"
	memoryBytes                  = "process_resident_memory_bytes"
	throttledSeconds, stateSteal = "throttled_seconds", "steal"
)

var machineStates = []string{"user", "system", "disk", stateSteal, "idle"}

// series names a counter, or a bucket of a histogram with its Bound. Owner is a node's name or ownerMachine.
type series struct {
	Owner, Name string
	Bound       float64
}

// sample holds the counters of one machine, and each node's memoryBytes.
type sample map[series]float64

// subtractSample returns the increase since previous. A node's counter that fell shows a restart.
func (s sample) subtractSample(previous sample) sample {
	increase := sample{}
	for key, value := range s {
		// The disk time of a machine and the time of encoders can fall a little without any restart.
		canFall := key.Owner == ownerMachine || strings.HasPrefix(key.Owner, ownerEncoder)
		if key.Name != memoryBytes && (value >= previous[key] || canFall) {
			value -= previous[key]
		}
		if value > 0 {
			increase[key] = value
		}
	}
	return increase
}

// readSample leaves out what it cannot read, such as the metrics of a node that is starting.
func (r *peakRun) readSample(ctx context.Context) sample {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	values, ownRole := readMachineSample(), ownerSource
	if r.machine.hasRole(roleViewers) {
		ownRole = roleViewers
	}
	values[series{Owner: ownRole, Name: cpuSeconds}] = readCPUSeconds(os.Getpid())
	if statistics, err := objectserver.SumStatistics(ctx, []string{r.serverURL}); err == nil {
		values[series{Owner: ownerSource, Name: sourceBytes}] = float64(statistics.ByteCount)
	}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, node := range r.machine.nodes {
		if node.command != nil {
			group.Go(func() {
				own := node.readSample(ctx)
				mutex.Lock()
				defer mutex.Unlock()
				maps.Copy(values, own)
			})
		}
	}
	group.Wait()
	return values
}

// readSample counts the child processes of a worker under ownerEncoder.
func (n *node) readSample(ctx context.Context) sample {
	name, pid := n.getName(), n.command.Process.Pid
	values := sample{{Owner: name, Name: throttledSeconds}: time.Duration(n.throttledNanoseconds.Load()).Seconds()}
	if process, err := procfs.NewProc(pid); err == nil {
		status, _ := process.Stat() // It is zero after an exit.
		values[series{Owner: name, Name: cpuSeconds}] = status.CPUTime()
		if n.role == launcher.RoleWorker {
			values[series{Owner: fmt.Sprint(ownerEncoder, "-", n.ordinal), Name: cpuSeconds}] = readCPUSeconds(pid) - status.CPUTime()
		}
	}
	families, _ := localcluster.ScrapeFamilies(ctx, n.describeNode())
	for familyName, family := range families {
		if strings.HasPrefix(familyName, "playhead_") || familyName == memoryBytes {
			values.addFamily(name, family)
		}
	}
	return values
}

// readMachineSample returns the series of ownerMachine.
func readMachineSample() sample {
	values := sample{}
	system, _ := procfs.NewDefaultFS()
	if status, err := system.Stat(); err == nil {
		times := status.CPUTotal
		for name, seconds := range map[string]float64{
			"user": times.User + times.Nice, "system": times.System + times.IRQ + times.SoftIRQ,
			"disk": times.Iowait, stateSteal: times.Steal, "idle": times.Idle,
		} {
			values[series{Owner: ownerMachine, Name: name}] = seconds
		}
	}
	devices, _ := system.NetDev()
	for name, device := range devices {
		if name != "lo" { // A tunnel and its carrier count the same bytes.
			received, sent := series{Owner: ownerMachine, Name: "received"}, series{Owner: ownerMachine, Name: "sent"}
			values[received], values[sent] = max(values[received], float64(device.RxBytes)), max(values[sent], float64(device.TxBytes))
		}
	}
	return values
}

// computeShare returns the share of the machine's CPU time in one of machineStates.
func (s sample) computeShare(state string) float64 {
	var total float64
	for _, name := range machineStates {
		total += s[series{Owner: ownerMachine, Name: name}]
	}
	return divide(s[series{Owner: ownerMachine, Name: state}], total)
}

// divide returns 0 if divisor is.
func divide(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}

func (s sample) addFamily(owner string, family *dto.MetricFamily) {
	for _, metric := range family.GetMetric() {
		key := series{Owner: owner, Name: family.GetName()}
		for _, label := range metric.GetLabel() {
			key.Name += fmt.Sprintf(" %s=%s", label.GetName(), label.GetValue())
		}
		if s[key] = metric.GetCounter().GetValue() + metric.GetHistogram().GetSampleSum(); key.Name == memoryBytes {
			s[key] = metric.GetGauge().GetValue()
		}
		for _, bucket := range metric.GetHistogram().GetBucket() {
			key.Bound = bucket.GetUpperBound()
			s[key] = float64(bucket.GetCumulativeCount())
		}
	}
}
