package membership

import (
	"context"
	"fmt"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
)

// EnsureGroup returns once this node's map has the placement group that an imported ID names. If the
// cluster has fewer groups, a controller adds the missing ones.
func (a *Agent) EnsureGroup(ctx context.Context, group uint32) error {
	minGroupCount := int(group) + 1
	if len(a.GetMap().Groups) >= minGroupCount {
		return nil
	}
	if _, err := a.submitChange(ctx, protocol.ChangeRequest{MinGroupCount: minGroupCount, Apply: true}); err != nil {
		return fmt.Errorf("add placement groups, which needs a quorum of controllers: minGroupCount=%d: %w", minGroupCount, err)
	}
	return nil
}
