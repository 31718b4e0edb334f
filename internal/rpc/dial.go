package rpc

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/wait"
)

const (
	// maxLookupWait is the age of an unfinished lookup from which dials use the result of the previous one.
	maxLookupWait = 50 * time.Millisecond
	// dialInterval separates the dials of a host's addresses, so that the resolver's first one wins if it is prompt.
	dialInterval = 20 * time.Millisecond
)

var processDialer = newHostDialer(net.LookupHost)

// hostDialer keeps a slow or failed DNS server out of the timeouts of its callers, which are shorter than those of
// the resolver. Each dial starts or joins a lookup, and that lookup outlasts the dial.
type hostDialer struct {
	lookupHost func(host string) ([]string, error)
	// tcpDialer keeps the keepalive parameters of the operating system, as the default dialer of gRPC does.
	tcpDialer net.Dialer

	mutex sync.Mutex
	// lookups holds the latest lookup of each host name.
	lookups map[string]*hostLookup
}

type hostLookup struct {
	startTime   time.Time
	previousIPs []string
	// finished ends once ips and err are set. ips is previousIPs if no DNS server answered.
	finished context.Context
	ips      []string
	err      error
}

func newHostDialer(lookupHost func(host string) ([]string, error)) *hostDialer {
	return &hostDialer{
		lookupHost: lookupHost, lookups: map[string]*hostLookup{},
		tcpDialer: net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: -1, Interval: -1, Count: -1}},
	}
}

// startLookup returns the unfinished lookup of host, or else a new one.
func (d *hostDialer) startLookup(host string) *hostLookup {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous := d.lookups[host]
	if previous != nil && previous.finished.Err() == nil {
		return previous
	}
	finished, markFinished := context.WithCancel(context.Background())
	lookup := &hostLookup{startTime: time.Now(), finished: finished}
	if d.lookups[host] = lookup; previous != nil {
		lookup.previousIPs = previous.ips
	}
	go func() {
		defer markFinished()
		lookup.ips, lookup.err = d.lookupHost(host)
		if dnsError, ok := errors.AsType[*net.DNSError](lookup.err); ok && !dnsError.IsNotFound {
			lookup.ips = lookup.previousIPs
		}
	}()
	return lookup
}

func (d *hostDialer) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address) // tcpDialer reports a malformed address.
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return d.tcpDialer.DialContext(ctx, "tcp", address)
	}
	lookup := d.startLookup(host)
	ips, err := lookup.waitForIPs(ctx)
	if len(ips) == 0 {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	return d.dialConcurrently(ctx, lookup, ips, port)
}

// dialConcurrently returns the first connection to any of ips, or the first error once all dials have failed.
func (d *hostDialer) dialConcurrently(ctx context.Context, lookup *hostLookup, ips []string, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections, failures := make(chan net.Conn), make(chan error, len(ips))
	for index, ip := range ips {
		go func() {
			_ = wait.Sleep(ctx, time.Duration(index)*dialInterval) // dialIP reports the end of ctx.
			connection, err := d.dialIP(ctx, lookup, ip, port)
			if err != nil {
				failures <- err
				return
			}
			select {
			case connections <- connection:
			case <-ctx.Done():
				failures <- errors.Join(ctx.Err(), connection.Close())
			}
		}()
	}
	var firstError error
	for range ips {
		select {
		case connection := <-connections:
			return connection, nil
		case err := <-failures:
			firstError = cmp.Or(firstError, err)
		}
	}
	return nil, firstError
}

// waitForIPs returns the addresses to dial. The error applies only if there are none.
func (l *hostLookup) waitForIPs(ctx context.Context) ([]string, error) {
	var timeout <-chan time.Time
	if len(l.previousIPs) > 0 {
		timeout = time.After(maxLookupWait - time.Since(l.startTime))
	}
	select {
	case <-l.finished.Done():
		return l.ips, l.err
	case <-timeout:
		return l.previousIPs, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// dialIP ends the dial or closes its connection if the lookup finishes without ip, which may now be another node's.
func (d *hostDialer) dialIP(ctx context.Context, l *hostLookup, ip, port string) (net.Conn, error) {
	callIfOutdated := func(abort func()) {
		context.AfterFunc(l.finished, func() {
			if !slices.Contains(l.ips, ip) {
				abort()
			}
		})
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	callIfOutdated(cancel)
	connection, err := d.tcpDialer.DialContext(ctx, "tcp", net.JoinHostPort(ip, port))
	if err == nil {
		callIfOutdated(func() { _ = connection.Close() })
	}
	return connection, err
}
