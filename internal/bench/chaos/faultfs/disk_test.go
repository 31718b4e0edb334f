package faultfs

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func readAll(file *inode) []byte { return file.read(make([]byte, file.current.size), 0) }

func TestFileMatchesAByteSliceAndKeepsOnlySyncedBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		file, current, durable := newFile(), []byte{}, []byte{}
		drawOffset := func(t *rapid.T) int { return rapid.IntRange(0, 3*pageBytes).Draw(t, "offset") }
		resize := func(size int) { current = slices.Concat(current, make([]byte, size+1))[:size] }
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				offset, data := drawOffset(t), bytes.Repeat([]byte{rapid.Byte().Draw(t, "byte")}, 1+drawOffset(t))
				file.write(data, int64(offset))
				resize(max(len(current), offset+len(data)))
				copy(current[offset:], data)
			},
			"punch hole": func(t *rapid.T) {
				start := drawOffset(t)
				end := start + drawOffset(t)
				file.punchHole(int64(start), int64(end))
				clear(current[min(start, len(current)):min(end, len(current))])
			},
			"truncate": func(t *rapid.T) {
				resize(drawOffset(t))
				file.truncate(int64(len(current)))
			},
			"sync": func(*rapid.T) {
				file.sync()
				durable = slices.Clone(current)
			},
			"lose power": func(*rapid.T) { file, current = file.cloneDurable(false), slices.Clone(durable) },
			"":           func(t *rapid.T) { require.Equal(t, current, readAll(file)) },
		})
	})
}

func newDiskWithFile(data []byte) *Disk {
	disk, file := NewDisk(), newFile()
	file.write(data, 0)
	file.sync()
	disk.root.current.entries["file"] = file
	disk.root.sync()
	return disk
}

func TestCutPowerKeepsSyncedBytesAndTearsTheRest(t *testing.T) {
	synced, outcomes := bytes.Repeat([]byte{1}, 5000), map[string]bool{}
	for seed := range uint64(50) {
		disk := newDiskWithFile(synced)
		disk.root.current.entries["file"].write(bytes.Repeat([]byte{2}, 3*pageBytes), int64(len(synced)))
		disk.root.current.entries["unsynced"] = newFile()
		disk.CutPower(rand.New(rand.NewPCG(seed, 0)))
		require.NotContains(t, disk.root.current.entries, "unsynced")
		data := readAll(disk.root.current.entries["file"])
		require.Equal(t, synced, data[:len(synced)])
		outcomes[string(data)] = true
	}
	require.Contains(t, outcomes, string(synced))
	require.Greater(t, len(outcomes), 4)
}

func TestDamageChangesTheDiskButNotItsSnapshot(t *testing.T) {
	original := bytes.Repeat([]byte{1}, 5*pageBytes)
	for _, damageDisk := range []func(*Disk, *rand.Rand){(*Disk).FlipBits, (*Disk).TearTails} {
		disk, random := newDiskWithFile(original), rand.New(rand.NewPCG(1, 0))
		snapshot := disk.TakeSnapshot()
		for range 8 {
			damageDisk(disk, random)
		}
		require.NotEqual(t, original, readAll(disk.TakeSnapshot().root.current.entries["file"]))
		disk.RestoreSnapshot(snapshot)
		require.Equal(t, original, readAll(disk.root.current.entries["file"]))
	}
}
