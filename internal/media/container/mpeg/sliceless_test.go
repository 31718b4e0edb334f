package mpeg

import (
	"bufio"
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAPESPacketWithoutEffectIsDroppable(t *testing.T) {
	const delimiter, slice = "\x00\x00\x00\x01\x09\xF0", "\x00\x00\x01\x41\x9A\x02"
	const hevcMessage, hevcSlice = "\x00\x00\x01\x4E\x01\x05\x01a\x80", "\x00\x00\x01\x02\x01\xD0"
	longMessage := delimiter + "\x00\x00\x01\x06\x05" + strings.Repeat("a", 3000)
	for name, testCase := range map[string]struct {
		codec, payload, nextPayload string
		isNextTimed, isDroppable    bool
	}{
		"delimiter":          {"h264", delimiter, delimiter + slice, true, true},
		"long message":       {"h264", longMessage, delimiter + slice, true, true},
		"HEVC message":       {"hevc", hevcMessage, hevcSlice, true, true},
		"HEVC picture":       {"hevc", hevcMessage + hevcSlice, hevcSlice, true, false},
		"late slice":         {"h264", longMessage + slice, delimiter + slice, true, false},
		"captions":           {"h264", delimiter + "\x00\x00\x01\x06\x04\x01a\x80", slice, true, false},
		"short PPS":          {"h264", delimiter + "\x00\x00\x01\x68\xCE", slice, true, false},
		"start of a picture": {"h264", longMessage, slice, false, false},
		"part of a unit":     {"h264", longMessage, "aaaa" + slice, true, false},
		"end of a slice":     {"h264", "aaaa", slice, true, false},
		"other codec":        {"mpeg2video", delimiter, slice, true, false},
	} {
		var stream bytes.Buffer
		writer, fields := excerptWriter{output: bufio.NewWriter(&stream)}, []byte{0x21, 0, 1, 0, 1}
		require.NoError(t, writer.writePES(fields, []byte(testCase.payload)))
		require.NoError(t, writer.writeUnit(outputMapPID, make([]byte, 1000)))
		if !testCase.isNextTimed {
			fields = nil
		}
		require.NoError(t, writer.writePES(fields, []byte(testCase.nextPayload)))
		require.NoError(t, writer.output.Flush())
		source := io.NewSectionReader(bytes.NewReader(stream.Bytes()), 0, int64(stream.Len()))
		for _, knownBytes := range []int{40, transportPacketBytes, stream.Len()} {
			isDroppable, err := isDroppablePES(testCase.codec, source, 0, stream.Bytes()[:knownBytes])
			require.NoError(t, err)
			require.Equal(t, testCase.isDroppable, isDroppable, "%s, %d bytes", name, knownBytes)
		}
	}
}
