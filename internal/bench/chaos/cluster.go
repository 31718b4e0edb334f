package chaos

import (
	"context"
	"slices"
	"strings"
	"syscall"

	"github.com/dimora/playhead/internal/bench/chaos/virtualnet"
	"github.com/dimora/playhead/internal/bench/history"
	"github.com/dimora/playhead/internal/launcher"
)

// cluster holds the nodes of a run.
type cluster struct {
	network  *virtualnet.Network
	coldTier *coldTier
	// nodes run unless a fault is in force. No slice of nodes is changed in place.
	nodes []*node
	// spareNodes are store nodes that are not started with the others.
	spareNodes []*node
	// lostNodes are store nodes that stay down until the operator brings them back.
	lostNodes []*node
	// spareTolerance is f less the number of lost members.
	spareTolerance int
}

func startCluster(ctx context.Context, config Config, recorded *history.Writer) (*cluster, error) {
	network, err := virtualnet.New()
	if err != nil {
		return nil, err
	}
	c := &cluster{network: network}
	if c.coldTier, err = startColdTier(ctx, config, network.Local); err != nil {
		return nil, err
	}
	for _, role := range launcher.Roles {
		for ordinal := range config.countNodes(role) {
			added := &node{history: recorded}
			if added.host, err = network.AddHost(); err != nil {
				return nil, err
			}
			if err := added.configure(config, role, ordinal); err != nil {
				return nil, err
			}
			if role == launcher.RoleStore && c.coldTier.location != "" {
				added.Argv = append(added.Argv, c.coldTier.listStoreArguments(config)...)
			}
			if role == launcher.RoleStore && ordinal >= minStoreCount && config.getScenario().hasSpareStores {
				c.spareNodes = append(c.spareNodes, added)
			} else {
				c.nodes = append(c.nodes, added)
			}
		}
	}
	c.spareTolerance = (len(c.listNodes(launcher.RoleStore)) - 1) / 2
	c.updatePeers(c.nodes)
	return c, forEachNode(c.nodes, (*node).start)
}

// updatePeers makes nodes list all running and lost nodes from their next start on.
func (c *cluster) updatePeers(nodes []*node) {
	var peers []string
	for _, store := range slices.Concat(c.listNodes(launcher.RoleStore), c.lostNodes) {
		peers = append(peers, store.formatPeer())
	}
	peerArguments := launcher.BuildPeerArguments(c.describeConfiguredNodes())
	peerArguments[launcher.RoleStore] = []string{"--peers", strings.Join(peers, ",")}
	for _, n := range nodes {
		n.peerArguments = peerArguments[n.Role]
	}
}

func (c *cluster) describeConfiguredNodes() *launcher.ClusterFile {
	file := &launcher.ClusterFile{}
	for _, n := range slices.Concat(c.nodes, c.lostNodes) {
		file.Nodes = append(file.Nodes, n.Node)
	}
	return file
}

func excludeNodes(nodes, excluded []*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(excluded, n) })
}

func signalNodes(nodes []*node, signal syscall.Signal) {
	for _, n := range nodes {
		n.sendSignal(signal)
	}
}

func (c *cluster) listNodes(role string) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.Role != role })
}

// waitForRecovery waits until every node is ready and, if needsRepair, until every store node
// has checked and repaired its shards.
func (c *cluster) waitForRecovery(ctx context.Context, needsRepair bool) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for _, n := range c.nodes {
		go func(exited <-chan struct{}) {
			select {
			case <-exited:
				cancel()
			case <-ctx.Done():
			}
		}(n.process.Load().exited)
	}
	return forEachNode(c.nodes, func(n *node) error {
		if err := n.WaitUntilReady(ctx); err != nil || !needsRepair || n.disk == nil {
			return err
		}
		return n.waitForRepair(ctx)
	})
}

// findLeaderOrdinal returns 0 if no leader is known.
func (c *cluster) findLeaderOrdinal(ctx context.Context) int {
	return max(int(c.nodes[0].scrapeMetrics(ctx)["playhead_consensus_leader_id"])-1, 0)
}

func (c *cluster) listGatewayURLs() (urls []string) {
	for _, gateway := range c.listNodes(launcher.RoleGateway) {
		urls = append(urls, "http://"+gateway.Address)
	}
	return urls
}

func listNames(nodes []*node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}
