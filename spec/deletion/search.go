package deletion

import "slices"

// Result is the outcome of a search.
type Result struct {
	StateCount int
	// Trace is a shortest sequence of steps that leads to a state with the searched property, or nil.
	Trace []string
}

// FindMissedDeadline searches for a state in which a connected gateway serves the video after the deadline of its deletion.
func FindMissedDeadline(model Model) Result {
	return searchStates(model.listSteps(), model.missesDeadline)
}

// FindLookup searches for a state in which a read waits for a lookup.
func FindLookup(model Model) Result { return searchStates(model.listSteps(), model.needsLookup) }

// searchStates visits the reachable states in breadth-first order, until one has the property.
func searchStates(steps []step, hasProperty func(*state) bool) Result {
	type visit struct {
		state                  state
		parentIndex, stepIndex int32
	}
	visits, isVisited := []visit{{}}, map[state]bool{{}: true}
	var next state
	for index := 0; index < len(visits); index++ {
		if hasProperty(&visits[index].state) {
			trace := []string{}
			for ; index > 0; index = int(visits[index].parentIndex) {
				trace = append(trace, steps[visits[index].stepIndex].name)
			}
			slices.Reverse(trace)
			return Result{StateCount: len(visits), Trace: trace}
		}
		for stepIndex, candidate := range steps {
			next = visits[index].state
			if !candidate.isEnabled(&next) {
				continue
			}
			candidate.apply(&next)
			next.clearUnusedFields()
			if !isVisited[next] {
				isVisited[next] = true
				visits = append(visits, visit{next, int32(index), int32(stepIndex)})
			}
		}
	}
	return Result{StateCount: len(visits)}
}
