// Package statespace searches the reachable states of a model exhaustively.
package statespace

import "slices"

// Step is one transition. It is possible in the states for which IsEnabled holds.
type Step[State any] struct {
	Name      string
	IsEnabled func(current *State) bool
	Apply     func(next *State)
}

// NewStep returns the Step with these fields. A nil isEnabled enables it in every state.
func NewStep[State any](name string, isEnabled func(current *State) bool, apply func(next *State)) Step[State] {
	if isEnabled == nil {
		isEnabled = func(*State) bool { return true }
	}
	return Step[State]{Name: name, IsEnabled: isEnabled, Apply: apply}
}

// Space defines the reachable states.
type Space[State comparable] struct {
	Initial State
	Steps   []Step[State]
	// Normalize runs after each step. It merges equivalent states.
	Normalize func(next *State)
}

// Result is the outcome of a search.
type Result struct {
	StateCount int
	// Trace is a shortest sequence of steps that leads to a state with the searched property, or nil.
	Trace []string
}

// FindState visits the reachable states in breadth-first order, until one has the property.
func (space Space[State]) FindState(hasProperty func(*State) bool) Result {
	type visit struct {
		state                  State
		parentIndex, stepIndex int32
	}
	visits, isVisited := []visit{{state: space.Initial}}, map[State]bool{space.Initial: true}
	var current, next State
	for index := 0; index < len(visits); index++ {
		current = visits[index].state
		if hasProperty(&current) {
			trace := []string{}
			for ; index > 0; index = int(visits[index].parentIndex) {
				trace = append(trace, space.Steps[visits[index].stepIndex].Name)
			}
			slices.Reverse(trace)
			return Result{StateCount: len(visits), Trace: trace}
		}
		for stepIndex, step := range space.Steps {
			if !step.IsEnabled(&current) {
				continue
			}
			next = current
			step.Apply(&next)
			space.Normalize(&next)
			if next != current && !isVisited[next] {
				isVisited[next] = true
				visits = append(visits, visit{next, int32(index), int32(stepIndex)})
			}
		}
	}
	return Result{StateCount: len(visits)}
}
