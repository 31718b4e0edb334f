package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/checker"
	"github.com/dimora/playhead/internal/bench/history"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/wait"
)

// This file holds the operator, who knows which machines and disks are gone, and otherwise only what status reports.

const (
	adviceInterval = 500 * time.Millisecond
	// settleTime is the time for the gateways to learn of a purge or a restore once they reach the store.
	settleTime = time.Second
)

var (
	advisedCommandPattern = regexp.MustCompile("`playhead ([^`]+)`")
	advisedStartPattern   = regexp.MustCompile(`store nodes \[([\d ]+)\]; start them, with an empty`)
	purgedVersionPattern  = regexp.MustCompile(`(?m)^(.+?) +([0-9a-f]{16}) +\d+ `)
)

// operation is the state of one action of the operator.
type operation struct {
	// acceptsLoss is set if most disks are destroyed.
	acceptsLoss bool
	// acceptanceEnd is the history time at which the command that accepts the loss returned, or 0.
	acceptanceEnd float64
	// isOutage is set if the action has stopped more store nodes than P4 tolerates.
	isOutage bool
	purge    history.Purge
	// affectedSegments must play once the action is complete.
	affectedSegments []history.Segment
	// restore gets its end when the action completes.
	restore *history.Event
}

// runCommand runs playhead against the store, and appends its output to operator.log.
func (r *run) runCommand(ctx context.Context, arguments ...string) (string, error) {
	start, addresses := time.Now(), r.describeConfiguredNodes().ListAddresses(launcher.RoleStore)
	location := []string{"--insecure", "--stores", strings.Join(addresses, ",")}
	output, err := r.config.runProgram(ctx, slices.Concat(arguments, location)...)
	r.logOperator(start, "$ playhead %s\n%s", strings.Join(arguments, " "), output)
	return output, err
}

func (r *run) logOperator(at time.Time, format string, arguments ...any) {
	log, err := os.OpenFile(filepath.Join(r.config.Directory, "operator.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err == nil {
		defer log.Close()
		fmt.Fprintln(log, at.Format("15:04:05.000"), strings.TrimSpace(fmt.Sprintf(format, arguments...)))
	}
}

// runOperatorCommand also collects the title versions that the operator has purged on purpose.
func (i *injection) runOperatorCommand(ctx context.Context, arguments ...string) error {
	isAcceptance := i.acceptsLoss && slices.Contains(arguments, "--unreadable") && i.restore.Restore.AcceptanceTime == 0
	if isAcceptance {
		i.restore.Restore.AcceptanceTime = history.NewIntervalSince(time.Now()).Start
	}
	output, err := i.runCommand(ctx, arguments...)
	if isAcceptance {
		i.acceptanceEnd = history.NewIntervalSince(time.Now()).Start
	}
	if arguments[0] == "purge" && (i.acceptsLoss || arguments[1] != "--unreadable") {
		for _, match := range purgedVersionPattern.FindAllStringSubmatch(output, -1) {
			i.purge.Titles, i.purge.Versions = append(i.purge.Titles, match[1]), append(i.purge.Versions, match[2])
		}
	}
	return err
}

// withOperator returns a fault that performs action, and then follows status until titles
// play again. It records a dead end if a command fails, or if that takes over recoveryTimeout.
func withOperator(action func(*injection) error) faultKind {
	return faultKind{isScripted: true, needsOperator: true, inject: func(i *injection) error {
		runCtx := i.ctx
		ctx, cancel := context.WithTimeout(runCtx, recoveryTimeout)
		defer cancel()
		i.ctx = ctx
		err := action(i)
		for _, step := range []func() error{i.waitUntilHealthy, i.recordIssueTimes, i.verifyDurability, i.playColdSegments} {
			if err == nil {
				err = step()
			}
		}
		i.recordWithdrawals()
		if err == nil {
			err = i.replaySegments()
		}
		if err == nil || runCtx.Err() != nil {
			return runCtx.Err()
		}
		return i.abortRun(runCtx, checker.DeadEnd, err)
	}}
}

// resumeAfterFaults follows status after faults that may have made the store wait for a lost node.
func (r *run) resumeAfterFaults(ctx context.Context) error {
	timeoutCtx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := (&injection{run: r, ctx: timeoutCtx}).waitUntilWritable(); err != nil && ctx.Err() == nil {
		return r.abortRun(ctx, checker.DeadEnd, err)
	}
	return ctx.Err()
}

func (i *injection) waitUntilWritable() error {
	return i.followAdvice(func(store client.StoreStatus) bool {
		// A leader that has just lost its quorum still reports that it can commit.
		return !slices.ContainsFunc(store.Members, func(member client.StoreMember) bool {
			return member.State == storeclient.StateRecovering
		})
	})
}

func (i *injection) waitUntilHealthy() error {
	return i.followAdvice(func(store client.StoreStatus) bool {
		i.spareTolerance = (len(store.Members)-1)/2 - (len(store.Members) - len(i.listNodes(launcher.RoleStore)))
		return !slices.ContainsFunc(store.Members, i.isPending)
	})
}

// followAdvice runs the commands that status names until the store is writable, needs no operator, and satisfies isDone.
func (i *injection) followAdvice(isDone func(client.StoreStatus) bool) error {
	var description string
	var commandErr error
	for wait.Sleep(i.ctx, adviceInterval) == nil {
		status, err := i.gateways.GetStatus(i.ctx)
		if err != nil {
			continue
		}
		store, previous := status.Store, description
		if description = describeStore(store); description != previous {
			i.logOperator(time.Now(), "status: %s", description)
		}
		if store.IsWritable && len(store.Advice) == 0 && isDone(store) {
			return nil
		}
		if named := i.listNodesToStart(description); len(named) > 0 {
			commandErr = i.startLostNodes(named, named)
		}
		for _, match := range advisedCommandPattern.FindAllStringSubmatch(description, -1) {
			if i.agreesWith(match[1], store) {
				commandErr = i.runOperatorCommand(i.ctx, strings.Fields(match[1])...)
			}
		}
	}
	return errors.Join(fmt.Errorf("after %s, status reports: %s", recoveryTimeout, description), commandErr)
}

// listNodesToStart returns the lost nodes that description advises to start. It returns none if the advice also names
// a running node: that advice is transient, and following it would skip the test of "store declare-lost".
func (c *cluster) listNodesToStart(description string) []*node {
	match := advisedStartPattern.FindStringSubmatch(description)
	isNamed := func(n *node) bool { return match != nil && slices.Contains(strings.Fields(match[1]), fmt.Sprint(n.id)) }
	if slices.ContainsFunc(c.listNodes(launcher.RoleStore), isNamed) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.lostNodes), func(lost *node) bool { return !isNamed(lost) })
}

func describeStore(store client.StoreStatus) string {
	parts := append([]string{cmp.Or(store.WaitingFor, "writable")}, store.Advice...)
	for _, member := range store.Members {
		parts = append(parts, fmt.Sprint(member.ID, " ", member.State))
	}
	return strings.Join(parts, "; ")
}

// isPending reports whether the state of member differs from the one that the operator is waiting for.
func (i *injection) isPending(member client.StoreMember) bool {
	if slices.ContainsFunc(i.lostNodes, func(lost *node) bool { return lost.id == int(member.ID) }) {
		return member.State != storeclient.StateLost
	}
	return member.State != storeclient.StateHealthy
}

// agreesWith reports whether the condition under which status advises command is true.
func (i *injection) agreesWith(command string, store client.StoreStatus) bool {
	if command == "purge --unreadable" {
		return i.acceptsLoss || store.IsWritable
	}
	return slices.ContainsFunc(i.nodes, func(running *node) bool { return command == "store add "+running.formatPeer() }) ||
		slices.ContainsFunc(i.lostNodes, func(lost *node) bool { return command == fmt.Sprint("store declare-lost ", lost.id) })
}

// verifyDurability checks that no segment is at risk as soon as "store wait" has returned.
func (i *injection) verifyDurability() error {
	if err := i.runOperatorCommand(i.ctx, "store", "wait"); err != nil {
		return err
	}
	if err := i.runOperatorCommand(i.ctx, "verify"); err != nil && i.ctx.Err() == nil {
		i.history.WriteFailure(checker.Durability, fmt.Errorf("after store wait: %w", err))
	}
	return i.ctx.Err()
}

func (i *injection) recordWithdrawals() {
	if i.restore != nil {
		_ = wait.Sleep(i.ctx, settleTime)
		i.restore.End = history.NewIntervalSince(i.start).End
		i.history.WriteEvent(*i.restore)
	}
	if len(i.purge.Versions) > 0 {
		_ = wait.Sleep(i.ctx, settleTime)
		i.history.WriteEvent(history.Event{Interval: history.NewIntervalSince(i.start), Purge: &i.purge})
	}
}

func (i *injection) forEachGateway(action func(*client.Client) error) error {
	var group errgroup.Group
	for _, gateway := range i.gateways.ListClients() {
		group.Go(func() error { return action(gateway) })
	}
	return group.Wait()
}

func (i *injection) playColdSegments() error {
	return i.forEachGateway(func(gateway *client.Client) error {
		titleID, err := i.prober.addTitle(i.ctx)
		if err != nil {
			return err
		}
		return i.prober.playSegment(i.ctx, gateway, history.Segment{Stream: history.Stream{Title: titleID, Track: probeTrack}})
	})
}

// replaySegments fetches some segments that were ready, first by their old URLs and then in their title's current version.
func (i *injection) replaySegments() error {
	segments := slices.Concat(i.affectedSegments, i.prober.drawReadySegments(i.random))
	return i.forEachGateway(func(gateway *client.Client) error {
		for _, id := range segments {
			i.prober.readBack(i.ctx, gateway, id)
			if err := i.prober.playSegment(i.ctx, gateway, id); err != nil {
				return err
			}
		}
		return nil
	})
}
