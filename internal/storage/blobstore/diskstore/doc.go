// Package diskstore implements blobstore.Store on the disks of one node.
//
// Each directory is a volume: an append-only log of segment files (package logformat), one blob file per staged
// replica (staged.go), and an index that maps a video to its records (index.go). The log is authoritative. The
// index is a checkpoint in Pebble plus the changes since then in memory; a restart replays those from the tail
// of the log, and a lost index is a tail that starts at zero.
//
// Invariants:
//
//  1. A record enters the index, and is acknowledged, only after its fdatasync succeeded. Replay
//     reads the disk, not the page cache (volumedir/pagecache.go).
//  2. A record's bytes are reclaimed only after the record that supersedes it is fsynced, and a
//     segment is unlinked only after a checkpoint that has no use for it.
//  3. All records of one video and kind are on one volume, and a tombstone is the video's only record
//     on any volume. So digests add up across volumes, and a read stops at its first hit. A crash or a
//     returning volume can break this; reconcile.go restores it before the volume serves.
//  4. A video's index entries change only under its lock (videolocks.go). Readers take no such lock:
//     after a failed checksum they check under the lock whether the record has moved.
//  5. Only bytes that proved wrong, absent or unreadable on a working disk (package badsector) cost a
//     record. Any other I/O error fails the volume and deletes nothing.
//  6. A copy is dropped in favor of another only if that one was just fsynced or verified.
//  7. A stalled volume (stall.go) hides no record until it fails. An operation that needs its disk
//     returns ErrStalled, and no other operation waits for it.
//
// Lock order: fileValue.writeMutex, DiskStore.mutationGate, video locks, nodeState.mutex, the log, index.mutex.
package diskstore
