package readtrace

import "context"

// ContextKey is the key under which a context.Context holds the *Trace of its read.
type ContextKey struct{}

// GetTrace returns the Trace of ctx, or nil. Only the read's own goroutine may use it.
func GetTrace(ctx context.Context) *Trace {
	trace, _ := ctx.Value(ContextKey{}).(*Trace)
	return trace
}
