package rpc

import "fmt"

const (
	// Requests above maxUnbudgetedBytes share requestBudgetBytes, from their first frame until their handler returns.
	maxUnbudgetedBytes = 32 << 20
	requestBudgetBytes = 256 << 20
)

// errRequestBudget is recognized by its text. It is the only answer that can precede the end of its request.
var errRequestBudget = fmt.Errorf("%w: the peer has no memory for another large request", ErrQueueFull)

// getBudgetedBytes returns at most half of the budget, so that one hung sender blocks no other. Only an
// upload.max_bytes above its default causes larger requests.
func (request *message) getBudgetedBytes() int64 {
	return min(int64(request.messageBytes), requestBudgetBytes/2)
}

// admitRequest reserves the memory of a message whose first header has arrived, or refuses its call.
func (source *inbound) admitRequest(request *message) (isAdmitted bool) {
	if request.messageBytes <= maxUnbudgetedBytes {
		return true
	}
	if !source.transport.requestBudget.TryAcquire(request.getBudgetedBytes()) {
		source.sendError(nil, request.callID, errRequestBudget)
		return false
	}
	request.budget = source.transport.requestBudget
	return true
}

// releaseBudget ends the reservation of admitRequest, if there is one.
func (request *message) releaseBudget() {
	if request.budget != nil {
		request.budget.Release(request.getBudgetedBytes())
	}
}
