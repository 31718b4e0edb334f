package simulator

import (
	"time"

	"github.com/dimora/playhead/internal/bench/eventqueue"
)

// Loop is the clock and the event queue of some of the nodes. Loops run
// concurrently, so nodes of different loops interact only through SendMessage.
type Loop struct {
	now          time.Duration
	networkDelay time.Duration
	events       eventqueue.Queue[func()]
	// outbox holds the messages for other loops until every loop has stopped.
	outbox []message
}

type message struct {
	receiver *Loop
	at       time.Duration
	receive  func()
}

// Now returns the time since the nodes started.
func (l *Loop) Now() time.Duration { return l.now }

// RunAfter schedules action. Actions with equal delays run in the order of their calls.
func (l *Loop) RunAfter(delay time.Duration, action func()) { l.events.Push(l.now+delay, action) }

// RunEvery calls action after firstDelay, and then once each period for as long as it returns true.
func (l *Loop) RunEvery(firstDelay, period time.Duration, action func() bool) {
	var repeat func()
	repeat = func() {
		if action() {
			l.RunAfter(period, repeat)
		}
	}
	l.RunAfter(firstDelay, repeat)
}

// SendMessage calls receive on receiver after the one-way network delay.
func (l *Loop) SendMessage(receiver *Loop, receive func()) {
	if receiver == l {
		l.RunAfter(l.networkDelay, receive)
	} else {
		l.outbox = append(l.outbox, message{receiver, l.now + l.networkDelay, receive})
	}
}

// runUntil runs the events before end.
func (l *Loop) runUntil(end time.Duration) {
	for l.events.PeekTime() < end {
		l.now = l.events.PeekTime()
		l.events.Pop()()
	}
	l.now = end
}

func (l *Loop) flushOutbox() {
	for _, sent := range l.outbox {
		sent.receiver.events.Push(sent.at, sent.receive)
	}
	l.outbox = l.outbox[:0]
}
