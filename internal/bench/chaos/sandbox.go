package chaos

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/dimora/playhead/internal/bench/checker"
	"github.com/dimora/playhead/internal/bench/history"
	"github.com/dimora/playhead/internal/failpoint"
)

const (
	// SandboxCommand is the subcommand of this program that must call ServeSandbox.
	SandboxCommand  = "chaos-sandbox"
	historyFileName = "history.jsonl"
)

// Run executes one run in new user, PID, mount and network namespaces, and checks
// its history. The namespaces confine every fault, and end every node with the run.
func Run(ctx context.Context, config Config) (*checker.Result, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(config)
	if err := cmp.Or(err, os.Mkdir(config.Directory, 0o700)); err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, "/proc/self/exe", SandboxCommand)
	command.Stdin = bytes.NewReader(encoded)
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return !strings.HasPrefix(variable, "PATH=") && !strings.HasPrefix(variable, "LD_LIBRARY_PATH=")
	})
	// Few threads make each node behave as on a small machine, and keep concurrent runs cheap.
	command.Env = append(command.Env, "GOMAXPROCS=4", failpoint.EnvironmentVariable+"="+strings.Join(config.Patches, ","),
		failpoint.HookDirectoryVariable+"="+config.Directory)
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWPID | syscall.CLONE_NEWNS | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	if output, err := command.CombinedOutput(); command.Process == nil && ctx.Err() == nil {
		return nil, fmt.Errorf("chaos needs permission to create user namespaces: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("the run in %s ended with %w: %s", config.Directory, err, bytes.TrimSpace(output))
	}
	return checker.Check(config.openHistory())
}

func (c Config) openHistory() history.Source {
	return history.OpenFiles(filepath.Join(c.Directory, historyFileName))
}

// ServeSandbox is the process that Run starts. It reads its Config from input.
func ServeSandbox(ctx context.Context, input io.Reader) error {
	if os.Getpid() != 1 {
		return errors.New("only the chaos command can start " + SandboxCommand)
	}
	var config Config
	if err := json.NewDecoder(input).Decode(&config); err != nil {
		return err
	}
	if err := syscall.Mount("proc", "/proc", "proc", syscall.MS_NOSUID|syscall.MS_NODEV|syscall.MS_NOEXEC, ""); err != nil {
		return fmt.Errorf("mount /proc of the PID namespace: %w", err)
	}
	recorded, err := history.Create(filepath.Join(config.Directory, historyFileName))
	if err != nil {
		return err
	}
	return errors.Join(executeRun(ctx, config, recorded), recorded.Close())
}
