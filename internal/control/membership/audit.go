package membership

import (
	"context"

	"github.com/coralreel/coralreel/internal/platform/audit"
)

// auditRequest records the start of an operator's request, unless it asks only for a plan.
func auditRequest(ctx context.Context, request any, shouldApply bool) {
	operation := audit.GetOperation(ctx)
	if !shouldApply {
		operation.Discard()
		return
	}
	operation.AddRequest(request)
	operation.RecordStart()
}
