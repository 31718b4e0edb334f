package store_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/store/transport"
)

func TestStatusNamesACutLinkBetweenStoreNodes(t *testing.T) {
	c := startCluster(t, 3)
	links := c.controlPeerLinks()
	followers := c.listLeaderFirst()[1:]
	links.cutLinks(followers[0], followers[1])
	c.waitForAdvice(fmt.Sprintf("the link from store nodes [%d] to store node %d is down",
		followers[0].config.ID, followers[1].config.ID))
}

func TestOnlyANodeThatNoPeerReachesIsDown(t *testing.T) {
	c := startCluster(t, 3)
	links, nodes := c.controlPeerLinks(), c.listLeaderFirst()
	findDownNodes := func() model.NodeSet { return transport.FindDownNodes(c.client.GetPool().GetMembers()) }
	links.cutLinks(nodes[0], nodes[1])
	c.waitUntil(func() bool {
		leader, _ := c.client.GetPool().FindMember(nodes[0].config.ID)
		return model.NodeSet(leader.GetState().GetReachableNodes()).Len() == 2 && findDownNodes() == 0
	}, "the leader reports the cut, and no node is down")
	stopNodes(nodes[1])
	c.waitUntil(func() bool { return findDownNodes() == model.NewNodeSet(nodes[1].config.ID) }, "the stopped node is down")
}

func TestStatusAdvisesDeclareLostOnlyIfNoPeerReachesTheNode(t *testing.T) {
	c := startCluster(t, 3)
	cutAddress := c.nodes[2].getAddress()
	cutClient, err := storeclient.New(storeclient.Config{
		Addresses: []string{c.nodes[0].getAddress()}, Logger: slog.New(slog.DiscardHandler),
		Transport: rpc.Transport{DialContext: func(ctx context.Context, address string) (net.Conn, error) {
			if address == cutAddress {
				return nil, errors.New("the link is cut")
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}},
	})
	require.NoError(t, err)
	defer cutClient.Close()
	waitForAdvice := func(expected string) (advice string) {
		c.waitUntil(func() bool {
			status, _ := cutClient.GetStatus(c.ctx)
			advice = fmt.Sprint(status.Advice)
			return strings.Contains(advice, expected)
		}, "the advice "+expected)
		return advice
	}
	require.NotContains(t, waitForAdvice("store node 3 is unreachable from this process"), "declare-lost 3")
	stopNodes(c.nodes[2])
	waitForAdvice("declare-lost 3")
}

func TestStoreIsNotWritableWhileMostDisksFail(t *testing.T) {
	c := startClusterWithoutScrubs(t)
	for _, n := range c.nodes[1:] {
		require.NoError(t, os.Remove(filepath.Join(n.config.DataDirectory, store.ShardDirectoryName)))
	}
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	go func() {
		for ctx.Err() == nil {
			_, _, _ = c.client.Publish(ctx, newKey("a", 0), newRandomBytes(200_000), false)
		}
	}()
	var status storeclient.Status
	c.waitUntil(func() bool {
		status = c.getStatus()
		return !status.IsWritable && strings.Contains(status.WaitingFor, "the failing disks of store nodes [2 3]")
	}, "the store waits for the disks")
	require.NotContains(t, fmt.Sprint(status.Advice), "or stop the node")
	cancel()
	for _, n := range c.nodes[1:] {
		require.NoError(t, os.Mkdir(filepath.Join(n.config.DataDirectory, store.ShardDirectoryName), 0o700))
	}
	c.waitHealthy()
}
