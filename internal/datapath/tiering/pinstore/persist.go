package pinstore

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/coralreel/coralreel/internal/core/pin"
	"github.com/coralreel/coralreel/internal/datapath/levels"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

func getLevelName(level int) string { return blobstore.PinLevelValuePrefix + strconv.Itoa(level) }

// loadRecords merges the stored values. The first repair round restores the records of one that is damaged.
func (store *Store) loadRecords() {
	for level := range levels.Count {
		if keys, isStored := store.loadValue(getLevelName(level)); isStored {
			store.writer.MarkLoaded(level, keys)
		}
	}
	if keys, isStored := store.loadValue(blobstore.PinsValueName); isStored {
		store.hasRegionalValue = true
		store.writer.MarkChanged(keys...)
	}
}

func (store *Store) loadValue(name string) (keys []pin.Key, isStored bool) {
	var list pin.List
	data, err := store.Local.Blobs.GetValue(name)
	if err == nil {
		list, err = pin.DecodeList(data, store.region)
	}
	if err != nil {
		store.Logger.Warn("starting without some pin records", "name", name, "error", err)
	}
	store.table.RaiseVersionFloor(list.VersionFloor)
	now := time.Now()
	for _, record := range list.Records {
		store.table.MergeRecord(record, now)
		keys = append(keys, record.Key)
	}
	return keys, data != nil
}

// SaveRecords returns once every earlier change of the records is fsynced. Concurrent calls share a write.
func (store *Store) SaveRecords(ctx context.Context) error {
	if err := store.writer.Save(ctx); err != nil {
		return fmt.Errorf("save pin records: %w", err)
	}
	return nil
}

// writeLevel writes a level for the writer, and then removes the value of release 0.4.0.
func (store *Store) writeLevel(level int, keys []pin.Key) error {
	list := store.listRecords(keys)
	if level == levels.Last {
		list = store.listAllRecords()
	}
	if err := store.Local.SetValue(getLevelName(level), pin.EncodeList(list)); err != nil || !store.hasRegionalValue {
		return err
	}
	err := store.Local.SetValue(blobstore.PinsValueName, nil)
	store.hasRegionalValue = err != nil
	return err
}

func (store *Store) listAllRecords() pin.List {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	records := slices.Collect(store.table.IterateRecords(store.table.ListGroups()...))
	return pin.List{VersionFloor: store.table.GetVersionFloor(), Records: records}
}
