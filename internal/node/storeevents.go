package node

import (
	"sync"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// storeEventHandler is the part of datapath.Node that the store's callbacks use.
type storeEventHandler interface {
	HandleLoss(keys []blobstore.Key)
	HandleVolumeChange()
}

// storeEventQueue keeps the events that the store reports before the data path exists. The data path may have loaded
// its tables before such an event, and would otherwise vouch for records that are lost.
type storeEventQueue struct {
	mutex   sync.Mutex
	handler storeEventHandler
	pending []func(storeEventHandler)
}

func (queue *storeEventQueue) reportLoss(keys []blobstore.Key) {
	queue.dispatchEvent(func(handler storeEventHandler) { handler.HandleLoss(keys) })
}

func (queue *storeEventQueue) reportVolumeChange() {
	queue.dispatchEvent(storeEventHandler.HandleVolumeChange)
}

func (queue *storeEventQueue) dispatchEvent(deliver func(storeEventHandler)) {
	queue.mutex.Lock()
	handler := queue.handler
	if handler == nil {
		queue.pending = append(queue.pending, deliver)
	}
	queue.mutex.Unlock()
	if handler != nil {
		deliver(handler)
	}
}

// setHandler returns once handler has received the earlier events.
func (queue *storeEventQueue) setHandler(handler storeEventHandler) {
	queue.mutex.Lock()
	pending := queue.pending
	queue.handler, queue.pending = handler, nil
	queue.mutex.Unlock()
	for _, deliver := range pending {
		deliver(handler)
	}
}
