package admission

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// GetClass returns the class with which a fetch asks for admission.
func GetClass(request *wire.ReadChunksRequest) workclass.Class {
	switch {
	case request.IsBatch:
		return workclass.Batch
	case request.IsHot:
		return workclass.Hot
	case request.Priority == wire.PriorityStarted:
		return workclass.Started
	case request.Priority == wire.PriorityNew:
		return workclass.NewCold
	}
	return workclass.Background
}

// GetJobClass returns the class of the jobs of an admitted fetch. isCold says that its bytes are from a stripe.
func GetJobClass(request *wire.ReadChunksRequest, isCold bool) workclass.Class {
	switch class := GetClass(request); {
	case class > workclass.NewCold:
		return class
	case !isCold:
		return workclass.Hot
	case class == workclass.NewCold:
		return workclass.FirstChunk
	default:
		return class
	}
}

// messageCostBytes is what the messages of a rebuild cost, in video bytes that take as much CPU time.
const messageCostBytes = videoid.SmallBytes / 2

// Operation is one exchange with other nodes.
type Operation struct {
	Priority  wire.Priority
	SizeBytes int64
	// FollowingBytes is what admitting the operation commits to besides: the rest of a new stream.
	FollowingBytes int64
	// TargetLatency is the latency above which the operation has met a queue.
	TargetLatency time.Duration
	// IsLocal says that the operation itself is expected to need no link between regions.
	IsLocal bool
}

func (operation Operation) getCost() int64 { return operation.SizeBytes + messageCostBytes }

type ticketState uint8

const (
	ticketIdle ticketState = iota
	ticketQueued
	ticketGranted
)

// Ticket is one reservation of bytes, embedded in its owner. After a wait, Task is posted to Loop, with Err set if the
// ticket was refused. From Gate.ReserveBytes until the ticket is granted or its Task runs, the gate owns its fields.
type Ticket struct {
	Class     workclass.Class
	Operation Operation
	Loop      *eventloop.Loop
	Task      eventloop.Task
	Err       error

	state          ticketState
	window         *window
	queuedAt       time.Time
	previous, next *Ticket
}

// ticketQueue is a first-in, first-out list that allocates nothing.
type ticketQueue struct {
	front, back *Ticket
	length      int
	costBytes   int64
}

func (queue *ticketQueue) pushTicket(ticket *Ticket) {
	ticket.previous = queue.back
	if queue.back == nil {
		queue.front = ticket
	} else {
		queue.back.next = ticket
	}
	queue.back = ticket
	queue.length++
	queue.costBytes += ticket.Operation.getCost()
}

func (queue *ticketQueue) removeTicket(ticket *Ticket) {
	if ticket.previous == nil {
		queue.front = ticket.next
	} else {
		ticket.previous.next = ticket.next
	}
	if ticket.next == nil {
		queue.back = ticket.previous
	} else {
		ticket.next.previous = ticket.previous
	}
	ticket.previous, ticket.next = nil, nil
	queue.length--
	queue.costBytes -= ticket.Operation.getCost()
}

// getWaitTime returns for how long the front of the queue has waited.
func (queue *ticketQueue) getWaitTime(now time.Time) time.Duration {
	if queue.front == nil {
		return 0
	}
	return now.Sub(queue.front.queuedAt)
}
