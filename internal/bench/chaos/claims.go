package chaos

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/history"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/wait"
)

// This file holds the faults that pause a node at a chosen step of one segment's work.

const (
	maxClaimAttempts = 100
	claimTrack       = "720p"
)

var errNoClaim = errors.New("no probe was observed under a claim of a worker")

// claimProbe requests cold segments until it sees one being encoded, and makes that
// worker the target. readBack waits for the request, then fetches the segment from every gateway.
func (i *injection) claimProbe() (readBack func(), err error) {
	gateways := i.gateways.ListClients()
	for range maxClaimAttempts {
		probe, err := i.prober.findColdSegment(i.ctx, gateways[0], claimTrack)
		if err != nil {
			return nil, err
		}
		var request sync.WaitGroup
		request.Go(func() { i.prober.fetchUntilReceived(i.ctx, gateways[0], probe, history.ClientPausedClaim) })
		if worker := i.findClaimHolder(probe); worker != nil {
			i.targets = []*node{worker}
			return func() {
				request.Wait()
				// This leaves the worker the time to finish its encode and to publish.
				_ = wait.Sleep(i.ctx, 2*i.config.Encoder.FakeCost+2*time.Second)
				for _, gateway := range gateways {
					i.prober.fetchUntilReceived(i.ctx, gateway, probe, history.ClientReadBack)
				}
			}, nil
		}
	}
	return nil, errNoClaim
}

// findClaimHolder returns nil if probe became ready before a claim was seen.
func (i *injection) findClaimHolder(probe history.Segment) *node {
	for wait.Sleep(i.ctx, pollInterval) == nil {
		explanation, err := i.gateways.ListClients()[0].ExplainPosition(i.ctx, probe.Title, 0)
		if err != nil {
			return nil
		}
		for _, explained := range explanation.Segments {
			if explained.Track == probe.Track && explained.State == client.StateReady {
				return nil
			}
			for _, worker := range i.listNodes(launcher.RoleWorker) {
				if explained.Track == probe.Track && len(explained.Claims) > 0 && explained.Claims[0].Worker == worker.Name {
					return worker
				}
			}
		}
	}
	return nil
}

func pauseMidEncode(i *injection) error {
	readBack, err := i.claimProbe()
	if err != nil {
		return err
	}
	defer readBack()
	_ = wait.Sleep(i.ctx, i.config.Encoder.FakeCost/2)
	return pauseNodes(i)
}

// pauseMidPublish holds back a worker's packets to the store until its encode has ended,
// so that it wakes with a publish in flight.
func pauseMidPublish(i *injection) error {
	readBack, err := i.claimProbe()
	if err != nil {
		return err
	}
	defer readBack()
	defer i.dropBothWays(listHosts(i.listNodes(launcher.RoleStore)), 1)()
	_ = wait.Sleep(i.ctx, i.config.Encoder.FakeCost*5/4)
	return pauseNodes(i)
}

// injectAtHook returns a fault whose target is the next node that reaches hook. It calls inject once that node has stopped.
func injectAtHook(hook failpoint.Hook, inject func(*injection) error) faultKind {
	return faultKind{isScripted: true, inject: func(i *injection) error {
		if err := i.armHook(hook); err != nil {
			return err
		}
		stopped, err := i.waitForStoppedNode(hook)
		if err != nil {
			return err
		}
		i.targets, i.start = []*node{stopped}, time.Now()
		return inject(i)
	}}
}

func (i *injection) armHook(hook failpoint.Hook) error {
	return os.WriteFile(filepath.Join(i.config.Directory, string(hook)), nil, 0o600)
}

func (i *injection) waitForStoppedNode(hook failpoint.Hook) (*node, error) {
	for wait.Sleep(i.ctx, pollInterval) == nil {
		if offset := slices.IndexFunc(i.nodes, (*node).isStopped); offset >= 0 {
			return i.nodes[offset], nil
		}
		if time.Since(i.start) > recoveryTimeout {
			return nil, fmt.Errorf("no node reached %s within %s", hook, recoveryTimeout)
		}
	}
	return nil, i.ctx.Err()
}

func (n *node) isStopped() bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.process.Load().Process.Pid))
	return bytes.Contains(status, []byte(") T "))
}
