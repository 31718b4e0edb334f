package inheritance

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dimora/playhead/internal/media/h264"
)

// The Exp-Golomb codes in these units select the PPS IDs 0 and 1.
var (
	ppsHeaders = [2]string{"\x68\xc1", "\x68\x51"}
	sliceUnits = [2]string{"\x65\xe1", "\x65\xd1"}
)

// testPacket has a PPS with setID unless its value is 0, and then a slice that uses sliceID.
type testPacket struct {
	isKeyframe     bool
	setID, sliceID int
	value          byte
}

func buildPPS(id int, value byte) []byte { return append([]byte(ppsHeaders[id]), value) }

// listUsedSets is the reference decoder.
func listUsedSets(initialSets [][]byte, packets []testPacket) (used []byte) {
	values := map[string]byte{}
	for _, set := range initialSets {
		values[string(set[:2])] = set[2]
	}
	for _, packet := range packets {
		if packet.value != 0 {
			values[ppsHeaders[packet.setID]] = packet.value
		}
		used = append(used, values[ppsHeaders[packet.sliceID]])
	}
	return used
}

func TestChangesAreSufficientAndNecessary(t *testing.T) {
	stream := &Stream{ConfiguredSets: [][]byte{buildPPS(0, 1), buildPPS(1, 1)}, parseKeys: parseH264Keys}
	rapid.Check(t, func(t *rapid.T) {
		packets, summaries := make([]testPacket, rapid.IntRange(1, 12).Draw(t, "count")), []Packet{}
		for index := range packets {
			packet := testPacket{
				isKeyframe: index == 0 || rapid.Bool().Draw(t, "isKeyframe"), value: rapid.ByteMax(2).Draw(t, "value"),
				setID: rapid.IntRange(0, 1).Draw(t, "setID"), sliceID: rapid.IntRange(0, 1).Draw(t, "sliceID"),
			}
			units := [][]byte{buildPPS(packet.setID, packet.value), []byte(sliceUnits[packet.sliceID])}[1-min(packet.value, 1):]
			packets[index] = packet
			summaries = append(summaries, stream.SummarizePacket(h264.JoinUnits(units), time.Duration(index), packet.isKeyframe))
		}
		isEverySeekRight := func(table Table) bool {
			for index, packet := range packets {
				used := listUsedSets(slices.Concat(stream.ConfiguredSets, table.FindChange(time.Duration(index)).Sets), packets[index:])
				if packet.isKeyframe && !bytes.HasSuffix(listUsedSets(stream.ConfiguredSets, packets), used) {
					return false
				}
			}
			return true
		}
		table := stream.FindChanges(nil, summaries)
		require.True(t, isEverySeekRight(table))
		merged, shortened := Log{}, Log{OmitsRepetitions: true}
		for _, summary := range summaries {
			merged.AddPacket(summary)
			shortened.AddPacket(summary)
		}
		require.Equal(t, table, stream.FindChanges(nil, merged.GOPs))
		require.True(t, isEverySeekRight(stream.FindChanges(nil, shortened.GOPs)))
		require.Equal(t, table == nil, stream.FindChanges(nil, shortened.GOPs) == nil)
		require.Empty(t, stream.FindChanges(table, summaries))
		require.True(t, len(table) == 0 || !isEverySeekRight(table[:len(table)-1]))
	})
}

func FuzzFindChanges(f *testing.F) {
	f.Add([]byte("\x01\x64\x00\x0a\xff\xe1\x00\x05\x67\x64\x00\x0a\xac\x01\x00\x02\x68\xeb"), []byte("\x00\x00\x00\x03\x42\x01\x0f"))
	f.Fuzz(func(t *testing.T, configuration, payload []byte) {
		for _, stream := range []*Stream{
			ParseStream("h264", configuration), ParseStream("hevc", configuration), {parseKeys: parseHEVCKeys},
		} {
			if stream != nil {
				packets := []Packet{stream.SummarizePacket(payload, 0, true), stream.SummarizePacket(configuration, 1, true)}
				require.Empty(t, stream.FindChanges(stream.FindChanges(nil, packets), packets))
			}
		}
	})
}
