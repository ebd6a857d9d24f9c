// Package workclass is the one order of a node's work. Every queue serves a lower Class first, and an overloaded node
// refuses a higher one first.
package workclass

import "context"

// Class is a kind of work.
type Class uint8

// The classes, in order of priority.
const (
	Control    Class = iota // Pings and tombstones, which are never refused.
	Hot                     // A read from a cache or a replica, or of a popular video.
	FirstChunk              // The first chunk of a cold view that has been admitted.
	Started                 // The rest of that view.
	NewCold                 // A cold view before its admission.
	Upload
	Background // Repair and demotion.
	Batch      // A read whose client has asked for spare capacity only.
	Count
)

// String returns the class's label in metrics.
func (class Class) String() string {
	return [Count]string{"control", "hot", "first_chunk", "started", "new_cold", "upload", "background", "batch"}[class]
}

type batchKey struct{}

// WithBatch returns a context whose reads have the class Batch.
func WithBatch(ctx context.Context) context.Context { return context.WithValue(ctx, batchKey{}, true) }

// IsBatch reports whether ctx derives from WithBatch.
func IsBatch(ctx context.Context) bool { return ctx.Value(batchKey{}) != nil }
