package workerclient

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
)

const (
	// After every checksPerPing checks without a response, pingedWorkerCount workers get a ping.
	checksPerPing, pingedWorkerCount = 4, 3
	maxSilentCheckCount              = 3 * checksPerPing
	pingTimeout                      = 5 * time.Second
	// No worker implements pingMethod, so each refuses it without running a handler.
	pingMethod = "/playhead.Contact/Ping"
)

// CheckContact is false if the schedulers list workers, and none has responded to anything within maxSilentCheckCount
// calls. The caller calls it periodically. The state of a connection shows dropped packets only after its keepalive timeout.
func (p *Pool) CheckContact() bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if len(p.workers) == 0 {
		p.silentCheckCount.Store(0)
	}
	silentCount, pingCount := p.silentCheckCount.Add(1), 0
	for _, member := range p.workers {
		if silentCount%checksPerPing != 0 || pingCount == pingedWorkerCount {
			break
		}
		if member.isReachable() {
			pingCount++
			go p.pingWorker(member)
		}
	}
	return silentCount <= maxSilentCheckCount
}

func (p *Pool) pingWorker(member *worker) {
	ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
	defer cancel()
	if status.Code(member.connection.Invoke(ctx, pingMethod, &emptypb.Empty{}, &emptypb.Empty{})) == codes.Unimplemented {
		p.silentCheckCount.Store(0)
	}
}
