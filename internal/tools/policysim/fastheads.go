package policysim

import "container/list"

// fastHeadBytes is the length of a head on the fast tier.
const fastHeadBytes = 1 << 20

// fastHeads is one region's cache of heads on the fast tier, with one copy of each. It evicts the least recently used.
type fastHeads struct {
	order    list.List
	elements map[VideoIndex]*list.Element
}

// useFastHead reports whether the fast tier serves a prefetch. After a miss it stores the head, which the miss has read.
func (l *ledger) useFastHead(read Read) (isHit bool) {
	if l.fastHeadShare == 0 {
		return false
	}
	cached := &l.fastHeads[read.Region]
	if element, exists := cached.elements[read.Video]; exists {
		cached.order.MoveToFront(element)
		return true
	}
	if cached.elements == nil {
		cached.elements = map[VideoIndex]*list.Element{}
	}
	cached.elements[read.Video] = cached.order.PushFront(read.Video)
	l.fastBytes[read.Region] += fastHeadBytes
	for float64(cached.order.Len())*fastHeadBytes > l.fastHeadShare*float64(l.getRegionBudgetBytes()) {
		delete(cached.elements, cached.order.Remove(cached.order.Back()).(VideoIndex))
		l.fastBytes[read.Region] -= fastHeadBytes
	}
	return false
}
