//go:build libav

package libav

// #include "shim.h"
import "C"

import "bufio"

// rawEncoder implements frameEncoder for resident.Video.IsRaw.
type rawEncoder struct{ output *bufio.Writer }

func (e rawEncoder) encodeFrame(frame *C.AVFrame) error {
	for plane := range 3 {
		getRow := newRowAccessor(frame, plane)
		for index := range int(frame.height) >> min(plane, 1) {
			_, _ = e.output.Write(getRow(index)) // Flush returns the error.
		}
	}
	return e.output.Flush()
}

func (rawEncoder) flush() error { return nil }
func (rawEncoder) close()       {}
