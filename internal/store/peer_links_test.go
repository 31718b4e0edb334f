package store_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/store/model"
)

// peerLinks controls the connections that the nodes open to each other. Those of clients are unaffected.
type peerLinks struct {
	// secondsPerByte, a float64, slows what a node receives on its own connections.
	secondsPerByte atomic.Value

	mutex       sync.Mutex
	isCut       map[peerLink]bool
	connections map[peerLink][]net.Conn
}

type peerLink struct {
	dialer  model.NodeID
	address string
}

// controlPeerLinks restarts all nodes.
func (c *testCluster) controlPeerLinks() *peerLinks {
	links := &peerLinks{isCut: map[peerLink]bool{}, connections: map[peerLink][]net.Conn{}}
	links.secondsPerByte.Store(0.0)
	stopNodes(c.nodes...)
	for _, n := range c.nodes {
		n.dialContext = func(ctx context.Context, address string) (net.Conn, error) {
			return links.dialPeer(ctx, peerLink{n.config.ID, address})
		}
	}
	startNodes(c.nodes...)
	c.waitHealthy()
	return links
}

func (l *peerLinks) dialPeer(ctx context.Context, link peerLink) (net.Conn, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isCut[link] {
		return nil, errors.New("the link is cut")
	}
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", link.address)
	if err != nil {
		return nil, err
	}
	l.connections[link] = append(l.connections[link], connection)
	return slowConnection{connection, l}, nil
}

// cutLinks closes and refuses the connections from dialer to each of targets.
func (l *peerLinks) cutLinks(dialer *testNode, targets ...*testNode) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, target := range targets {
		link := peerLink{dialer.config.ID, target.getAddress()}
		l.isCut[link] = true
		for _, connection := range l.connections[link] {
			_ = connection.Close()
		}
	}
}

func (l *peerLinks) isolateNode(isolated *testNode) {
	l.cutLinks(isolated, isolated.cluster.nodes...)
	for _, n := range isolated.cluster.nodes {
		l.cutLinks(n, isolated)
	}
}

func (l *peerLinks) reconnectNodes() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	clear(l.isCut)
}

type slowConnection struct {
	net.Conn
	links *peerLinks
}

func (c slowConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	time.Sleep(time.Duration(c.links.secondsPerByte.Load().(float64) * float64(byteCount) * float64(time.Second)))
	return byteCount, err
}
