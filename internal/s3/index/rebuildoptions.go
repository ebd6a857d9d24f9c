package index

import (
	"time"

	"github.com/coralreel/coralreel/internal/s3/journal"
)

// RebuildOptions are the optional parameters of Rebuild.
type RebuildOptions struct {
	// ShouldReplace allows a rebuild over an index that is not known to be stale.
	ShouldReplace bool
	// SkipsUnreadableMarkers allows a rebuild although the store has lost a marker. No name depends on one.
	SkipsUnreadableMarkers bool
	// AllowsMissingExtents allows a rebuild although the store lacks the bytes of some rows.
	AllowsMissingExtents bool
	// Until, if set, discards the batches after that time on their writer's clock.
	Until time.Time
	// ExportedIDs, if set, replaces Until. It has the journal videos that an export listed before it began to copy.
	// The export has only some of the later segments and of their extents, so those batches are discarded.
	ExportedIDs map[string]bool
	// KeptBranch, if set, names the branch to restore, and discards the others.
	KeptBranch string
}

// hasLimit reports whether the rebuild may end before the last batch of the journal.
func (o RebuildOptions) hasLimit() bool { return o.ExportedIDs != nil || !o.Until.IsZero() }

// includesVideo reports whether a video precedes the limit, which must be set.
func (o RebuildOptions) includesVideo(video journal.Video) bool {
	if o.ExportedIDs != nil {
		return o.ExportedIDs[video.ID]
	}
	return video.UnixMillis <= o.Until.UnixMilli()
}

// excludesID reports whether a video whose header is unknown follows the limit.
func (o RebuildOptions) excludesID(videoID string) bool {
	if o.ExportedIDs != nil {
		return !o.ExportedIDs[videoID]
	}
	return o.hasLimit() && parseVideoID(videoID).GetCreatedAt().After(o.Until)
}
