package store

import "time"

// SetClockOffset makes the node add the result of getOffset to its wall clock.
func (c *Config) SetClockOffset(getOffset func() time.Duration) { c.getClockOffset = getOffset }
