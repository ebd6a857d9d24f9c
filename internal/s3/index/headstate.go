package index

import (
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/journal"
)

//go:generate go tool msgp -unexported -io=false -tests=false -o headstate_gen.go

// headState is the state of the commit protocol. protocol.go has its transitions. It is stored like the types of
// package format.
type headState struct {
	IndexID int64
	// Epoch is that of the latest writer.
	Epoch int64
	// Applied is the last batch in the tables. Its segment is durable.
	Applied format.Position
	// Pending is the batch in s3_pending, or the zero value. Its segment may or may not be stored.
	Pending format.Position
	// Lineage is that of the last batch, or of the next one if a takeover has followed it. Its Term is
	// noTerm after a rebuild, and 0 before the first takeover of a new or migrated database.
	Lineage journal.Lineage
	// Each batch deletes the first of MarkerIDs, and appends another.
	MarkerIDs []string
	// OwnerMarkerIDs are the first markers that a takeover deletes. Schema 1 used its spare markers for that.
	OwnerMarkerIDs []string `msg:"SpareMarkerIDs"`
	// TiebreakerIDs has one set, after a rebuild all that the store had, and after a migration one for each marker.
	TiebreakerIDs [][]string
	// OwnerID is the sqldb.ServerID of the last takeover, or noOwnerID until the next one has finished.
	OwnerID int64
	// A takeover deletes ReplacedMarkerIDs, then confirms RetainedMarkerIDs, and then deletes these too.
	// Neither needs to be readable.
	ReplacedMarkerIDs []string
	RetainedMarkerIDs []string
	// CollectionPausedUntilMillis is the time before which no unreferenced video is deleted.
	CollectionPausedUntilMillis int64
	// InheritedSequence is that of the batch that was pending during the last takeover.
	InheritedSequence int64
	// IsExactRebuild is set by a rebuild that has discarded nothing, and whose last segment no takeover had followed.
	IsExactRebuild bool
	// OrphanCutoffMillis is the time before which fsck may delete any extent that has no row.
	OrphanCutoffMillis int64
}
