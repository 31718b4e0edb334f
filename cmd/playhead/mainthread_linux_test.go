package main

import (
	"os"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheMainGoroutineRunsOnTheMainThread(t *testing.T) {
	threadIDs := make(chan int)
	for range 128 { // Each goroutine keeps its thread, so the scheduler runs out of idle ones.
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			threadIDs <- syscall.Gettid()
			<-t.Context().Done()
		}()
		require.NotEqual(t, os.Getpid(), <-threadIDs)
	}
}
