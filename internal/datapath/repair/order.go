package repair

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/datapath/partialsum"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// orderTasks sorts tasks by compareTasks. Equally urgent fragments form runs of one batch each, in blobstore.CompareLogOrder.
// So each source reads a run from one disk, with one seek if its log is ordered, and this node writes it with one commit.
// The runs and the replicas have a random order, so all disks work, and nodes that lack the same videos start with different ones.
func orderTasks(tasks []task, getCodec func(group uint32) *erasure.Codec) {
	rand.Shuffle(len(tasks), func(left, right int) { tasks[left], tasks[right] = tasks[right], tasks[left] })
	slices.SortStableFunc(tasks, func(left, right task) int {
		if order := compareTasks(left, right); order != 0 || left.kind == blobstore.KindReplica {
			return order
		}
		return blobstore.CompareLogOrder(left.id, right.id)
	})
	var runBytes int64
	for index, first := 0, 0; index < len(tasks); index++ {
		item := &tasks[index]
		if item.kind == blobstore.KindReplica {
			continue
		}
		if index == 0 || compareTasks(tasks[first], *item) != 0 || index-first == maxBatchTaskCount ||
			runBytes+countInseparableBytes(tasks, index, getCodec) > partialsum.MaxCallBytes {
			first, runBytes, item.run = index, 0, rand.Uint32()
		}
		runBytes += getRecordBytes(getCodec, item)
		item.run = tasks[first].run
	}
	slices.SortStableFunc(tasks, func(left, right task) int { return cmp.Or(compareTasks(left, right), cmp.Compare(left.run, right.run)) })
}

// countInseparableBytes returns the bytes that a run needs to take tasks[index]. If that is the first of its bucket, they
// are those of the bucket, because each further part of it costs every source a seek.
func countInseparableBytes(tasks []task, index int, getCodec func(group uint32) *erasure.Codec) (sizeBytes int64) {
	isInBucket := func(other *task) bool {
		return getBucketKey(other.id, other.kind) == getBucketKey(tasks[index].id, tasks[index].kind) && compareTasks(*other, tasks[index]) == 0
	}
	if isInBucket(&tasks[index-1]) {
		return getRecordBytes(getCodec, &tasks[index])
	}
	for next := index; next < len(tasks) && isInBucket(&tasks[next]) && sizeBytes <= partialsum.MaxCallBytes; next++ {
		sizeBytes += getRecordBytes(getCodec, &tasks[next])
	}
	return sizeBytes
}
