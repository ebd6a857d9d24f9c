package fetch

import (
	"github.com/coralreel/coralreel/internal/core/workclass"
	"github.com/coralreel/coralreel/internal/datapath/admission"
)

func (machine *Machine) getJobClass() workclass.Class {
	isCold := machine.isRouteCold() || machine.verifiedState == stateGather || machine.verifiedState == stateHead
	return admission.GetJobClass(&machine.goal.Request, isCold)
}
