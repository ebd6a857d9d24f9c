package identity

import "slices"

// Result is the outcome of a search.
type Result struct {
	StateCount int
	// Violation is empty if every reachable state satisfies every invariant.
	Violation string
	// Trace is a shortest sequence of steps that leads to Violation.
	Trace []string
}

// Search visits the reachable states of model in breadth-first order, until one violates an invariant.
func Search(model Model) Result {
	type visit struct {
		state       state
		parentIndex int
		label       string
	}
	visits, isVisited := []visit{{state: newState()}}, map[state]bool{newState(): true}
	for index := 0; index < len(visits); index++ {
		if violation := visits[index].state.findViolation(); violation != "" {
			result := Result{StateCount: len(visits), Violation: violation}
			for ; index > 0; index = visits[index].parentIndex {
				result.Trace = append(result.Trace, visits[index].label)
			}
			slices.Reverse(result.Trace)
			return result
		}
		stepper{Model: model, from: visits[index].state, visit: func(label string, next state) {
			if !isVisited[next] {
				isVisited[next] = true
				visits = append(visits, visit{next, index, label})
			}
		}}.listSteps()
	}
	return Result{StateCount: len(visits)}
}
