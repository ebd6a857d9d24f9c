// Package workclass is the one order of a node's work. Every queue serves a lower Class first, and an overloaded node
// refuses a higher one first.
package workclass

import "context"

// Class is a kind of work.
type Class uint8

// The classes, in order of priority.
const (
	Control    Class = iota // Pings and deletions, which are never refused.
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

type contextKey struct{}

// WithClass returns a context whose reads have class: Batch, or Started for a view that must not be refused.
func WithClass(ctx context.Context, class Class) context.Context {
	return context.WithValue(ctx, contextKey{}, class)
}

// HasClass reports whether WithClass has given ctx class.
func HasClass(ctx context.Context, class Class) bool { return ctx.Value(contextKey{}) == class }
