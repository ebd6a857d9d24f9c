package admission

import "time"

// The share of new views that are refused rises from 0 at toleratedDiskBacklog to 1 at maxDiskBacklog. Hard disks that
// are 80% busy seldom reach the first.
const (
	toleratedDiskBacklog = 120 * time.Millisecond
	maxDiskBacklog       = 220 * time.Millisecond
)

// HasDiskTime reports whether a new view may start on disks that have backlog of clients' requests. key is the hash of
// the video, so a second resolver decides as the first did.
func HasDiskTime(backlog time.Duration, key uint64) bool {
	return backlog <= toleratedDiskBacklog+time.Duration(key%uint64(maxDiskBacklog-toleratedDiskBacklog))
}
