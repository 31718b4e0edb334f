//go:build libav

// Command playhead-encoder is the child process in which a worker decodes, filters and encodes.
package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/libav"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident"
)

// No encode may run on the main thread, which cannot be replaced to restore its priority.
func init() { runtime.LockOSThread() }

func main() {
	// With an idle processor, the runtime does not wake a thread to hand over the busy one during each library call.
	runtime.GOMAXPROCS(2)
	signal.Ignore(unix.SIGPIPE) // The worker closes the log of a cancelled encode.
	if err := serveRequests(); !errors.Is(err, io.EOF) {
		fmt.Fprintf(os.Stderr, "%s: %v\n", resident.ProgramName, err)
		os.Exit(1)
	}
}

func serveRequests() error {
	if len(os.Args) != 2 || os.Args[1] != resident.ProtocolArgument {
		return errors.New("only a playhead worker of the same release can start this program")
	}
	socket, err := resident.OpenSocket(os.NewFile(resident.SocketDescriptor, "socket"))
	if err != nil {
		return err
	}
	reply := resident.GreetingPlain
	if libav.HasFilter("zscale") {
		reply = resident.GreetingZscale
	}
	for {
		if _, err := socket.Write([]byte{reply}); err != nil {
			return err
		}
		request, streams, err := resident.ReceiveRequest(socket)
		if err != nil {
			return err
		}
		if reply, err = runRequest(&request, streams); err != nil {
			return err
		}
	}
}

func runRequest(request *resident.Request, streams resident.Streams) (status byte, _ error) {
	defer streams.Close()
	if err := unix.Dup2(int(streams[2].Fd()), unix.Stderr); err != nil {
		return 0, err
	}
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine, and so does its priority.
		request.Priority.Apply(0)
		result <- libav.Transcode(request, streams[0], streams[1])
	}()
	if err := <-result; err != nil {
		fmt.Fprintln(os.Stderr, err)
		status = resident.StatusFailure
	}
	return status, unix.Dup2(unix.Stdout, unix.Stderr) // The standard output is the null device.
}
