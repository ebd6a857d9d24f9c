package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/journal"
)

// A pending batch is inherited if another server began it. That server may also have acknowledged it, so the
// stored state of its rows may be stale. All other rows stay readable, however long the store refuses the batch.
// The last batch of a rebuilt database is inherited if it may not be durable, because its rows could then vanish.

var errInheritedBatch = errors.New("the writer has yet to apply a change of this key that began before a failover")

// readInheritedKeys returns the sorted row keys of the inherited batch of current, if it has one.
func (x *Index) readInheritedKeys(ctx context.Context, previous, current head) ([]string, error) {
	// A command does not wait, because no gateway may be running to apply the batch.
	isDurable := current.Pending == current.Applied && current.InheritedSequence != current.Pending.Sequence
	if !x.options.IsGateway || !current.hasPendingBatch() || isDurable {
		return nil, nil
	}
	isKnownDatabase := previous.getVersion().isSameDatabase(current.getVersion())
	if isKnownDatabase && previous.Pending == current.Pending {
		return x.validation.Load().inheritedKeys, nil
	}
	// A SQLite file that was restored in place keeps its server ID.
	mayBeRestored := x.gatewayLock != nil && !isKnownDatabase
	if !current.awaitsTakeover() && current.Pending.Sequence != current.InheritedSequence && !mayBeRestored {
		return nil, nil
	}
	pending, err := readPendingBatch(ctx, x.database, current.Pending)
	var rowKeys []string
	for _, changedRow := range pending.Changes.Rows {
		rowKeys = append(rowKeys, changedRow.Key)
	}
	return rowKeys, err
}

// inheritLastBatch marks the last batch of a rebuild as inherited, unless an upload of its segment has succeeded.
// A later batch shows that, and so does the deletion of the marker that it retires, unless a takeover has followed.
//
// While that marker exists, no database has applied the batch, so the rebuild omits it instead. Its keys then stay
// readable in a cluster that refuses writes. The marker of an import says nothing about its source.
func (p *rebuildPlan) inheritLastBatch(ctx context.Context) error {
	last := p.state.Applied
	hasChild := slices.ContainsFunc(p.inventory.videos, func(video journal.Video) bool { return video.ParentID == last.BatchID })
	// A checkpoint starts at an applied batch.
	if hasChild || len(p.replay.Segments) == 1 {
		return nil
	}
	var parent format.ChangeSet
	if err := p.downloadPayload(ctx, p.replay.Segments[len(p.replay.Segments)-2].ID, &parent); err != nil || parent.State == nil {
		return err // Journal version 2 names no marker.
	}
	_, isRetained := p.markers[parent.State.NextMarkerID]
	if isRetained && !p.options.hasLimit() && !slices.Contains(p.unreadableIDs, parent.State.NextMarkerID) {
		p.replay.Segments = p.replay.Segments[:len(p.replay.Segments)-1]
		p.state = p.buildState(journal.Branch{Header: p.replay.Segments[len(p.replay.Segments)-1].Header, Lineage: parent.State.Lineage})
		return nil
	}
	if isRetained || !p.isComplete(journal.Branch{Header: journal.Header{BatchID: last.BatchID}}) {
		p.state.InheritedSequence = last.Sequence
	}
	return nil
}

func (v *validation) hasInheritedKey(keys rowkey.Range) bool {
	keyIndex, _ := slices.BinarySearch(v.inheritedKeys, keys.Start)
	return keyIndex < len(v.inheritedKeys) && v.inheritedKeys[keyIndex] < keys.End
}

// awaitInheritedRows returns the result of the first poll in which no inherited batch changes a row of keys.
func (x *Index) awaitInheritedRows(ctx context.Context, keys rowkey.Range) (*validation, error) {
	current := x.validation.Load()
	if !current.hasInheritedKey(keys) {
		return current, nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for current.hasInheritedKey(keys) {
		wait.Sleep(ctx, busyPollPeriod)
		if err := cmp.Or(x.joinPoll(ctx), ctx.Err()); err != nil {
			return nil, wrapUnavailable(fmt.Errorf("%w: %w", errInheritedBatch, err))
		}
		current = x.validation.Load()
	}
	return current, nil
}
