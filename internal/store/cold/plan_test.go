package cold

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

func TestPlanCoversTheExcessWithTheLongestUnwatchedTitles(t *testing.T) {
	const segmentBytes = 1 << 20
	opened, err := index.Open(index.Config{Config: database.Config{FS: vfs.NewMem(), Directory: "/index", Logger: slog.Default()}})
	require.NoError(t, err)
	defer opened.Close()
	commands := []index.Command{index.AddMember{Process: index.Process{Node: 1, Nonce: 1}}}
	titleIDs := map[segment.TitleVersion]string{}
	for hour, id := range []string{"pinned", "old", "recent", "watched"} {
		title := segment.NewTitleRef(id, "revision", "profile", 0)
		upload := model.Upload{ID: 1, DataShardCount: 1, Receipts: []model.Receipt{{Holder: model.Holder{Node: 1}, WriteIndex: 1}}}
		commands = append(commands, index.Commit{Key: title.Key(segment.Track720p, 0), Size: segmentBytes, Upload: upload},
			index.TouchTitle{Title: title.TitleVersion, TitleID: id, WatchedAt: time.Unix(3600*int64(1+hour), 0)})
		titleIDs[title.TitleVersion] = id
	}
	_, _, err = opened.Apply([]index.LogEntry{{Index: 1, Term: 1, Commands: commands}})
	require.NoError(t, err)

	expectedOrder := []string{"old", "recent", "watched", "pinned"}
	for count := 1; count <= len(expectedOrder); count++ {
		candidates, _, err := newMover(&Tier{index: opened}).planMoves(
			&storepb.RetentionPolicy{PinnedIds: []string{"pinned"}}, shortage{node: 1, excessBytes: int64(count) * segmentBytes})
		require.NoError(t, err)
		var plannedIDs []string
		for _, planned := range candidates {
			plannedIDs = append(plannedIDs, titleIDs[planned.TitleVersion])
		}
		require.Equal(t, expectedOrder[:count], plannedIDs)
	}
}
