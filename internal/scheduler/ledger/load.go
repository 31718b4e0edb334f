package ledger

// Resource is a capacity that all schedulers share. Remuxes are deducted from Workers.
type Resource int

// The resources.
const (
	// Workers is measured in slots, and its work in slot seconds.
	Workers Resource = iota
	// Store is measured in published bytes per second, and its work in bytes.
	Store
	resourceCount
)

// Load holds a rate, or an amount of work, for each Resource. A capacity can be +Inf.
type Load [resourceCount]float64

// Add returns the sum of l and other.
func (l Load) Add(other Load) Load {
	for resource := range l {
		l[resource] += other[resource]
	}
	return l
}

// Scale returns l multiplied by factor.
func (l Load) Scale(factor float64) Load {
	for resource := range l {
		l[resource] *= factor
	}
	return l
}

// Max returns the larger value for each resource.
func (l Load) Max(other Load) Load {
	for resource := range l {
		l[resource] = max(l[resource], other[resource])
	}
	return l
}

func (l Load) subtract(other Load) Load { return l.Add(other.Scale(-1)) }

func (l Load) isWithin(limit Load) bool { return l.Max(limit) == limit }
