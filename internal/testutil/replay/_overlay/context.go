package context

import (
	"cmp"
	"slices"
)

// replayChild is the key of cancelCtx.children, whose values are sequence numbers. A context can
// have very many children, so this wrapper exempts them from the constant hash of interface keys.
type replayChild struct{ canceler }

// listChildrenLocked returns the children in the order of their creation.
func (c *cancelCtx) listChildrenLocked() []replayChild {
	children := make([]replayChild, 0, len(c.children))
	for child := range c.children {
		children = append(children, child)
	}
	slices.SortFunc(children, func(first, second replayChild) int {
		return cmp.Compare(c.children[first], c.children[second])
	})
	return children
}
