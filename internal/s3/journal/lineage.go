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
	// were never acknowledged, or were discarded by an operator. It is ordered by its insertions.
	Superseded []Position
	// LastChange is the last batch that was not empty, or the zero value.
	LastChange Position
}

// BuildVersion2Lineage returns the lineage of a batch that has none stored. All such batches of an index form
// one term, and none is known to be empty.
func BuildVersion2Lineage(indexID, epoch, sequence int64) Lineage {
	return Lineage{Term: indexID, LastChange: Position{indexID, epoch, sequence}}
}

// Supersede returns a lineage that also supersedes the batches of each position's term up to its sequence.
func (l Lineage) Supersede(positions ...Position) Lineage {
	l.Superseded = slices.Clone(l.Superseded)
	for _, added := range positions {
		if termIndex := l.findTerm(added.Term); termIndex >= 0 {
			l.Superseded[termIndex].Sequence = max(l.Superseded[termIndex].Sequence, added.Sequence)
		} else {
			l.Superseded = append(l.Superseded, Position{Term: added.Term, Sequence: added.Sequence})
		}
	}
	return l
}

func (l Lineage) findTerm(term int64) int {
	return slices.IndexFunc(l.Superseded, func(superseded Position) bool { return superseded.Term == term })
}
