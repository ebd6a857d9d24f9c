package deletion

import "github.com/coralreel/coralreel/spec/statespace"

// FindMissedDeadline searches for a state in which a connected gateway serves the video after the deadline of its deletion.
func FindMissedDeadline(model Model) statespace.Result {
	return model.buildSpace().FindState(model.missesDeadline)
}

// FindLookup searches for a state in which a read waits for a lookup.
func FindLookup(model Model) statespace.Result {
	return model.buildSpace().FindState(model.needsLookup)
}

func (model Model) buildSpace() statespace.Space[state] {
	space := statespace.Space[state]{Normalize: (*state).clearUnusedFields}
	for _, step := range model.listSteps() {
		space.Steps = append(space.Steps, statespace.NewStep(step.name, step.isEnabled, step.apply))
	}
	return space
}
