package index

import (
	"time"

	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/objectcache"
)

const (
	// cacheValidity is how long after the start of a successful poll a gateway serves reads from memory.
	cacheValidity = time.Second
	// invalidationDelay exceeds cacheValidity by more than the rates of two clocks differ. That long after
	// any process has seen a batch, every gateway has either processed it or stopped serving from memory.
	invalidationDelay = 1100 * time.Millisecond
)

// rowCache holds the objects that a gateway has read, and decides when a write may be acknowledged.
// It performs no I/O. Only objects.GetObject is safe for concurrent use.
//
// Invariant: no batch up to applied has changed a cached object since it was read. Absence is never
// cached, so the creation of a key invalidates nothing.
type rowCache struct {
	databaseID int64
	applied    format.Position

	objects *objectcache.Cache

	// invalidations has the recent ones by row. For the batches before resetAt, this process does not know the rows.
	invalidations map[string]invalidation
	// forgottenSequence is the last batch whose rows may be missing from invalidations.
	forgottenSequence int64
	resetAt           time.Time
	prunedAt          time.Time
}

// invalidation is the last batch that has changed a row, and the time at which this process saw it.
type invalidation struct {
	sequence int64
	seenAt   time.Time
}

func newRowCache(maxBytes int) *rowCache {
	return &rowCache{objects: objectcache.New(maxBytes), invalidations: map[string]invalidation{}}
}

// isContinuedBy reports whether outcomes has exactly the batches from c.applied to the head.
func (c *rowCache) isContinuedBy(current head, outcomes []format.Outcome) bool {
	batchID := c.applied.BatchID
	for _, next := range outcomes {
		if next.Position.ParentID != batchID {
			return false
		}
		batchID = next.Position.BatchID
	}
	return current.databaseID == c.databaseID && batchID == current.Applied.BatchID
}

// advanceToHead processes the result of a poll.
func (c *rowCache) advanceToHead(current head, outcomes []format.Outcome, now time.Time) {
	if !c.isContinuedBy(current, outcomes) {
		c.objects.RemoveAllObjects()
		c.resetAt = now
		c.forgottenSequence = current.Applied.Sequence
	}
	c.databaseID = current.databaseID
	c.applied = current.Applied
	for _, next := range outcomes {
		for _, rowKey := range next.InvalidatedKeys {
			c.objects.RemoveObject(rowKey)
			c.invalidations[rowKey] = invalidation{next.Position.Sequence, now}
		}
	}
	if now.Sub(c.prunedAt) > invalidationDelay {
		for rowKey, last := range c.invalidations {
			if now.Sub(last.seenAt) > invalidationDelay {
				delete(c.invalidations, rowKey)
				c.forgottenSequence = max(c.forgottenSequence, last.sequence)
			}
		}
		c.prunedAt = now
	}
}

// isCurrent reports whether a row that was read at version reflects every batch up to c.applied.
func (c *rowCache) isCurrent(version rowVersion) bool {
	return version.databaseID == c.databaseID && version.sequence >= c.applied.Sequence
}

// isUnchangedSince reports whether no batch from version to c.applied has changed or deleted a row that was present.
func (c *rowCache) isUnchangedSince(rowKey string, version rowVersion) bool {
	return version.databaseID == c.databaseID && version.sequence >= max(c.forgottenSequence, c.invalidations[rowKey].sequence)
}

// addObject caches the decoded objectRow, unless an invalidation may have overtaken its read.
func (c *rowCache) addObject(objectRow format.Row, object *model.Object, version rowVersion) {
	if c.isCurrent(version) {
		c.objects.AddObject(objectRow, object)
	}
}

// getAcknowledgementTime returns when no gateway can serve a state of rowKeys from before c.applied.
// It covers earlier batches too, because a response also reveals those: a PUT after a DELETE, or a retry.
func (c *rowCache) getAcknowledgementTime(rowKeys []string) time.Time {
	latest := c.resetAt
	for _, rowKey := range rowKeys {
		if seenAt := c.invalidations[rowKey].seenAt; seenAt.After(latest) {
			latest = seenAt
		}
	}
	return latest.Add(invalidationDelay)
}
