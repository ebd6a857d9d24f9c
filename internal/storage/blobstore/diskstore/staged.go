package diskstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// maxUnsyncedBlobBytes keeps each fsync of a blob far below diskmonitor.StallTimeout, whatever the video's size.
const maxUnsyncedBlobBytes = 32 << 20

var errStagingEnded = fmt.Errorf("%w: the staged replica is already committed or aborted", blobstore.ErrInvalid)

// stagedReplica writes its blocks once, into a blob file that Commit publishes with a link record.
type stagedReplica struct {
	store     *DiskStore
	options   blobstore.StageOptions
	isAborted atomic.Bool

	mutex      sync.Mutex
	blob       *blobWriter     // nil after Commit or Abort
	pieceBytes map[int64]int64 // length of each write, by offset
	// partialBlock holds the bytes after the last whole block, which share their block with the trailer.
	partialBlock  []byte
	partialOffset int64
}

// blobWriter is an unpublished blob file. Its bytes count as pending on the volume.
type blobWriter struct {
	store         *DiskStore
	volume        *volume
	name          volumedir.FileName
	file          vfs.File
	seed          uint32
	pendingBytes  int64
	unsyncedBytes int
	syncErr       error // Permanent, because a failed fsync may have lost pages that the next one does not report.
	writesInline  bool  // on the caller's goroutine
	hasGrant      bool  // that of FreeSpace.GetFreeBytes
}

// StageReplica implements blobstore.Store.
func (store *DiskStore) StageReplica(options blobstore.StageOptions) (blobstore.Staged, error) {
	staged := &stagedReplica{store: store, options: options, pieceBytes: map[int64]int64{}}
	blob, err := staged.createBlob(nil, videoid.ChunkBytes)
	if err != nil {
		return nil, fmt.Errorf("stage replica: %w", err)
	}
	staged.blob, blob.writesInline = blob, !options.IsInterruptible
	return staged, nil
}

// createBlob uses the reserve only if no volume other than excluded has requiredBytes outside it.
func (staged *stagedReplica) createBlob(excluded *volume, requiredBytes int64) (*blobWriter, error) {
	blob, err := staged.store.createBlob(excluded, requiredBytes, false)
	if errors.Is(err, blobstore.ErrFull) && staged.options.IsS3Journal {
		blob, err = staged.store.createBlob(excluded, requiredBytes, true)
	}
	if err == nil {
		blob.hasGrant = staged.options.IsS3Journal
	}
	return blob, err
}

// createBlob chooses the emptiest volume other than excluded that has free space, fast before capacity.
func (store *DiskStore) createBlob(excluded *volume, requiredBytes int64, hasGrant bool) (*blobWriter, error) {
	set, err := store.getVolumes()
	if err != nil {
		return nil, err
	}
	var chosen *volume
	chosenFreeBytes, err := requiredBytes-1, errNoVolume
	for _, volume := range set.listHealthy() {
		if chosen != nil && chosen.Class != volume.Class {
			break
		}
		if err = volume.checkWritable(); err != nil {
			continue
		}
		err = blobstore.ErrFull
		freeBytes := set.measureFreeSpace(volume).GetFreeBytes(blobstore.KindReplica, hasGrant) - volume.space.pendingBytes.Load()
		if volume != excluded && freeBytes > chosenFreeBytes {
			chosen, chosenFreeBytes = volume, freeBytes
		}
	}
	if chosen == nil {
		return nil, err
	}
	return store.createBlobOn(chosen)
}

func (store *DiskStore) createBlobOn(volume *volume) (*blobWriter, error) {
	if err := volume.checkWritable(); err != nil {
		return nil, err
	}
	name := volumedir.FileName{Number: volume.index.allocateFile(), IsBlob: true}
	file, err := callInterruptibly(volume, func() (vfs.File, error) { return volume.createDataFile(name) })
	if err != nil {
		return nil, volume.handleError(err)
	}
	return &blobWriter{store: store, volume: volume, name: name, file: volume.wrapFile(file, name), seed: volume.codec.ComputeBlobSeed(name.Number)}, nil
}

func (writer *blobWriter) writeBlocks(data []byte, offset int64) error {
	volume, storedBytes := writer.volume, logformat.GetStoredBytes(int64(len(data)))
	if err := cmp.Or(volume.checkHealthy(), volume.checkWritable(), writer.syncErr); err != nil {
		return err
	}
	if !volume.space.admitBytes(storedBytes, writer.store.volumes.Load().measureFreeSpace(volume).GetFreeBytes(blobstore.KindReplica, writer.hasGrant)) {
		return fmt.Errorf("directory=%q: %w", volume.Path, blobstore.ErrFull)
	}
	writer.pendingBytes += storedBytes
	owner := volume.buffers.Get(int(min(storedBytes, logformat.GetStoredBytes(logformat.TransferBytes))))
	for start, payload := 0, (logformat.PayloadParts{Head: data}); start < len(data); start += logformat.TransferBytes {
		stored := payload.AppendBlocks(owner.Bytes()[:0], writer.seed+uint32(offset/logformat.BlockBytes), start, min(start+logformat.TransferBytes, len(data)))
		if err := writer.writeStored(stored, logformat.GetStoredBytes(offset+int64(start))); err != nil {
			return volume.handleError(err)
		}
		if writer.unsyncedBytes += len(stored); writer.unsyncedBytes >= maxUnsyncedBlobBytes {
			if writer.syncErr = volume.handleError(volume.runInterruptibly(writer.file.SyncData)); writer.syncErr != nil {
				return writer.syncErr
			}
			writer.unsyncedBytes = 0
		}
	}
	owner.Release()
	return nil
}

func (writer *blobWriter) writeStored(stored []byte, fileOffset int64) error {
	if !writer.writesInline {
		return writer.volume.writeInterruptibly(writer.file, stored, fileOffset)
	}
	_, err := writer.file.WriteAt(stored, fileOffset)
	return err
}

// publish fsyncs the blob, and makes it the replica of id unless checkEntry, which runs under the video's lock, fails.
func (writer *blobWriter) publish(id videoid.ID, payloadBytes int64, checkEntry func(*mutation) error) error {
	volume := writer.volume
	if err := volume.checkWritable(); err != nil {
		return err
	}
	if err := volume.runInterruptibly(func() error { return errors.Join(writer.file.SyncData(), volume.SyncEntries()) }); err != nil {
		return volume.handleError(err)
	}
	if err := volume.CheckExists(writer.name.String()); err != nil {
		return volume.handleOpenError(err)
	}
	return writer.store.mutateVideos([]videoid.ID{id}, func(mutation *mutation) error {
		if err := cmp.Or(checkEntry(mutation), volume.checkHealthy()); err != nil {
			return err
		}
		link := indexdb.Location{Kind: blobstore.KindReplica, PayloadBytes: uint32(payloadBytes), Blob: writer.name.Number}
		queued := mutation.queueRecord(mutation.videos[0], slices.Index(mutation.volumes, volume), link.GetHeader(id))
		mutation.commitAndSupersede()
		return queued.err
	})
}

func (writer *blobWriter) close(shouldRemove bool) {
	if writer.volume.checkWritable() != nil { // One goroutine per open blob at most: none is created during a stall.
		go writer.closeFile(shouldRemove)
	} else {
		writer.closeFile(shouldRemove)
	}
}

func (writer *blobWriter) closeFile(shouldRemove bool) {
	writer.volume.closeFile(writer.file)
	writer.volume.space.pendingBytes.Add(-writer.pendingBytes)
	if shouldRemove && writer.volume.isHealthy() { // Otherwise the next Open removes it, unless it is linked.
		_ = writer.volume.handleError(writer.volume.RemoveFile(writer.name.String()))
	}
}

// WriteAt implements blobstore.Staged.
func (staged *stagedReplica) WriteAt(data []byte, offset int64) error {
	if offset < 0 || offset%videoid.ChunkBytes != 0 || offset > blobstore.MaxPayloadBytes-int64(len(data)) {
		return fmt.Errorf("write staged replica: %w: offset=%d length=%d", blobstore.ErrInvalid, offset, len(data))
	}
	staged.mutex.Lock()
	defer staged.mutex.Unlock()
	if staged.blob == nil || staged.isAborted.Load() {
		return errStagingEnded
	}
	wholeBytes := len(data) / logformat.BlockBytes * logformat.BlockBytes
	if err := staged.writeWithOverflow(data[:wholeBytes], offset); err != nil {
		return fmt.Errorf("write staged replica: offset=%d length=%d: %w", offset, len(data), err)
	}
	if wholeBytes < len(data) {
		staged.partialBlock, staged.partialOffset = slices.Clone(data[wholeBytes:]), offset+int64(wholeBytes)
	}
	if len(data) > 0 {
		staged.pieceBytes[offset] = int64(len(data))
	}
	return nil
}

// ReadChunk implements blobstore.Staged.
func (staged *stagedReplica) ReadChunk(offset int64) ([]byte, error) {
	staged.mutex.Lock()
	defer staged.mutex.Unlock()
	if staged.blob == nil || staged.pieceBytes[offset] < videoid.ChunkBytes {
		return nil, fmt.Errorf("read staged replica: offset=%d: %w", offset, blobstore.ErrNotFound)
	}
	source := logformat.Extent{PayloadBytes: blobstore.MaxPayloadBytes, Seed: staged.blob.seed}
	data, owner, err := source.ReadRange(staged.blob.file.ReadAt, staged.blob.volume.buffers, offset, videoid.ChunkBytes)
	defer owner.Release()
	return slices.Clone(data), err
}

// writeWithOverflow moves the replica to another volume if its own fills up. Only then is it copied.
func (staged *stagedReplica) writeWithOverflow(data []byte, offset int64) error {
	err := staged.blob.writeBlocks(data, offset)
	if !errors.Is(err, blobstore.ErrFull) {
		return err
	}
	target, err := staged.createBlob(staged.blob.volume, staged.blob.pendingBytes+logformat.GetStoredBytes(int64(len(data))))
	if err != nil {
		return err
	}
	if err := staged.copyBlocks(target); err != nil {
		target.close(true)
		return err
	}
	staged.blob.close(true)
	staged.blob = target
	return target.writeBlocks(data, offset)
}

func (staged *stagedReplica) copyBlocks(target *blobWriter) error {
	source := logformat.Extent{PayloadBytes: blobstore.MaxPayloadBytes, Seed: staged.blob.seed}
	for start, length := range staged.pieceBytes {
		for offset, end := start, start+length/logformat.BlockBytes*logformat.BlockBytes; offset < end; offset += logformat.TransferBytes {
			data, _, err := source.ReadRange(staged.blob.file.ReadAt, target.volume.buffers, offset, min(logformat.TransferBytes, end-offset))
			if err != nil {
				return staged.blob.volume.handleError(err)
			}
			if err := target.writeBlocks(data, offset); err != nil {
				return err
			}
		}
	}
	return nil
}

// Commit implements blobstore.Staged.
func (staged *stagedReplica) Commit(id videoid.ID, trailer []byte) error {
	staged.mutex.Lock()
	defer staged.mutex.Unlock()
	if staged.blob == nil || staged.isAborted.Load() {
		return errStagingEnded
	}
	err := staged.finishBlob(id, trailer)
	if err == nil {
		err = staged.blob.publish(id, id.GetSizeBytes()+int64(len(trailer)), func(mutation *mutation) error {
			if mutation.videos[0].findKind(blobstore.KindTombstone) >= 0 {
				return blobstore.ErrDeleted
			}
			return nil
		})
	}
	if err == nil && staged.blob.hasGrant {
		staged.blob.volume.index.journalGrant.AddBytes(staged.blob.pendingBytes)
	}
	if staged.isAborted.Store(true); !errors.Is(err, blobstore.ErrFull) {
		staged.blob.close(err != nil)
		staged.blob = nil
	}
	if err != nil {
		return fmt.Errorf("commit staged replica: video=%s: %w", id.GetLabel(), err)
	}
	return nil
}

func (staged *stagedReplica) finishBlob(id videoid.ID, trailer []byte) error {
	if err := blobstore.CheckStagedPieces(staged.pieceBytes, id, len(trailer)); err != nil {
		return err
	}
	lastOffset := id.GetSizeBytes() / logformat.BlockBytes * logformat.BlockBytes
	if staged.partialOffset != lastOffset || lastOffset == id.GetSizeBytes() {
		staged.partialBlock = nil // It belongs to a write that was repeated with another length.
	}
	if lastOffset+int64(len(staged.partialBlock)) != id.GetSizeBytes() {
		return fmt.Errorf("%w: a write was repeated with another length", blobstore.ErrInvalid)
	}
	return staged.writeWithOverflow(append(staged.partialBlock, trailer...), lastOffset)
}

// Abort implements blobstore.Staged.
func (staged *stagedReplica) Abort() {
	if staged.isAborted.Store(true); staged.mutex.TryLock() {
		staged.removeAndUnlock()
		return
	}
	go func() { // A stalled disk may block the write that has the mutex.
		staged.mutex.Lock()
		staged.removeAndUnlock()
	}()
}

func (staged *stagedReplica) removeAndUnlock() {
	defer staged.mutex.Unlock()
	if staged.blob != nil {
		staged.blob.close(true)
		staged.blob = nil
	}
}
