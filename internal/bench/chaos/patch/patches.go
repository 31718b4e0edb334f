package patch

// The patches that faults depend on.
const (
	// ClockHook steps the wall clock of a process at each SIGUSR1, and leaves its monotonic clock, as settimeofday does.
	ClockHook = "clock-hook"
	// CommitHook makes a store node that has received SIGUSR2 stop itself between an upload's shards and its commit.
	CommitHook = "commit-hook"
)

const storePath = modulePath + "/internal/store"

const clockOffsetSource = `package time

import "sync/atomic"

var WallOffsetSeconds atomic.Int64
`

const clockSignalSource = `package main

import ("log"; "os"; "os/signal"; "syscall"; "time")

func init() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	offsets := []int64{45, -45, 90000, -90000, 40000000, -40000000, 0}
	go func() {
		for index := os.Getpid(); ; index++ {
			<-signals
			time.WallOffsetSeconds.Store(offsets[index%len(offsets)])
			log.Print("the wall clock was stepped")
		}
	}()
}
`

const commitSignalSource = `package upload

import ("os"; "os/signal"; "runtime"; "syscall")

var pauseSignals = make(chan os.Signal, 1)

func init() { signal.Notify(pauseSignals, syscall.SIGUSR2) }

func pauseIfSignaled() {
	select {
	case <-pauseSignals:
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGSTOP)
	default:
	}
}
`

var patches = map[string][]edit{
	ClockHook: {
		{"time/time.go", `func Now\(\) Time \{\n.*runtimeNow\(\)`, "$0; sec += WallOffsetSeconds.Load()"},
		{"time/hook.go", "", clockOffsetSource},
		{modulePath + "/cmd/playhead/hook.go", "", clockSignalSource},
	},
	CommitHook: {
		{storePath + "/upload/upload.go", `func \(w \*Writer\) WriteShards\([^{]*\{`, "$0 defer pauseIfSignaled()"},
		{storePath + "/upload/hook.go", "", commitSignalSource},
	},
	// A short run then fills every cache, compacts the databases, rotates shard files and recovers from snapshots.
	"small-buffers": {
		{storePath + "/consensus/node.go", `(defaultCheckpointBytes +=).*`, "$1 4 << 10"},
		{storePath + "/consensus/driver.go", `(chunkBytes +=).*`, "$1 2 << 10"},
		{storePath + "/consensus/raftlog/log.go", `(memTableBytes +=).*(\s+maxTailBytes +=).*`, "$1 32 << 10$2 32 << 10"},
		{storePath + "/index/index.go", `(DefaultCacheBytes =).*(?s:(.*memTableBytes =)).*`, "$1 2 << 20$2 256 << 10"},
		{storePath + "/index/presence.go", `(generationLength +=).*`, "$1 100"},
		{storePath + "/shardlog/writer.go", `> maxFileBytes`, "> 1 << 20"},
	},
	"last-write-wins": {
		{storePath + "/index/apply.go", `known\.bitmap&bit != 0`, "false"},
	},
	"acknowledge-before-sync": {
		{storePath + "/shardlog/writer.go", `unix\.Fdatasync\(\w+\)`, "error(nil)"},
	},
	"one-shard-too-few": {
		{storePath + "/upload/upload.go", `exchange\.GetFaultTolerance\(members\)`, "($0 - 1)"},
		{storePath + "/repair/repair.go", `state\.GetFaultTolerance\(\)`, "($0 - 1)"},
		{storePath + "/index/entry.go", `IsDurable\(faultTolerance int\) bool \{`, "$0 faultTolerance--;"},
	},
	"index-off-by-one": {
		{modulePath + "/internal/gateway/httpapi/segments.go", `key\.Index = uint32\(index\)`, "$0 + 1"},
	},
	"ready-off-by-one": {
		{modulePath + "/internal/gateway/httpapi/demand.go", `min\(segment\.StartOf\(index`, "$0 + 1"},
	},
}
