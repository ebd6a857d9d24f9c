package blobstore

import "syscall"

// An fdatasync after an append also allocates blocks and writes the inode. One that overwrites does
// neither, and takes about 40% less CPU and time: see journal/small-writes.md. So a log that makes
// many short commits writes zeros ahead of its end. Replay skips them like a torn tail.
const (
	maxPaddingBytes = 1 << 20
	// maxShortCommitBytes is the size above which a commit gains less than writing it twice costs.
	maxShortCommitBytes = 128 << 10
	// paddedCommitCount is the number of commits like the current one that a padding provides for.
	paddedCommitCount = 32
	// minShortCommitCount more short than long commits precede any padding.
	minShortCommitCount = 16
)

// extendPadding follows the write of a commit that ends at end, and shares its fdatasync.
func (l *segmentLog) extendPadding(end int64) error {
	commitBytes := end - int64(l.end.Offset)
	if commitBytes > maxShortCommitBytes {
		l.shortCommitCount = max(0, l.shortCommitCount-1)
		return nil
	}
	l.shortCommitCount = min(l.shortCommitCount+1, 2*minShortCommitCount)
	// A full segment is sealed without padding, and a short one at most doubles.
	paddingBytes := min(maxPaddingBytes, paddedCommitCount*max(commitBytes, pageBytes), end, l.volume.space.getSegmentBytes()-end)
	if end <= l.paddedEnd.Load() || l.shortCommitCount <= minShortCommitCount || paddingBytes <= 0 || !l.volume.space.isDiskAmple() {
		return nil
	}
	l.paddedEnd.Store(end + paddingBytes)
	zeros := acquireBuffer(int(paddingBytes))
	defer releaseBuffer(zeros)
	clear(*zeros)
	if _, err := l.file.WriteAt(*zeros, end); !isOutOfSpace(err) { // The commit needs no padding.
		return err
	}
	return nil
}

// removePadding runs as the leader. If it fails or is lost in a crash, the zeros are garbage after the next Open.
func (l *segmentLog) removePadding() {
	if l.paddedEnd.Swap(0) > int64(l.end.Offset) && l.volume.isHealthy() {
		l.shortCommitCount = 0
		_ = l.truncateToEnd()
	}
}

func (l *segmentLog) truncateToEnd() error {
	return syscall.Ftruncate(int(l.file.Fd()), int64(l.end.Offset))
}
