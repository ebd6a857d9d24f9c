package blobstore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

var errStagingEnded = fmt.Errorf("%w: the staged replica is already committed or aborted", ErrInvalid)

// stagedReplica writes its blocks once, into a blob file that Commit publishes with a link record.
type stagedReplica struct {
	store *DiskStore

	mutex      sync.Mutex
	blob       *blobWriter     // nil after Commit or Abort
	pieceBytes map[int64]int64 // length of each write, by offset
	// partialBlock holds the bytes after the last whole block, which share their block with the trailer.
	partialBlock  []byte
	partialOffset int64
}

// blobWriter is an unpublished blob file. Its bytes count as pending on the volume.
type blobWriter struct {
	store        *DiskStore
	volume       *volume
	name         fileName
	file         vfs.File
	seed         uint32
	pendingBytes int64
}

// StageReplica implements Store.
func (s *DiskStore) StageReplica() (Staged, error) {
	blob, err := s.createBlob(nil, videoid.ChunkBytes)
	if err != nil {
		return nil, fmt.Errorf("stage replica: %w", err)
	}
	return &stagedReplica{store: s, blob: blob, pieceBytes: map[int64]int64{}}, nil
}

// createBlob chooses the emptiest volume other than excluded that has free space, fast before capacity.
func (s *DiskStore) createBlob(excluded *volume, requiredBytes int64) (*blobWriter, error) {
	set, err := s.getVolumes()
	if err != nil {
		return nil, err
	}
	var chosen *volume
	chosenFreeBytes, err := requiredBytes-1, errNoVolume
	for _, v := range set.listHealthy() {
		if chosen != nil && chosen.Class != v.Class {
			break
		}
		if err = v.checkWritable(); err != nil {
			continue
		}
		err = ErrFull
		if freeBytes := set.measureFreeSpace(v).replicaBytes - v.space.pendingBytes.Load(); v != excluded && freeBytes > chosenFreeBytes {
			chosen, chosenFreeBytes = v, freeBytes
		}
	}
	if chosen == nil {
		return nil, err
	}
	return s.createBlobOn(chosen)
}

func (s *DiskStore) createBlobOn(v *volume) (*blobWriter, error) {
	if err := v.checkWritable(); err != nil {
		return nil, err
	}
	name := fileName{number: v.index.allocateFile(), isBlob: true}
	file, err := v.createFile(name.String())
	if err != nil {
		return nil, v.handleError(err)
	}
	return &blobWriter{store: s, volume: v, name: name, file: v.wrapFile(file, name), seed: v.codec.computeBlobSeed(name.number)}, nil
}

func (b *blobWriter) writeBlocks(data []byte, offset int64) error {
	v, storedBytes := b.volume, getStoredBytes(int64(len(data)))
	if err := cmp.Or(v.checkHealthy(), v.checkWritable()); err != nil {
		return err
	}
	if !v.space.admitBytes(storedBytes, b.store.volumes.Load().measureFreeSpace(v).replicaBytes) {
		return fmt.Errorf("directory=%q: %w", v.path, ErrFull)
	}
	b.pendingBytes += storedBytes
	buffer := acquireBuffer(0)
	defer releaseBuffer(buffer)
	for piece := range slices.Chunk(data, transferBytes) {
		*buffer = appendBlocks((*buffer)[:0], b.seed, offset, piece)
		if _, err := b.file.WriteAt(*buffer, getStoredBytes(offset)); err != nil {
			return v.handleError(err)
		}
		offset += int64(len(piece))
	}
	return nil
}

// publish fsyncs the blob, and makes it the replica of id unless checkEntry, which runs under the video's lock, fails.
func (b *blobWriter) publish(id videoid.ID, payloadBytes int64, checkEntry func(*mutation) error) error {
	v := b.volume
	if err := v.checkWritable(); err != nil {
		return err
	}
	if err := errors.Join(b.file.SyncData(), v.syncEntries()); err != nil {
		return v.handleError(err)
	}
	if err := v.checkExists(b.name.String()); err != nil {
		return v.handleOpenError(err)
	}
	return b.store.mutateVideos([]videoid.ID{id}, func(m *mutation) error {
		if err := cmp.Or(checkEntry(m), v.checkHealthy()); err != nil {
			return err
		}
		link := location{kind: KindReplica, payloadBytes: uint32(payloadBytes), blob: b.name.number}
		queued := m.queueRecord(m.videos[0], slices.Index(m.volumes, v), link.getHeader(id), nil)
		m.commitAndSupersede()
		return queued.err
	})
}

func (b *blobWriter) close(shouldRemove bool) {
	if b.volume.checkWritable() != nil { // One goroutine per open blob at most: none is created during a stall.
		go b.closeFile(shouldRemove)
	} else {
		b.closeFile(shouldRemove)
	}
}

func (b *blobWriter) closeFile(shouldRemove bool) {
	closeQuietly(b.file)
	b.volume.space.pendingBytes.Add(-b.pendingBytes)
	if shouldRemove && b.volume.isHealthy() { // Otherwise the next Open removes it, unless it is linked.
		_ = b.volume.handleError(b.volume.removeFile(b.name.String()))
	}
}

// WriteAt implements Staged.
func (r *stagedReplica) WriteAt(data []byte, offset int64) error {
	if offset < 0 || offset%videoid.ChunkBytes != 0 || offset > MaxPayloadBytes-int64(len(data)) {
		return fmt.Errorf("write staged replica: %w: offset=%d length=%d", ErrInvalid, offset, len(data))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.blob == nil {
		return errStagingEnded
	}
	wholeBytes := len(data) / blockBytes * blockBytes
	if err := r.writeWithOverflow(data[:wholeBytes], offset); err != nil {
		return fmt.Errorf("write staged replica: offset=%d length=%d: %w", offset, len(data), err)
	}
	if wholeBytes < len(data) {
		r.partialBlock, r.partialOffset = slices.Clone(data[wholeBytes:]), offset+int64(wholeBytes)
	}
	if len(data) > 0 {
		r.pieceBytes[offset] = int64(len(data))
	}
	return nil
}

// writeWithOverflow moves the replica to another volume if its own fills up. Only then is it copied.
func (r *stagedReplica) writeWithOverflow(data []byte, offset int64) error {
	err := r.blob.writeBlocks(data, offset)
	if !errors.Is(err, ErrFull) {
		return err
	}
	target, err := r.store.createBlob(r.blob.volume, r.blob.pendingBytes+getStoredBytes(int64(len(data))))
	if err != nil {
		return err
	}
	if err := r.copyBlocks(target); err != nil {
		target.close(true)
		return err
	}
	r.blob.close(true)
	r.blob = target
	return target.writeBlocks(data, offset)
}

func (r *stagedReplica) copyBlocks(target *blobWriter) error {
	source := extent{payloadBytes: MaxPayloadBytes, seed: r.blob.seed}
	for start, length := range r.pieceBytes {
		for offset, end := start, start+length/blockBytes*blockBytes; offset < end; offset += transferBytes {
			data, err := source.readRange(r.blob.file, offset, min(transferBytes, end-offset))
			if err != nil {
				return r.blob.volume.handleError(err)
			}
			if err := target.writeBlocks(data, offset); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckStagedPieces returns ErrInvalid unless the writes of a Staged, given as lengths by offset, cover
// exactly the video, and the payload with its trailer is within MaxPayloadBytes.
func CheckStagedPieces(pieceBytes map[int64]int64, id videoid.ID, trailerBytes int) error {
	end := int64(0)
	for _, offset := range slices.Sorted(maps.Keys(pieceBytes)) {
		if offset != end {
			return fmt.Errorf("%w: writes leave a gap or overlap: offset=%d expectedOffset=%d", ErrInvalid, offset, end)
		}
		end += pieceBytes[offset]
	}
	if end != id.GetSizeBytes() || end+int64(trailerBytes) > MaxPayloadBytes {
		return fmt.Errorf("%w: writtenBytes=%d expectedBytes=%d trailerBytes=%d", ErrInvalid, end, id.GetSizeBytes(), trailerBytes)
	}
	return nil
}

// Commit implements Staged.
func (r *stagedReplica) Commit(id videoid.ID, trailer []byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.blob == nil {
		return errStagingEnded
	}
	err := r.finishBlob(id, trailer)
	if err == nil {
		err = r.blob.publish(id, id.GetSizeBytes()+int64(len(trailer)), func(m *mutation) error {
			if m.videos[0].findKind(KindTombstone) >= 0 {
				return ErrDeleted
			}
			return nil
		})
	}
	r.blob.close(err != nil)
	r.blob = nil
	if err != nil {
		return fmt.Errorf("commit staged replica: video=%s: %w", id.GetLabel(), err)
	}
	return nil
}

func (r *stagedReplica) finishBlob(id videoid.ID, trailer []byte) error {
	if err := CheckStagedPieces(r.pieceBytes, id, len(trailer)); err != nil {
		return err
	}
	lastOffset := id.GetSizeBytes() / blockBytes * blockBytes
	if r.partialOffset != lastOffset || lastOffset == id.GetSizeBytes() {
		r.partialBlock = nil // It belongs to a write that was repeated with another length.
	}
	if lastOffset+int64(len(r.partialBlock)) != id.GetSizeBytes() {
		return fmt.Errorf("%w: a write was repeated with another length", ErrInvalid)
	}
	return r.writeWithOverflow(append(r.partialBlock, trailer...), lastOffset)
}

// Abort implements Staged.
func (r *stagedReplica) Abort() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.blob != nil {
		r.blob.close(true)
		r.blob = nil
	}
}
