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

func startExchange(t *testing.T, router parts.Router) (exchange *parts.Exchange, address string, stop func()) {
	peers, server := rpc.Transport{}.NewConnectionPool(), rpc.Transport{}.NewServer()
	t.Cleanup(peers.Close)
	t.Cleanup(server.Stop)
	exchange = parts.NewExchange(peers, router)
	workerpb.RegisterPartServiceServer(server, exchange)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	return exchange, listener.Addr().String(), server.Stop
}

func TestAPrefetchedPartOutlivesItsHolder(t *testing.T) {
	holder, holderAddress, stopHolder := startExchange(t, nil)
	joiner, joinerAddress, _ := startExchange(t, nil)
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

func TestARelayCallsOnlyHealthyWorkers(t *testing.T) {
	holder, holderAddress, _ := startExchange(t, nil)
	holder.AddPart(1, []byte("part"))
	for _, nextHop := range []string{holderAddress, ""} {
		relay, _, _ := startExchange(t, func(string) string { return nextHop })
		response, _ := relay.GetPart(t.Context(), &workerpb.PartRequest{ClaimId: 1, HolderAddress: holderAddress})
		require.Equal(t, nextHop != "", string(response.GetData()) == "part")
	}
}

func TestAJoinBypassesASilentRelay(t *testing.T) {
	holder, holderAddress, _ := startExchange(t, nil)
	holder.AddPart(1, []byte("part"))
	_, relayAddress, _ := startExchange(t, func(string) string {
		<-t.Context().Done()
		return ""
	})
	joiner, _, _ := startExchange(t, func(string) string { return relayAddress })
	collected, err := joiner.CollectParts(t.Context(), []claim.PartLocation{{ID: 1, Address: holderAddress}})
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("part")}, collected)
}
