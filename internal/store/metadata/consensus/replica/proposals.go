package replica

import (
	"math"
	"slices"

	"github.com/dimora/playhead/internal/store/metadata/index"
)

const (
	// maxPendingBatches limits a node's unapplied log entries, so that batches grow with load.
	maxPendingBatches = 4
	maxBatchBytes     = 256 << 10
	// forwardRetryTicks is the first timeout of a batch that was forwarded to the leader.
	forwardRetryTicks = ticksPerSecond / 2
	maxRetryFactor    = 8
	sweepTicks        = ticksPerSecond / 4
)

// Proposal is a list of commands that are applied together.
type Proposal struct {
	// Commands is the index.AppendCommands encoding of CommandCount commands.
	Commands     []byte
	CommandCount int
	// IsAbandoned reports that nobody waits any more. The commands may still be applied.
	IsAbandoned func() bool
	// OnApplied receives the results after the local index has applied the commands.
	OnApplied func([]index.Result)
}

// batch is the payload of one log entry. It is submitted again until it is applied.
type batch struct {
	sequence  uint64
	payload   []byte
	proposals []Proposal
	// term is that of the leader which received the last of attemptCount attempts.
	term         uint64
	attemptCount int
	// termTick is the time of the first attempt in term.
	termTick, retryTick int
}

type proposalQueue struct {
	waiting      []Proposal
	batches      []*batch
	lastSequence uint64
}

// Propose queues proposal until there is a leader, and repeats it over elections.
// The caller bounds the total size of unfinished proposals.
func (r *Replica) Propose(proposal Proposal) {
	r.proposals.waiting = append(r.proposals.waiting, proposal)
}

func (v *voter) submitProposals() {
	queue, status := &v.proposals, v.raft.BasicStatus()
	if status.Lead == 0 || v.NeedsEpoch() {
		return
	}
	for len(queue.waiting) > 0 && len(queue.batches) < maxPendingBatches {
		queue.formBatch(v.nonce)
	}
	for _, batch := range queue.batches {
		if batch.term == status.GetTerm() && v.tick < batch.retryTick {
			continue
		}
		if batch.term != status.GetTerm() {
			batch.term, batch.termTick = status.GetTerm(), v.tick
		}
		switch err := v.raft.Propose(batch.payload); {
		case err != nil: // The leader is transferring leadership or has too many uncommitted entries.
			batch.retryTick = v.tick + 1
		case status.Lead == status.ID:
			batch.retryTick = math.MaxInt
		default:
			batch.attemptCount++
			batch.retryTick = v.tick + forwardRetryTicks*min(batch.attemptCount, maxRetryFactor)
		}
	}
}

func (q *proposalQueue) formBatch(nonce uint64) {
	q.lastSequence++
	payload, count := encodePayload(batchID{nonce: nonce, sequence: q.lastSequence}), 0
	for ; count < len(q.waiting) && len(payload) < maxBatchBytes; count++ {
		payload = append(payload, q.waiting[count].Commands...)
	}
	q.batches = append(q.batches, &batch{sequence: q.lastSequence, payload: payload, proposals: slices.Clone(q.waiting[:count])})
	q.waiting = slices.Delete(q.waiting, 0, count)
}

// completeBatch ignores the later applications of a repeated batch.
func (q *proposalQueue) completeBatch(sequence uint64, results []index.Result) {
	offset := slices.IndexFunc(q.batches, func(batch *batch) bool { return batch.sequence == sequence })
	if offset < 0 {
		return
	}
	for _, proposal := range q.batches[offset].proposals {
		proposal.OnApplied(slices.Clip(results[:proposal.CommandCount]))
		results = results[proposal.CommandCount:]
	}
	q.batches = slices.Delete(q.batches, offset, offset+1)
}

func (q *proposalQueue) removeAbandoned(tick int) {
	if tick%sweepTicks != 0 {
		return
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(proposal Proposal) bool { return proposal.IsAbandoned() })
	q.batches = slices.DeleteFunc(q.batches, func(batch *batch) bool {
		// Results are matched by offset, so a batch keeps all its proposals or none.
		return !slices.ContainsFunc(batch.proposals, func(proposal Proposal) bool { return !proposal.IsAbandoned() })
	})
}
