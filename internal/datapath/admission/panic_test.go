package admission

import "testing"

func TestOperationThatPanicsLeavesTheWindow(t *testing.T) {
	gate := NewGate()
	defer func() {
		if cause := recover(); cause == nil || !gate.HasRoom(ClassNewCold, 0) {
			t.Errorf("cause=%v hasRoom=%t", cause, gate.HasRoom(ClassNewCold, 0))
		}
	}()
	_ = runCold(t.Context(), gate, Operation{SizeBytes: maxLimitBytes}, func() error { panic("injected") })
}
