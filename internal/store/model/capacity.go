package model

import "time"

// PublishCapacity describes the publish path of the whole store. Rates are in bytes of objects, before coding.
type PublishCapacity struct {
	// BytesPerSecond is what the store can grant with the nodes that are available now. Nodes measure
	// it only while publishes queue, so it is zero, for no known limit, unless they have recently.
	BytesPerSecond float64
	// UsedBytesPerSecond is what the store committed in about the last second.
	UsedBytesPerSecond float64
	// QueueDelay is the current wait of the publish that has waited longest for a grant.
	QueueDelay time.Duration
}

// SaturationDelay is the wait for a grant above which a node counts as saturated.
const SaturationDelay = 200 * time.Millisecond

// IsLimit reports whether the store grants fewer bytes than workers offer.
func (c PublishCapacity) IsLimit() bool { return c.QueueDelay > SaturationDelay }
