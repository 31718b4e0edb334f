package trace

import (
	"errors"
	"fmt"
)

// Subset is the part of a trace's viewers that one load generator plays. The zero
// value is all viewers. It implements pflag.Value as "INDEX/COUNT".
type Subset struct {
	Index, Count int
}

// Contains reports whether the viewer at viewerIndex belongs to the subset.
func (s Subset) Contains(viewerIndex int) bool { return s.Count == 0 || viewerIndex%s.Count == s.Index }

func (s Subset) String() string { return fmt.Sprintf("%d/%d", s.Index, max(s.Count, 1)) }

// Set implements pflag.Value.
func (s *Subset) Set(text string) error {
	_, err := fmt.Sscanf(text, "%d/%d", &s.Index, &s.Count)
	if err != nil || s.String() != text || s.Index < 0 || s.Index >= s.Count {
		return errors.New("expected INDEX/COUNT with 0 <= INDEX < COUNT")
	}
	return nil
}

// Type implements pflag.Value.
func (Subset) Type() string { return "INDEX/COUNT" }
