package mpeg

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
)

// buildTransportStream returns packets of one PID that each have a PCR and start a PES packet. Their payloads are random.
func buildTransportStream(random *rand.Rand, pid byte, packetSize, packetCount int, pcr []byte) (stream []byte) {
	for index := range packetCount {
		packet := slices.Concat([]byte{transportSyncByte, unitStartFlag, pid, adaptationFlag | payloadFlag, 7, 0x10}, pcr,
			buildPackets(0xE0, int64(index), int64(index+1))[:packetPrefixBytes+3+timestampBytes])
		for len(packet) < packetSize {
			packet = append(packet, byte(2+random.IntN(254)))
		}
		stream = append(stream, packet...)
	}
	return stream
}

// Bytes in a PCR, or in the payload of the previous packet, can form a transport header that also leads to the PES header.
func TestSelectStreamsIgnoresBytesThatResembleATransportHeader(t *testing.T) {
	const pid, packetCount = 0x20, 400
	for _, packetSize := range packetSizes {
		for _, pcr := range [][]byte{{0, 0, 0x47, 0xE4, 0x7E, 0}, {0, 0, 0x11, 0xE4, 0x7E, 0}} {
			t.Run(fmt.Sprintf("%d/%x", packetSize, pcr), func(t *testing.T) {
				random := rand.New(rand.NewPCG(1, 2))
				stream := buildTransportStream(random, pid, packetSize, packetCount, pcr)
				for start := packetSize; start < len(stream); start += 7 * packetSize {
					distance := 5 + random.IntN(100)
					copy(stream[start-distance:], []byte{transportSyncByte, unitStartFlag, pid + 1, 0x30, byte(distance + 7)})
				}
				source := io.NewSectionReader(bytes.NewReader(stream), 0, int64(len(stream)))
				for _, readBytes := range []int{len(stream), 32768, 11} {
					var selected bytes.Buffer
					view := SelectStreams(source, []int64{pid})
					if _, err := io.CopyBuffer(struct{ io.Writer }{&selected}, view, make([]byte, readBytes)); err != nil {
						t.Fatal(err)
					}
					if !bytes.Equal(selected.Bytes(), stream) {
						t.Errorf("reads of %d bytes erased a PES header of the selected PID", readBytes)
					}
				}
			})
		}
	}
}
