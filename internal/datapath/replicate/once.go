package replicate

import (
	"context"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// encodingKey includes the group's version, because acknowledgements count only under one.
type encodingKey struct {
	EncodeTask
	version clustermap.Epoch
}

type runningEncoding struct {
	done   chan struct{}
	result wire.Encoding // Valid once done is closed.
}

// encodeOnce is encodeInPasses, but a task that is already running shares that result. A full link between regions can
// delay an encoding until the next coordinator asks for it too.
func (replicator *Replicator) encodeOnce(ctx context.Context, view peer.View, tasks []EncodeTask,
	isSufficient func(index int, acknowledged, pending clustermap.SlotSet) bool,
) []wire.Encoding {
	getKey := func(task EncodeTask) encodingKey { return encodingKey{task, view.Groups[task.ID.GetGroup()].Version} }
	running := make([]*runningEncoding, len(tasks))
	var ownTasks []EncodeTask
	var ownIndexes []int
	for index, task := range tasks {
		stored, isShared := replicator.runningEncodings.LoadOrStore(getKey(task), &runningEncoding{done: make(chan struct{})})
		if running[index] = stored.(*runningEncoding); !isShared {
			ownTasks, ownIndexes = append(ownTasks, task), append(ownIndexes, index)
		}
	}
	for position, result := range replicator.encodeInPasses(ctx, view, ownTasks, func(position int, acknowledged, pending clustermap.SlotSet) bool {
		return isSufficient(ownIndexes[position], acknowledged, pending)
	}) {
		replicator.runningEncodings.Delete(getKey(ownTasks[position]))
		running[ownIndexes[position]].result = result
		close(running[ownIndexes[position]].done)
	}
	encodings := make([]wire.Encoding, len(tasks))
	for index, awaited := range running {
		<-awaited.done
		encodings[index] = awaited.result
	}
	return encodings
}
