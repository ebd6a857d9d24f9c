package blobstore

import (
	"time"

	"github.com/coralreel/coralreel/internal/platform/diskqueue"
)

// AssumeHardDisks makes every volume measure the latency of a hard disk. Quick reads undo that gradually.
func (store *DiskStore) AssumeHardDisks() {
	for _, volume := range store.volumes.Load().volumes {
		for !volume.diskQueue.HasSeekLatency() {
			request := diskqueue.Request{Class: diskqueue.ClassBackground}
			volume.diskQueue.BeginRequest(&request)
			time.Sleep(20 * time.Millisecond)
			volume.diskQueue.EndRequest(&request)
		}
	}
}
