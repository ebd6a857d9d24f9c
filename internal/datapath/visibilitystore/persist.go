package visibilitystore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/levels"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The records are saved in levels, and the last level is split into parts, because the size of a value is limited.
//
// A start gets an older version of a value if the volumes with the current one are lost or damaged, and a candidate that has
// silently lost a vote breaks the register. So each save ends by writing the files' generations to the state file, which the
// store voids together with the node's claim to be synced. A start that finds an older file withdraws that claim.
const (
	partCount = 4
	fileCount = levels.Last + partCount
	// generationsName names a JSON array with the generation of each file. It has the format's version.
	generationsName   = "visibility_generations_v1"
	saveRetryInterval = 10 * time.Second
)

// storedFiles describes the files. After Open, only writeLevel uses it.
type storedFiles struct {
	generations [fileCount]uint64
	// hasUnsavedLoss means that a file is older than generationsName says, and that the whole table was not saved since.
	hasUnsavedLoss bool
}

func getFileName(fileIndex int) string {
	return blobstore.VisibilityValuePrefix + strconv.Itoa(fileIndex)
}

// loadRecords merges the stored files. If one is outdated, the node catches up in every group before it counts.
func (store *Store) loadRecords() {
	var keys [levels.Count][]videoid.ID
	data, err := store.Local.Blobs.GetValue(generationsName)
	if err == nil && data != nil {
		err = json.Unmarshal(data, &store.files.generations)
	}
	for fileIndex := range fileCount {
		records, fileErr := store.loadFile(fileIndex)
		err = errors.Join(err, fileErr)
		for _, record := range records {
			store.table.mergeRecord(record)
			if fileIndex < levels.Last {
				keys[fileIndex] = append(keys[fileIndex], record.ID)
			}
		}
	}
	if err != nil { // Guard: LostFileWithdrawsSync.
		store.Logger.Warn("visibility records are lost, so this node catches up before it counts", "error", err)
		store.Local.HandleLoss(nil)
		store.files.hasUnsavedLoss = true
		store.writer.MarkChanged() // No level is marked as loaded, so the save writes the whole table.
		store.saveTrigger.Fire()
		return
	}
	for level, levelKeys := range keys {
		store.writer.MarkLoaded(level, levelKeys)
	}
	if data == nil {
		store.HandleVolumeLoss()
	}
}

// HandleVolumeLoss must be called when the store has lost a volume, and with it possibly the generations.
func (store *Store) HandleVolumeLoss() {
	if store.CountRecords() > 0 {
		store.writer.MarkChanged()
		store.saveTrigger.Fire()
	}
}

// loadFile returns the records of a file, also with the error of an outdated one.
func (store *Store) loadFile(fileIndex int) (records []visibility.Record, err error) {
	var generation uint64
	data, err := store.Local.Blobs.GetValue(getFileName(fileIndex))
	if err == nil && data != nil {
		generation, records, err = visibility.DecodeList(data)
	}
	if expected := store.files.generations[fileIndex]; err == nil && generation < expected {
		err = fmt.Errorf("generation=%d expectedGeneration=%d", generation, expected)
	}
	if err != nil {
		return records, fmt.Errorf("load name=%s: %w", getFileName(fileIndex), err)
	}
	store.files.generations[fileIndex] = generation
	return records, nil
}

// SaveRecords returns once every earlier change of the records is fsynced. Concurrent calls share a write.
func (store *Store) SaveRecords(ctx context.Context) error {
	if err := store.Local.RunUnlessStalled(func() error { return store.writer.Save(ctx) }); err != nil {
		return fmt.Errorf("save visibility records: %w", err)
	}
	return nil
}

func (store *Store) runSaves(ctx context.Context) {
	for timeout := time.Hour; store.saveTrigger.Wait(ctx, timeout); {
		timeout = time.Hour
		if err := store.SaveRecords(ctx); err != nil && ctx.Err() == nil {
			store.Logger.Warn("cannot save the visibility records yet", "error", err)
			timeout = saveRetryInterval
		}
	}
}

// writeLevel writes a level for the writer, and then the generations.
func (store *Store) writeLevel(level int, ids []videoid.ID) error {
	if store.files.hasUnsavedLoss && store.Local.Groups.HasUnsavedState() {
		return fmt.Errorf("the old generations are the only stored evidence of a loss: %w", wire.ErrNotReady)
	}
	// The wall clock also exceeds the generations of the files that only an absent volume has.
	generation := max(slices.Max(store.files.generations[:])+1, uint64(time.Now().UnixMicro()))
	for index, records := range store.listFileContents(level, ids) {
		fileIndex := level + index
		if err := store.Local.SetValue(getFileName(fileIndex), visibility.EncodeList(generation, records)); err != nil {
			return err
		}
		store.files.generations[fileIndex] = generation
	}
	clear(store.files.generations[:level]) // This level has their records, so they may be lost.
	data, err := json.Marshal(store.files.generations)
	if err == nil {
		err = store.Local.SetValue(generationsName, data)
	}
	store.files.hasUnsavedLoss = store.files.hasUnsavedLoss && err != nil
	return err
}

// listFileContents returns the records for each file of level. It holds the mutex for one group at a time.
func (store *Store) listFileContents(level int, ids []videoid.ID) [][]visibility.Record {
	if level < levels.Last {
		var records []visibility.Record
		for _, id := range ids {
			if record := store.GetRecord(id); record.PromisedBallot != 0 {
				records = append(records, record)
			}
		}
		return [][]visibility.Record{records}
	}
	parts := make([][]visibility.Record, partCount)
	for part, meanCount := 0, store.CountRecords()/partCount; part < partCount; part++ {
		parts[part] = make([]visibility.Record, 0, meanCount+meanCount/16) // Every vote waits for this write.
	}
	for _, group := range store.listGroups() {
		store.visitRecords(group, func(record visibility.Record) {
			part := record.ID.GetHash() % partCount
			parts[part] = append(parts[part], record)
		})
	}
	return parts
}
