// Package localrun starts a cluster with pinned cores, plays cold titles on it, and measures the waits and what each role spends.
// RunMachine does so for one machine of many.
package localrun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/bench/load"
	"github.com/dimora/playhead/internal/bench/objectserver"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/workload"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/localcluster"
)

// hashInterval is load.Config.HashInterval.
const hashInterval = 64

// Config configures a run.
type Config struct {
	// Program is the path of playhead. UpArguments follow those that the benchmark gives to "playhead up".
	Program     string
	UpArguments []string
	// Directory is empty, and takes the archive, the store and the logs.
	Directory string
	// PeakLoad is 0 to play originals. Otherwise viewers play encodes, and their number follows from it.
	PeakLoad float64
	// SeekCount, if positive, replaces the trace with that many cold plays of each clip's encodes, on the idle cluster.
	SeekCount int
	// LargeWorkerCount workers with LargeWorkerCoreCount cores each join those of CoreCounts.
	LargeWorkerCount int
	// CalibrationPath, if set, keeps the encode costs, so that later runs play the same trace.
	CalibrationPath string
	// Each of ClipPaths is looped to a title of TitleDuration. Without any, the clips are generated.
	ClipPaths     []string
	TitleDuration time.Duration
	// Format is one of Formats, and Preparation one of Preparations.
	Format, Preparation string
	ChunkBytes          int
	// SourceBytesPerSecond limits S3, unless it is zero.
	SourceBytesPerSecond float64
	// IsLocal makes the source a directory instead of S3. IsSecure turns on mutual TLS and tokens.
	IsLocal, IsSecure bool
	// CoreCounts has the keys of CoreUsers. Each worker gets one core.
	CoreCounts   map[string]int
	GatewayCount int
	Workload     workload.Config
	Logger       *slog.Logger
}

// benchmark is the state of a run.
type benchmark struct {
	Config
	clips []clip
	trace *trace.Trace
	// source is the SOURCE of the cluster, and serverURL is that of its object server.
	source         string
	serverURL      string
	cluster        *localcluster.Cluster
	gateways       *load.Gateways
	storeAddresses []string
	// isSourceUnlimited is objectserver.Config.IsUnlimited.
	isSourceUnlimited atomic.Bool
}

// Run changes the environment and the CPU affinity of the process, which is both the generator and the object server.
// It writes its figures to output. With Config.SeekCount, the report is nil.
func Run(ctx context.Context, config Config, output io.Writer) (_ *report.Report, err error) {
	b := &benchmark{Config: config}
	b.clips = b.listClips()
	if err := b.createArchive(ctx); err != nil {
		return nil, err
	}
	// Each worker stands for a machine.
	defer b.startObjectServer(b.CoreCounts[launcher.RoleWorker]).Close()
	if err := b.startCluster(ctx); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, b.cluster.Stop()) }()
	b.Logger.Info("preparing", "mode", b.Preparation, "title_count", len(b.trace.Titles), "data_directory", b.cluster.DataDirectory)
	if err := b.prepareTitles(ctx); err != nil {
		return nil, fmt.Errorf("--prepare %s: %w", b.Preparation, err)
	} else if err := b.pinNodes(ctx); err != nil {
		return nil, err
	} else if b.SeekCount > 0 {
		return nil, b.measureSeeks(ctx, output)
	}
	result, err := b.replayTrace(ctx)
	if err != nil {
		return nil, err
	}
	result.Print(output)
	return result.Report, nil
}

func (b *benchmark) playsEncodes() bool { return b.PeakLoad > 0 || b.SeekCount > 0 }

func (b *benchmark) getPath(name string) string { return filepath.Join(b.Directory, name) }

// runProgram runs a command in Config.Directory, and returns its standard output.
func (b *benchmark) runProgram(ctx context.Context, program string, arguments ...string) (string, error) {
	var log strings.Builder
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir, command.Stderr = b.Directory, &log
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s %s: %w: %s", program, arguments[0], err, &log)
	}
	return strings.TrimSpace(string(output)), nil
}

// runCommands runs playhead with each of commandLines, whose arguments have no spaces, and returns the last output.
func (b *benchmark) runCommands(ctx context.Context, commandLines ...string) (output string, err error) {
	for _, commandLine := range commandLines {
		if output, err = b.runProgram(ctx, b.Program, strings.Fields(commandLine)...); err != nil {
			break
		}
	}
	return output, err
}

// startObjectServer also keeps every process away from the credentials and the endpoints of the user.
func (b *benchmark) startObjectServer(machineCount int) *httptest.Server {
	server := httptest.NewServer(objectserver.NewHandler(objectserver.Config{
		Directory: b.getPath(contentDirectory), Latency: 30 * time.Millisecond, RequestBytesPerSecond: 80e6,
		TotalBytesPerSecond: cmp.Or(b.SourceBytesPerSecond, 300e6*float64(machineCount)), IsUnlimited: &b.isSourceUnlimited,
	}))
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") || strings.HasPrefix(name, "PLAYHEAD_") {
			_ = os.Unsetenv(name)
		}
	}
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": server.URL, "AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "unused", "AWS_SECRET_ACCESS_KEY": "unused",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		_ = os.Setenv(name, value) // It fails only for an invalid name.
	}
	if b.source, b.serverURL = b.getPath(archiveDirectory), server.URL; !b.IsLocal {
		b.source = "s3://archive"
	}
	return server
}

func (b *benchmark) startCluster(ctx context.Context) (err error) {
	arguments := []string{
		b.source, "--identity", b.getPath("source.key"), "--segment-keys", b.getPath("segment.keys"), "--restart=false",
		fmt.Sprint("--workers=", b.CoreCounts[launcher.RoleWorker]+b.LargeWorkerCount), fmt.Sprint("--gateways=", b.GatewayCount),
		"--worker-slots=1", "--encode-threads=1", "--schedulers=1",
	}
	if b.playsEncodes() {
		arguments = append(arguments, "--original-max-bitrate=0")
	}
	if b.IsSecure {
		arguments = append(arguments, "--tls-dir", b.getPath(certificateDirectory), "--token-keys", b.getPath("token.keys"))
	}
	token, err := b.createToken(ctx)
	if err != nil {
		return err
	}
	if b.cluster, err = localcluster.Start(ctx, b.Program, b.getPath("data"), append(arguments, b.UpArguments...)...); err != nil {
		return err
	}
	b.gateways, _ = load.NewGateways(b.cluster.Gateways, token) // The launcher has formatted the URLs.
	file, err := launcher.ReadClusterFile(b.cluster.DataDirectory)
	if err == nil {
		b.storeAddresses = file.ListAddresses(launcher.RoleStore)
	}
	return err
}

// createToken returns an operator's token, which later commands also get. It is empty unless Config.IsSecure.
func (b *benchmark) createToken(ctx context.Context) (string, error) {
	if !b.IsSecure {
		return "", nil
	}
	token, err := b.runCommands(ctx, "token --operator --token-keys token.keys")
	return token, cmp.Or(err, os.Setenv("PLAYHEAD_TOKEN", token))
}
