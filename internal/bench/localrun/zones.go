package localrun

import (
	"context"
	_ "embed"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"

	"github.com/dimora/playhead/internal/launcher"
)

//go:embed zones.sh
var zonesScript string

const zoneCount, localStoreCount = 3, 5

// viewersPerGenerator keeps a generator below a limit of 20,000 descriptors while its viewers fail over.
const viewersPerGenerator = 1000

func countGenerators(config Config) int {
	return (config.Workload.ViewerCount-1)/viewersPerGenerator + 1
}

// FormatLocalLayout spreads the cores of config over the hosts that zones.sh creates.
func FormatLocalLayout(config Config) (layout, toolCores string, _ error) {
	cores, err := (&benchmark{Config: config}).assignCores()
	lines := []string{"10.0.0.100 outside " + roleViewers}
	for zone := range zoneCount {
		lines = append(lines, fmt.Sprintf("10.0.0.%d zone-%[1]d", zone+1))
	}
	counts := map[string]int{
		launcher.RoleStore: localStoreCount, launcher.RoleScheduler: zoneCount, launcher.RoleGateway: zoneCount,
		launcher.RoleWorker: len(cores[launcher.RoleWorker]),
	}
	for _, role := range launcher.Roles {
		for ordinal := range counts[role] {
			ownCores := cores[role]
			if role == launcher.RoleWorker {
				ownCores = ownCores[ordinal:][:1]
			}
			lines[1+ordinal%zoneCount] += fmt.Sprint(" ", role, "@", strings.Join(ownCores, ","))
		}
	}
	for index := 1; index < countGenerators(config); index++ {
		lines = append(lines, fmt.Sprintf("10.0.0.%d outside %s", 100+index, roleViewers))
	}
	return strings.Join(lines, "\n"), strings.Join(cores[RoleTools], ","), err
}

// RunZones runs this program with arguments and a --host, once in the network namespace of each host of FormatLocalLayout.
func RunZones(ctx context.Context, config Config, toolCores string, arguments []string, output, log io.Writer) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "unshare", append([]string{
		"--map-root-user", "--net", "--mount-proc", "--pid", "--kill-child", "sh", "-c", zonesScript, "zones",
		fmt.Sprint(countGenerators(config)), "taskset", "--cpu-list", toolCores, executable,
	}, arguments...)...)
	command.Stdout, command.Stderr = output, log
	if err := command.Run(); err != nil {
		return fmt.Errorf("run the zones in network namespaces: %w", err)
	}
	return nil
}
