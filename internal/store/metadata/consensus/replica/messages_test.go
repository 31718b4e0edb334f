package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/store/metadata/consensus/raftlog"
	"github.com/dimora/playhead/internal/store/metadata/consensus/storage"
	"github.com/dimora/playhead/internal/store/model"
)

type messageCounter struct {
	Environment
	messageCount int
}

func (c *messageCounter) Send(string, *consensuspb.Message) { c.messageCount++ }

func TestPollOfADuplicateGetsARefusal(t *testing.T) {
	counter := &messageCounter{}
	state := &model.State{Members: []model.Member{{ID: 2, Address: "old:1"}}}
	r := &Replica{Config: Config{ID: 1, Environment: counter, Storage: &storage.Storage{Log: &raftlog.Log{}}}, state: state}
	r.peers[2].recordedAddress = "old:1"
	poll := &consensuspb.Message_Poll{Poll: &consensuspb.Poll{}}
	require.False(t, r.acceptMessage(&consensuspb.Message{From: 2, To: 1, Address: "new:1", Body: poll}))
	require.Equal(t, 1, counter.messageCount)
}
