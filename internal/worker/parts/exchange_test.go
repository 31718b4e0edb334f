package parts_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/worker/parts"
)

func startExchange(t *testing.T) (exchange *parts.Exchange, address string, stop func()) {
	peers, server := rpc.Transport{}.NewConnectionPool(), rpc.Transport{}.NewServer()
	t.Cleanup(peers.Close)
	t.Cleanup(server.Stop)
	exchange = parts.NewExchange(peers)
	workerpb.RegisterPartServiceServer(server, exchange)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	return exchange, listener.Addr().String(), server.Stop
}

func TestAPrefetchedPartOutlivesItsHolder(t *testing.T) {
	holder, holderAddress, stopHolder := startExchange(t)
	joiner, joinerAddress, _ := startExchange(t)
	locations := []claim.PartLocation{
		{ID: 1, Address: holderAddress}, {ID: 2, Address: joinerAddress}, {ID: 3, Address: holderAddress},
	}
	joiner.PrefetchParts(locations[:1])
	holder.AddPart(1, []byte("first"))
	joiner.AddPart(2, []byte("second"))
	holder.AddPart(3, []byte("third"))
	_, err := joiner.GetPart(t.Context(), &workerpb.PartRequest{ClaimId: 1})
	require.NoError(t, err)
	stopHolder()

	collected, err := joiner.CollectParts(t.Context(), locations[:2])
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("first"), []byte("second")}, collected)
	_, err = joiner.CollectParts(t.Context(), locations)
	var missing *claim.MissingPartError
	require.ErrorAs(t, err, &missing)
	require.EqualValues(t, 3, missing.ID)
}
