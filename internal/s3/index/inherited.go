package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

// A pending batch is inherited if another server began it. That server may also have acknowledged it, so the
// stored state of its rows may be stale. All other rows stay readable, however long the store refuses the batch.

var errInheritedBatch = errors.New("the writer has yet to apply a change of this key that began before a failover")

// readInheritedKeys returns the sorted row keys of the inherited batch of current, if it has one.
func (x *Index) readInheritedKeys(ctx context.Context, previous, current head) ([]string, error) {
	// A command does not wait, because no gateway may be running to apply the batch.
	if !x.options.IsGateway || current.Pending.Sequence <= current.Applied.Sequence {
		return nil, nil
	}
	isKnownDatabase := previous.getVersion().isSameDatabase(current.getVersion())
	if isKnownDatabase && previous.Pending == current.Pending {
		return x.validation.Load().inheritedKeys, nil
	}
	// A restored SQLite file has the same server ID as the original.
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

func (v *validation) hasInheritedKey(keys keyRange) bool {
	keyIndex, _ := slices.BinarySearch(v.inheritedKeys, keys.start)
	return keyIndex < len(v.inheritedKeys) && v.inheritedKeys[keyIndex] < keys.end
}

// awaitInheritedRows returns the result of the first poll in which no inherited batch changes a row of keys.
func (x *Index) awaitInheritedRows(ctx context.Context, keys keyRange) (*validation, error) {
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
