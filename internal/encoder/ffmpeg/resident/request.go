// Package resident is the protocol between a worker and playhead-encoder, a child process that runs one encode after another.
//
// They share a Unix socket. The child sends one Greeting. For each encode, the worker sends a Request with the
// standard streams of that encode, and the child closes them and answers with a Status. The streams are those that the
// ffmpeg program would have: MP4, Matroska or MPEG-TS with one track, FLV, and a log. Closing the output cancels the encode.
package resident

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/ratecontrol"
	"github.com/dimora/playhead/internal/media/resize"
)

const (
	// ProgramName is the file name of the child.
	ProgramName = "playhead-encoder"
	// ProtocolArgument is the only argument of the child. It changes with the protocol.
	ProtocolArgument = "--protocol=6"
	// SocketDescriptor is the child's end of the socket.
	SocketDescriptor = 3
	// TransferBytes is the size of the pipes for media, and of the reads of the child. Each read wakes the worker.
	TransferBytes = 256 << 10
)

// FindProgram returns the path of the child, which is installed beside the running program.
func FindProgram() string {
	executable, _ := os.Executable() // After an error, the result is a name that is looked up in PATH.
	return filepath.Join(filepath.Dir(executable), ProgramName)
}

// Options and messages that playhead-encoder shares with the ffmpeg program.
const (
	// InputFormats holds the demuxers that may read the input.
	InputFormats = "mov,matroska,mpegts"
	// DecoderStrictness replaces stream analysis, which would decode the first
	// frames twice, for H.264 that does not declare its reorder depth.
	DecoderStrictness = "1"
	// CorruptFrameMessage directly precedes a concealed frame, and DecodingErrorMessage starts the line for a rejected packet.
	CorruptFrameMessage  = "corrupt decoded frame"
	DecodingErrorMessage = "Error while decoding stream"
)

// Greetings, which state whether the child's libavfilter has zscale.
const (
	GreetingPlain byte = iota
	GreetingZscale
)

// Statuses of an encode.
const (
	StatusSuccess byte = iota
	StatusFailure
)

// Request describes an encode, for either playhead-encoder or the ffmpeg program.
type Request struct {
	// Filter is a libavfilter graph with one input and one output, which for video has a constant frame rate.
	Filter                                string
	DecoderThreadCount, FilterThreadCount int
	// Video is nil for AAC at AudioBitsPerSecond.
	Video              *Video
	AudioBitsPerSecond int
	Priority           Priority
}

// Video configures x264.
type Video struct {
	// Parameters has the syntax name=value:name=value, and overrides Preset.
	Preset, Parameters string
	// Keyframes holds the numbers of the filtered frames, other than 0, that are IDR pictures, in ascending order.
	Keyframes []int64
	// RateControl, if set, replaces that of Parameters until a frame overflows its buffer.
	// Only FrameCount frames are then encoded. The ffmpeg program ignores both.
	RateControl *ratecontrol.Controller
	FrameCount  int64
	// SkipsDeblocking applies to source frames that no other frame refers to. The ffmpeg program ignores it.
	SkipsDeblocking bool
	// OutputSize, if set, is the size to which package resize converts the result of Request.Filter.
	OutputSize *resize.Size
	HasBFrames bool
	// Next, if set, configures a new instance of x264 for the frames after the first FrameCount, which it numbers from 0.
	// The ffmpeg program ignores it, so Keyframes covers those frames too.
	Next *Video
}

// FindGOP returns the frames from the last keyframe at or before frameNumber up to the next one.
func (v *Video) FindGOP(frameNumber int64) (start, end int64) {
	for _, keyframe := range v.Keyframes {
		if keyframe > frameNumber {
			return start, keyframe
		}
		start = keyframe
	}
	return start, v.FrameCount
}

// Streams holds the standard input, output and error of an encode.
type Streams [3]*os.File

// Close closes all streams.
func (s Streams) Close() {
	for _, file := range s {
		file.Close()
	}
}

const lengthBytes = 4

// SendRequest starts an encode. The child gets duplicates of streams.
func SendRequest(socket *net.UnixConn, request *Request, streams Streams) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	rights := syscall.UnixRights(int(streams[0].Fd()), int(streams[1].Fd()), int(streams[2].Fd()))
	if _, _, err := socket.WriteMsgUnix(binary.BigEndian.AppendUint32(nil, uint32(len(body))), rights, nil); err != nil {
		return err
	}
	_, err = socket.Write(body)
	return err
}

// ReceiveRequest reverses SendRequest.
func ReceiveRequest(socket *net.UnixConn) (request Request, streams Streams, _ error) {
	length, control := make([]byte, lengthBytes), syscall.UnixRights(make([]int, len(streams))...)
	if _, _, _, _, err := socket.ReadMsgUnix(length, control); err != nil {
		return request, streams, err
	}
	messages, err := syscall.ParseSocketControlMessage(control)
	if err != nil {
		return request, streams, err
	}
	descriptors, err := syscall.ParseUnixRights(&messages[0])
	if len(descriptors) != len(streams) {
		return request, streams, errors.Join(fmt.Errorf("received %d streams, expected %d", len(descriptors), len(streams)), err)
	}
	for index, descriptor := range descriptors {
		streams[index] = os.NewFile(uintptr(descriptor), "pipe")
	}
	body := make([]byte, binary.BigEndian.Uint32(length))
	if _, err := io.ReadFull(socket, body); err != nil {
		return request, streams, err
	}
	err = json.Unmarshal(body, &request)
	return request, streams, err
}

// OpenSocket converts one end of a socket pair, and closes file.
func OpenSocket(file *os.File) (*net.UnixConn, error) {
	defer file.Close()
	connection, err := net.FileConn(file)
	socket, _ := connection.(*net.UnixConn)
	return socket, err
}
