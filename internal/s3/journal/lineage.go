package journal

import "slices"

//go:generate go tool msgp -io=false -tests=false -o lineage_gen.go

// Position locates a batch among all branches of a journal.
type Position struct {
	// Term identifies the takeover after which the batch began. One database writes all batches of a term.
	Term     int64 `msg:"t"`
	Epoch    int64 `msg:"e,omitempty"`
	Sequence int64 `msg:"s"`
}

// Lineage relates a batch to the batches of other terms. Each segment stores its own.
type Lineage struct {
	Term int64
	// Superseded has one position for each other term. The batches of that term up to its sequence are ancestors,
	// or were never acknowledged.
	Superseded Positions
	// Discarded is the same for the batches that a rebuild had listed when its operator chose another history.
	Discarded Positions
	// LastChange is the last batch that was not empty, or the zero value.
	LastChange Position
}

// BuildVersion2Lineage returns the lineage of a batch that has none stored. All such batches of an index form
// one term, and none is known to be empty.
func BuildVersion2Lineage(indexID, epoch, sequence int64) Lineage {
	return Lineage{Term: indexID, LastChange: Position{indexID, epoch, sequence}}
}

// Supersede returns a lineage that also supersedes the batches up to positions.
func (l Lineage) Supersede(positions ...Position) Lineage {
	l.Superseded = l.Superseded.Merge(positions...)
	return l
}

// Positions has at most one position for each term, and stands for the batches of that term up to its sequence.
type Positions []Position

// Merge returns the union of p and added. It does not modify p.
func (p Positions) Merge(added ...Position) Positions {
	merged := slices.Clone(p)
	for _, next := range added {
		if termIndex := merged.findTerm(next.Term); termIndex >= 0 {
			merged[termIndex].Sequence = max(merged[termIndex].Sequence, next.Sequence)
		} else {
			merged = append(merged, Position{Term: next.Term, Sequence: next.Sequence})
		}
	}
	return merged
}

// ContainsBatch reports whether p stands for the batch at position.
func (p Positions) ContainsBatch(position Position) bool {
	termIndex := p.findTerm(position.Term)
	return termIndex >= 0 && position.Sequence <= p[termIndex].Sequence
}

func (p Positions) findTerm(term int64) int {
	return slices.IndexFunc(p, func(position Position) bool { return position.Term == term })
}
