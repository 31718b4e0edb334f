package repair

import "github.com/dimora/playhead/internal/segment"

const maxQueuedKeys = 100_000

// keySet is a bounded set of keys. After an overflow, a scan has to find the keys that were dropped.
type keySet struct {
	keys          map[segment.Key]struct{}
	hasOverflowed bool
}

func (s *keySet) add(key segment.Key) {
	switch {
	case s.keys == nil:
		s.keys = map[segment.Key]struct{}{key: {}}
	case len(s.keys) < maxQueuedKeys:
		s.keys[key] = struct{}{}
	default:
		s.hasOverflowed = true
	}
}

func (s *keySet) isEmpty() bool { return len(s.keys) == 0 && !s.hasOverflowed }

// take empties the set and returns its former contents.
func (s *keySet) take() (taken keySet) {
	taken, *s = *s, keySet{}
	return taken
}
