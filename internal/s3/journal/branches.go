package journal

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// ErrFork means that no branch of the journal has all batches that may have been acknowledged.
var ErrFork = errors.New("the journal has branches with different changes")

// Branch is the history that ends with one batch.
type Branch struct {
	// Header is that of the last batch.
	Header
	Lineage Lineage
}

// GetName returns the name by which an operator selects the branch.
func (b Branch) GetName() string { return fmt.Sprintf("%x", b.BatchID[:8]) }

func (b Branch) String() string {
	return fmt.Sprintf("branch=%s sequence=%d lastBatchAt=%s",
		b.GetName(), b.Sequence, time.UnixMilli(b.UnixMillis).UTC().Format(time.RFC3339))
}

// GetPosition returns the position of the last batch.
func (b Branch) GetPosition() Position { return Position{b.Lineage.Term, b.Epoch, b.Sequence} }

// CoversBatch reports whether the branch contains, supersedes or has discarded the batch at position.
func (b Branch) CoversBatch(position Position) bool {
	if position.Term == b.Lineage.Term {
		return position.Epoch <= b.Epoch && position.Sequence <= b.Sequence
	}
	return position.Sequence == 0 || b.Lineage.Superseded.ContainsBatch(position) || b.Lineage.Discarded.ContainsBatch(position)
}

// ListLastSegments returns the last segment of each writer, the newest first. Every branch ends with one of them.
func ListLastSegments(videos []Video) []Video {
	segments := slices.DeleteFunc(slices.Clone(videos), func(video Video) bool { return video.Kind != KindSegment })
	slices.SortStableFunc(segments, func(left, right Video) int { return CompareBatches(right.Header, left.Header) })
	return slices.CompactFunc(segments, func(left, right Video) bool {
		return left.Epoch == right.Epoch && left.IndexID == right.IndexID
	})
}

// RemoveCoveredBranches returns, in their order, the branches whose last batch no other one covers.
func RemoveCoveredBranches(branches []Branch) (remaining []Branch) {
	for _, next := range branches {
		if !slices.ContainsFunc(remaining, func(other Branch) bool { return other.CoversBatch(next.GetPosition()) }) {
			remaining = slices.DeleteFunc(remaining, func(other Branch) bool { return next.CoversBatch(other.GetPosition()) })
			remaining = append(remaining, next)
		}
	}
	return remaining
}

// SelectBranches returns those results of RemoveCoveredBranches that drop no change of another. They differ only
// in empty batches. A keptName that is not empty selects that branch instead.
func SelectBranches(branches []Branch, keptName string) ([]Branch, error) {
	if len(branches) == 0 {
		return nil, ErrEmpty
	}
	selected := slices.DeleteFunc(slices.Clone(branches), func(candidate Branch) bool {
		if keptName != "" {
			return !strings.EqualFold(candidate.GetName(), keptName)
		}
		return slices.ContainsFunc(branches, func(other Branch) bool { return !candidate.CoversBatch(other.Lineage.LastChange) })
	})
	hasOtherRows := func(other Branch) bool { return other.Lineage.LastChange != selected[0].Lineage.LastChange }
	switch {
	case len(selected) > 0 && !slices.ContainsFunc(selected, hasOtherRows):
		return selected, nil
	case keptName != "":
		return nil, fmt.Errorf("the journal has no such branch: branch=%q, expected one of %s", keptName, FormatBranches(branches))
	default:
		return nil, fmt.Errorf("%w: %s", ErrFork, FormatBranches(branches))
	}
}

// FormatBranches describes branches for an error message.
func FormatBranches(branches []Branch) string {
	descriptions := make([]string, len(branches))
	for branchIndex, branch := range branches {
		descriptions[branchIndex] = branch.String()
	}
	return strings.Join(descriptions, "; ")
}
