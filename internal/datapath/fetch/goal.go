// Package fetch gets one range of a video from other nodes, for a gateway or for a resolver.
//
// Machine decides whom to ask, when to hedge and when to retry. It does no I/O and reads no clock. Fetch drives it
// on an event loop. A round of the machine passes through these states:
//
//	gateway:   locate -> delegate                           -> verify
//	resolver:  locate -> search -> head -> gather -> search -> verify
//
//	locate    replicas.go  asks this region's replica candidates
//	delegate  delegate.go  asks the video's resolver
//	search    replicas.go  asks the other regions' candidates
//	head      head.go      asks the holders of the heads, if they cover the range
//	gather    gather.go    asks the holders for shards
//	verify    verify.go    decodes the shards, and checks the bytes against the ID
//
// Each state that asks other nodes is a list of sources under the one hedge rule of plan.go. machine.go has the one
// retry rule.
//
// Invariants:
//   - An answer has only bytes that this node has verified against their ID.
//   - A resolver sends only requests that are answered from a disk, so no two nodes wait on each other.
//   - An answer has the lowest generation of its sources, and none later than that in which its round began.
//   - A panic fails only its own fetch (panic.go).
package fetch

import (
	"errors"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/readtrace"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// DiskTimeout bounds a call whose handler only reads its node's disks. Transfer time does not count.
	DiskTimeout = 3500 * time.Millisecond
	// backgroundTimeout replaces DiskTimeout for the fetches that no client waits for.
	backgroundTimeout = 30 * time.Second
	// ResolverTimeout only ends a call that a resolver has lost. It is long, because a resolver behind a full link
	// queues ranges, and gives up by itself when its holders make no progress.
	ResolverTimeout = 2 * time.Minute
	// StartTimeout bounds the wait for a read's first chunk, so that a client gets its 503 within 5 s.
	StartTimeout = 4 * time.Second
)

var (
	// ErrStartTimeout ends a read that has sent nothing to its client within StartTimeout.
	ErrStartTimeout = fmt.Errorf("the first chunk did not arrive within startTimeout=%v, so its holders are slow, or %w",
		StartTimeout, wire.ErrOverloaded)
	// errAbsent gives 503 and never 404: the cluster key has signed the ID, and the video may be imported or return later.
	errAbsent = fmt.Errorf("no reachable holder has a record of the video, so it is not imported yet, or is lost: %w",
		wire.ErrMissing)
	// errUnknownGroup is retried, because a newer map may have the group.
	errUnknownGroup = fmt.Errorf("the cluster map lacks the video's group, so it is not imported yet: %w", wire.ErrMissing)
)

// IsFinal reports whether trying another source after err would be wrong or harmful.
func IsFinal(err error) bool {
	return err == nil || errors.Is(err, videoid.ErrDeleted) || errors.Is(err, wire.ErrOverloaded)
}

// Role selects the states of a fetch.
type Role uint8

const (
	// RoleGateway asks this region's candidates and then a resolver, which may be this node. It retries.
	RoleGateway Role = iota
	// RoleResolver asks only disks. It makes one round, because its caller retries.
	RoleResolver
	// RoleLocator is the first state of RoleGateway alone. For a cold video it fails, and its answer has the route.
	RoleLocator
)

// Goal describes a fetch.
type Goal struct {
	// Request has the range, its priority and the chunks that follow it. A resolver also uses IsCommitted, IsHot and
	// IsHedge, and a gateway CanJoinTree.
	Request wire.ReadChunksRequest
	Role    Role
	// IsProbe makes even a gateway ask the disks itself, and requires a manifest from as many fragments as a rebuild needs.
	IsProbe bool
	// HasOwnDiskBacklog says that clients' requests wait for this node's capacity disks.
	HasOwnDiskBacklog bool
	// HasHint says that the node Hint has a replica.
	HasHint bool
	Hint    clustermap.NodeIndex
	// IsContinuation says that the client already has a part of its response, so the resolver may have read ahead.
	IsContinuation bool
	// Route is that of the answer for the stream's previous range, or zero.
	Route Route
	// Timeout, unless it is 0, ends the fetch that long after its start. Except for wire.PriorityNew, it applies only once
	// a resolver or a round has failed: a later slice of a view waits for a full link, but not for unreachable holders.
	Timeout time.Duration
}

// Route is what a candidate without a replica says of a video. Its fields are those of wire.ReadChunksResponse.
type Route struct {
	IsCommitted, IsStripeUnreachable bool
	// MayBeHot says that the video is popular, or that a primary, which may have a replica, has yet to answer.
	MayBeHot    bool
	RepeatedEnd int

	hasResolver, hasLateResolver bool
	resolver                     clustermap.NodeIndex
	lateResolver                 clustermap.NodeIndex // The last resolver that lost against a hedge.
	expiresAt                    time.Duration        // From then on, a candidate is asked again.
}

// Answer is the outcome of a fetch.
type Answer struct {
	// Span is verified, and its receiver releases it. It is empty unless Err is nil.
	Span  localstore.Span
	Err   error
	Route Route
	// IsRebuilt says that this node has decoded Span as the video's resolver, for a client or a promotion.
	IsRebuilt bool
	// Class is that of the fetch at its end, and of further work on Span.
	Class workclass.Class
	// Reservation is the gateway's memory for the first chunk of Span. Its one receiver releases it.
	Reservation Reservation
	Trace       readtrace.Trace
}

// MoveTo passes the answer and its references to target, whose slices it reuses.
func (answer *Answer) MoveTo(target *Answer) {
	chunks := append(target.Span.Chunks[:0], answer.Span.Chunks...)
	owners := append(target.Span.Owners[:0], answer.Span.Owners...)
	*target = *answer
	target.Span.Chunks = chunks
	target.Span.Owners = owners
}

// Release drops the answer's references, and leaves it without chunks.
func (answer *Answer) Release() {
	answer.releaseChunks()
	answer.Reservation.Release()
}

func (answer *Answer) releaseChunks() {
	answer.Span.Release()
	// A stalled stream keeps its answer, whose unused elements would keep the buffers from the garbage collector.
	clear(answer.Span.Chunks)
	clear(answer.Span.Owners)
	answer.Span.Chunks = answer.Span.Chunks[:0]
	answer.Span.Owners = answer.Span.Owners[:0]
}
