package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/data/erasure"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

// nodeStream is the call of RestoreNode on one node.
type nodeStream struct {
	id        model.NodeID
	processID uint64
	stream    storepb.AdminService_RestoreNodeClient
	// purgedTitles holds the title versions of the backup that the node has purged since.
	purgedTitles []*storepb.TitleUsage
}

// sendRequest returns once the node has completed request, unless that is a WRITE.
func (n *nodeStream) sendRequest(request *storepb.RestoreRequest) error {
	err := n.stream.Send(request)
	if errors.Is(err, io.EOF) || (err == nil && request.Step != storepb.RestoreRequest_WRITE) {
		var response *storepb.RestoreResponse
		for response, err = n.stream.Recv(); response.GetPurgedTitle() != nil; response, err = n.stream.Recv() {
			n.purgedTitles = append(n.purgedTitles, response.PurgedTitle)
		}
	}
	if err != nil {
		return fmt.Errorf("store node %d: %s", n.id, status.Convert(err).Message())
	}
	return nil
}

func (n *nodeStream) sendRecord(record *storepb.BackupRecord) error {
	return n.sendRequest(&storepb.RestoreRequest{
		Step: storepb.RestoreRequest_WRITE, Record: record, Checksum: storepb.ComputeChecksum(record.Data),
	})
}

func runStep(nodes []*nodeStream, step storepb.RestoreRequest_Step) error {
	var calls errgroup.Group
	for _, node := range nodes {
		calls.Go(func() error { return node.sendRequest(&storepb.RestoreRequest{Step: step}) })
	}
	return calls.Wait()
}

// Restore replaces the data of all nodes of store, and returns once they have restarted. They must be empty unless
// replacesStore is set. They keep serving their old data until each has the whole backup on its disk.
// undonePurges names the titles of the backup that any node has purged since. It is also set after a partial restore.
func (b *Backup) Restore(
	ctx context.Context, store *admin.Client, replacesStore bool, onProgress func(string),
) (undonePurges []string, _ error) {
	callContext, endCalls := context.WithCancel(ctx)
	defer endCalls()
	nodes, err := b.stageNodes(callContext, store.GetPool(), replacesStore, onProgress)
	if err == nil {
		err = runStep(nodes, storepb.RestoreRequest_STOP)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; the store is unchanged", cmp.Or(ctx.Err(), err))
	}
	var purgedTitles []*storepb.TitleUsage
	for _, node := range nodes {
		purgedTitles = append(purgedTitles, node.purgedTitles...)
	}
	if err := runStep(nodes, storepb.RestoreRequest_INSTALL); err != nil {
		return formatTitleNames(purgedTitles), fmt.Errorf(
			"%w; some nodes may be restored: empty the data directory of each that exits, and repeat with --replace", err)
	}
	endCalls()
	return formatTitleNames(purgedTitles), wait.NewBackoff(pollInterval, pollInterval).Retry(ctx, func() bool {
		return !slices.ContainsFunc(nodes, func(node *nodeStream) bool {
			member, isMember := store.GetPool().FindMember(node.id)
			isPending := isMember && cmp.Or(member.GetReachableState().GetProcessId(), node.processID) == node.processID
			if isPending {
				onProgress(fmt.Sprintf("waiting for the restart of store node %d", node.id))
			}
			return isPending
		})
	})
}

// waitForNodes returns the running nodes, once those include all that the restored store would wait for.
// A node that is no member has a copy of the index too, or was a member at the time of the backup.
func (b *Backup) waitForNodes(
	ctx context.Context, pool *transport.Pool, onProgress func(string),
) (running []transport.Member, _ error) {
	for {
		members, err := pool.WaitForMembers(ctx)
		nonMembers, nonMemberError := pool.WaitForNonMembers(ctx)
		if err := cmp.Or(err, nonMemberError); err != nil {
			return nil, err
		}
		unknown, silent := b.Members&^b.LostNodes, model.NodeSet(0)
		running = nil
		for _, member := range slices.Concat(members, nonMembers) {
			if member.GetReachableState() != nil {
				running = append(running, member)
			} else if unknown.Contains(member.ID) || (!member.IsLost && !b.LostNodes.Contains(member.ID)) {
				silent |= model.NewNodeSet(member.ID)
			}
			unknown &^= model.NewNodeSet(member.ID)
		}
		if neededIDs := (b.Members &^ b.LostNodes).ListIDs(); unknown != 0 {
			return nil, fmt.Errorf("the backup needs store nodes %v: start %v with an empty --data-dir and add them to --stores, "+
				"or give `playhead up --from-backup` --stores %d", neededIDs, unknown.ListIDs(), slices.Max(neededIDs))
		} else if silent == 0 {
			return running, nil
		}
		onProgress(fmt.Sprintf("waiting for store nodes %v: start them, if necessary with an empty --data-dir", silent.ListIDs()))
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
}

// stageNodes returns once each node has synced its part of the backup. The calls last until ctx ends.
func (b *Backup) stageNodes(
	ctx context.Context, pool *transport.Pool, replacesStore bool, onProgress func(string),
) (nodes []*nodeStream, _ error) {
	members, err := b.waitForNodes(ctx, pool, onProgress)
	if err != nil {
		return nil, err
	}
	termGap, participants := minTermGap+uint64(rand.Uint32()), model.NodeSet(0)
	for _, member := range members {
		participants |= model.NewNodeSet(member.ID)
	}
	for _, member := range members {
		channel, err := pool.Dial(member.Address)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = channel.Close() })
		node := &nodeStream{id: member.ID, processID: member.GetLastState().GetProcessId()}
		begin := &storepb.RestoreRequest{
			NodeId: uint32(member.ID), ClusterId: b.ClusterID, ReplacesStore: replacesStore, NeedsColdTier: b.PackedCount > 0,
			TermGap: termGap, Participants: uint32(participants),
		}
		if b.Members.Contains(member.ID) {
			begin.AppliedIndex, begin.DiskBytes = b.AppliedIndex, b.IndexBytes+b.ShardBytes[member.ID]
		}
		if node.stream, err = storepb.NewAdminServiceClient(channel).RestoreNode(ctx); err != nil {
			return nil, fmt.Errorf("store node %d: %s", member.ID, status.Convert(err).Message())
		} else if err := node.sendRequest(begin); err != nil {
			return nil, err
		}
		nodes = append(nodes, node)
	}
	receivers := slices.DeleteFunc(slices.Clone(nodes), func(node *nodeStream) bool { return !b.Members.Contains(node.id) })
	err = b.VisitRecords(ctx, onProgress, func(record *storepb.BackupRecord) error { return distributeRecord(receivers, record) })
	if err != nil {
		return nil, err
	}
	return nodes, runStep(nodes, storepb.RestoreRequest_SYNC)
}

// distributeRecord sends a chunk of the index to all nodes, and to each holder of an object its shard.
func distributeRecord(nodes []*nodeStream, record *storepb.BackupRecord) (err error) {
	if record.FileName != "" {
		for _, node := range nodes {
			err = cmp.Or(err, node.sendRecord(record))
		}
		return err
	}
	entry, err := model.DecodeEntry(record.Entry)
	if err != nil {
		return err
	}
	shards := erasure.Encode(record.Data, int(entry.Placement.DataShardCount), entry.Placement.CountShards())
	for _, holder := range entry.Placement.Holders {
		if offset := slices.IndexFunc(nodes, func(node *nodeStream) bool { return node.id == holder.Node }); offset >= 0 {
			err = cmp.Or(err, nodes[offset].sendRecord(&storepb.BackupRecord{Entry: record.Entry, Data: shards[holder.Shard]}))
		}
	}
	return err
}
