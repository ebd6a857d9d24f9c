package admission

import "testing"

func TestOperationThatPanicsLeavesTheWindow(t *testing.T) {
	window := NewWindow()
	defer func() {
		if cause := recover(); cause == nil || !window.HasRoom(0) {
			t.Errorf("cause=%v hasRoom=%t", cause, window.HasRoom(0))
		}
	}()
	_ = window.Run(t.Context(), Operation{SizeBytes: maxLimitBytes}, func() error { panic("injected") })
}
