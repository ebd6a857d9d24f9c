package admission

import "context"

// Window is a Gate of its own, for the resolver's blocking searches.
type Window struct{ gate *Gate }

// NewWindow returns a Window with no active operation.
func NewWindow() *Window { return &Window{NewGate()} }

// Run is Gate.RunOperation.
func (window *Window) Run(ctx context.Context, operation Operation, fetch func() error) error {
	return window.gate.RunOperation(ctx, GetClass(operation.Priority, false), operation, fetch)
}

// HasRoom is Gate.HasRoom.
func (window *Window) HasRoom(precedingBytes int64) bool {
	return window.gate.HasRoom(ClassStarted, precedingBytes)
}

// IsCongested is Gate.IsCongested.
func (window *Window) IsCongested() bool { return window.gate.IsCongested(ClassStarted) }
