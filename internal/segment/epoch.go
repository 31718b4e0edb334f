package segment

import (
	"fmt"
	"slices"
	"strconv"
)

// Epoch names a period in which a store has undone no commit. A store begins in epoch 0, and draws a random one
// after each restore. URLs contain an epoch and keys do not, so the objects that survive a restore serve the new URLs too.
type Epoch uint32

// EpochRange holds the epochs in which a key is known to have had an object.
type EpochRange struct {
	// First is the epoch of the commit. Last is the one in which the store returned the object.
	First, Last Epoch
}

// Lineage holds the epochs of a store that follow epoch 0, oldest first. It lacks those that a restore has undone.
type Lineage []Epoch

// GetLatest returns the only epoch that takes commits.
func (l Lineage) GetLatest() Epoch {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1]
}

// Contains reports whether epoch is the latest one or an ancestor of it.
func (l Lineage) Contains(epoch Epoch) bool { return epoch == 0 || slices.Contains(l, epoch) }

// IsInherited reports whether an object that was committed in commitEpoch, an epoch of l, belongs to the URLs of urlEpoch.
func (l Lineage) IsInherited(commitEpoch, urlEpoch Epoch) bool {
	return l.Contains(urlEpoch) && slices.Index(l, commitEpoch) <= slices.Index(l, urlEpoch)
}

// FormatInEpoch returns the version as URLs and clients have it.
func (v Version) FormatInEpoch(epoch Epoch) string {
	if epoch == 0 {
		return v.String()
	}
	return fmt.Sprintf("%s%08x", v, uint32(epoch))
}

// ParseVersionInEpoch reverses Version.FormatInEpoch.
func ParseVersionInEpoch(text string) (Version, Epoch, error) {
	const versionDigits, epochDigits = 16, 8
	if len(text) == versionDigits+epochDigits {
		version, err := ParseVersion(text[:versionDigits])
		if epoch, epochErr := strconv.ParseUint(text[versionDigits:], 16, 32); err == nil && epochErr == nil && epoch != 0 {
			return version, Epoch(epoch), nil
		}
	} else if version, err := ParseVersion(text); err == nil {
		return version, 0, nil
	}
	return 0, 0, fmt.Errorf("version %.40q is not 16 hexadecimal digits, or those and a positive epoch of 8", text)
}
