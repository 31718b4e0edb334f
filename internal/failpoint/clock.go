//go:build clockhook

package failpoint

import (
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// This file compiles only with the overlay of package patch, which adds time.WallOffsetSeconds.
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
