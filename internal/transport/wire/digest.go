package wire

import (
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// AddVideo adds a video that the digest does not cover yet.
func (digest *Digest) AddVideo(id videoid.ID) {
	digest.Count, digest.Sum = digest.Count+1, digest.Sum+id.GetHash()
}

// SumDigests returns the digest of the union of disjoint sets.
func SumDigests(digests []Digest) (total Digest) {
	for _, digest := range digests {
		total.Count, total.Sum = total.Count+digest.Count, total.Sum+digest.Sum
	}
	return total
}

// HasOnlyFragmentsOf reports whether the node is known to have the fragment of slot for each video of Fragments.
func (summary *Summary) HasOnlyFragmentsOf(slot int) bool {
	return summary.Fragments.Count == 0 || summary.FragmentIndexes == 1<<slot
}
