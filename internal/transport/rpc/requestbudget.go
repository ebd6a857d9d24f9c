package rpc

import "fmt"

const (
	// Requests above maxUnbudgetedBytes share requestBudgetBytes, from their first frame until their handler returns.
	// That holds two of the largest fragments, so one hung sender blocks no other.
	maxUnbudgetedBytes = 32 << 20
	requestBudgetBytes = 704 << 20
)

// errRequestBudget is recognized by its text. It is the only answer that can precede the end of its request.
var errRequestBudget = fmt.Errorf("%w: the peer has no memory for another large request", ErrQueueFull)

// admitRequest reserves the memory of a message whose first header has arrived, or refuses its call.
func (source *inbound) admitRequest(request *message) (isAdmitted bool) {
	if request.messageBytes <= maxUnbudgetedBytes {
		return true
	}
	if !source.transport.requestBudget.TryAcquire(int64(request.messageBytes)) {
		source.sendError(nil, request.callID, errRequestBudget)
		return false
	}
	request.budget = source.transport.requestBudget
	return true
}

// releaseBudget ends the reservation of admitRequest, if there is one.
func (request *message) releaseBudget() {
	if request.budget != nil {
		request.budget.Release(int64(request.messageBytes))
	}
}
