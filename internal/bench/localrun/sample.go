package localrun

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/procfs"

	"github.com/dimora/playhead/internal/localcluster"
)

const (
	scrapeTimeout = 2 * time.Second
	// ownerMachine has the series of the operating system.
	ownerMachine = "machine"
	memoryBytes  = "process_resident_memory_bytes"
)

// series names a counter, or a bucket of a histogram with its Bound. Owner is a node's name or ownerMachine.
type series struct {
	Owner, Name string
	Bound       float64
}

// sample holds the counters of one machine, and each node's memoryBytes.
type sample map[series]float64

// subtractSample returns the increase since previous. A counter that fell belongs to a node that has restarted.
func (s sample) subtractSample(previous sample) sample {
	increase := sample{}
	for key, value := range s {
		if key.Name != memoryBytes && value >= previous[key] {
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
	values := sample{{Owner: RoleTools, Name: cpuSeconds}: readCPUSeconds(os.Getpid())}
	system, _ := procfs.NewDefaultFS()
	if status, err := system.Stat(); err == nil {
		times := status.CPUTotal
		for name, seconds := range map[string]float64{
			"user": times.User + times.Nice, "system": times.System + times.IRQ + times.SoftIRQ,
			"disk": times.Iowait, "steal": times.Steal, "idle": times.Idle,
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
	for _, node := range r.machine.nodes {
		if node.command != nil {
			values[series{Owner: node.getName(), Name: cpuSeconds}] = readCPUSeconds(node.command.Process.Pid)
			families, _ := localcluster.ScrapeFamilies(ctx, node.describeNode())
			for name, family := range families {
				if strings.HasPrefix(name, "playhead_") || name == memoryBytes {
					values.addFamily(node.getName(), family)
				}
			}
		}
	}
	return values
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
