package admin

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
)

// busyNode is a reachable node that answers no request before idleTime, and then each with response.
type busyNode struct {
	idleTime time.Time
	response *storepb.Response
}

func (*busyNode) GetState() *storepb.NodeState {
	return &storepb.NodeState{Id: 1, Members: []*storepb.Member{{Id: 1}}}
}

func (n *busyNode) HandleRequest(_ *storepb.Request, respond func(*storepb.Response)) {
	if time.Now().After(n.idleTime) {
		respond(n.response)
	}
}

func TestBusyHoldersLeaveAnObjectUnchecked(t *testing.T) {
	data := []byte("segment")
	entry := model.Entry{
		Digest: segment.ComputeDigest(data), Size: len(data),
		Placement: model.Placement{DataShardCount: 1, Holders: []model.Holder{{Node: 1}}},
	}
	for name, test := range map[string]struct {
		busyDuration            time.Duration
		response                *storepb.Response
		isReadable, isUnchecked bool
	}{
		"busy for two attempts": {busyDuration: 10 * time.Second, response: &storepb.Response{Data: data}, isReadable: true},
		"always busy":           {busyDuration: time.Hour, isUnchecked: true},
		"unavailable":           {response: &storepb.Response{Code: storepb.Code_UNAVAILABLE}, isUnchecked: true},
		"missing":               {response: &storepb.Response{Code: storepb.Code_NOT_FOUND}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pool := transport.NewPool(transport.Config{Local: &busyNode{time.Now().Add(test.busyDuration - 1), test.response}})
				defer pool.Close()
				pool.UpdateMembers()
				finding := (&verifier{client: &Client{pool: pool}}).inspectObject(t.Context(), entry)
				require.Equal(t, test.isReadable, finding.isDurable())
				require.Equal(t, test.isUnchecked, finding.IsUnchecked)
			})
		})
	}
}
