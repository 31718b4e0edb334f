package transport

import (
	"time"

	"github.com/dimora/playhead/api/storepb"
)

// Call is one request in flight.
type Call struct {
	// Offset is the argument of StartCall.
	Offset int
	// Response and IsDisconnected are set when the call completes. IsDisconnected means that the node did not respond.
	Response       *storepb.Response
	IsDisconnected bool

	connection *Connection
	id         uint64
	startTime  time.Time
	// completed has room for this call.
	completed chan<- *Call
	// isAnswered belongs to the receiver of completed.
	isAnswered bool

	// The connection's mutex guards the remaining fields.
	isOverdue bool
	// isCancellable is set while the call may be waiting for a grant.
	isCancellable bool
	// withheld is the write that is sent when its grant arrives.
	withheld       *storepb.Request
	ungrantedBytes int
}

// StartCall sends request, which it takes ownership of. The data of a write waits for the node's grant.
// The call is delivered to completed exactly once, with code UNAVAILABLE if the stream fails.
func (c *Connection) StartCall(request *storepb.Request, offset int, completed chan<- *Call) *Call {
	started := &Call{Offset: offset, connection: c, startTime: time.Now(), completed: completed}
	c.mutex.Lock()
	c.lastID++
	started.id, request.Id = c.lastID, c.lastID
	c.calls[started.id] = started
	isConnected := c.requests != nil
	if isConnected {
		c.requests.push(c.selectFirstMessageLocked(started, request))
	}
	c.mutex.Unlock()
	if c.local != nil {
		c.local.HandleRequest(request, func(response *storepb.Response) { c.completeCall(started.id, response) })
	} else if !isConnected {
		c.completeCall(started.id, nil)
	}
	return started
}

// selectFirstMessageLocked returns request, or the request for its grant.
func (c *Connection) selectFirstMessageLocked(started *Call, request *storepb.Request) *storepb.Request {
	byteCount := len(request.Data)
	if !request.IsWrite() {
		started.isCancellable = request.IsLargeRead() || request.Operation == storepb.Operation_READ_PACKED ||
			request.Operation == storepb.Operation_RELAY
		return request
	}
	allowanceBytes := c.allowanceBytes + int(c.extraAllowanceBytes.Load())
	if byteCount <= storepb.MaxUngrantedBytes && c.ungrantedBytes+byteCount <= allowanceBytes && !c.requiresGrants.Load() {
		started.ungrantedBytes = byteCount
		c.ungrantedBytes += byteCount
		return request
	}
	started.withheld, started.isCancellable = request, true
	return &storepb.Request{
		Id: request.Id, Operation: request.Operation, Size: uint32(byteCount),
		Priority: request.Priority, AgeMilliseconds: request.AgeMilliseconds, ClockMilliseconds: c.readClock().Milliseconds(),
	}
}

// Cancel withdraws the call if it still waits for a grant. The call completes in any case. c may be nil.
func (c *Call) Cancel() {
	if c == nil {
		return
	}
	c.connection.mutex.Lock()
	defer c.connection.mutex.Unlock()
	if c.isCancellable && c.connection.requests != nil {
		c.connection.requests.push(&storepb.Request{Id: c.id, Operation: storepb.Operation_CANCEL})
	}
	c.isCancellable, c.withheld = false, nil
}

func (c *Connection) sendGrantedWrite(id uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if granted := c.calls[id]; granted != nil && granted.withheld != nil {
		if len(granted.withheld.Data) >= minUnbatchedBytes {
			c.requests.push(&storepb.Request{Id: id, Operation: storepb.Operation_ACKNOWLEDGE})
		}
		c.requests.push(granted.withheld)
		granted.isCancellable, granted.withheld = false, nil
	}
}

// completeCall takes a nil response for a call whose stream has failed.
func (c *Connection) completeCall(id uint64, response *storepb.Response) {
	c.mutex.Lock()
	completed, ok := c.calls[id]
	delete(c.calls, id)
	if ok {
		c.updateHealthLocked(completed)
		c.ungrantedBytes -= completed.ungrantedBytes
		completed.isCancellable, completed.withheld = false, nil
	}
	c.mutex.Unlock()
	if !ok {
		return
	}
	if completed.IsDisconnected = response == nil; completed.IsDisconnected {
		response = c.newUnreachableFailure()
	}
	completed.Response = response
	completed.completed <- completed
}
