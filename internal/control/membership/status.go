package membership

import (
	"context"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

const statusTimeout = 1500 * time.Millisecond

// ControllerStatus is the state of the control plane as seen from one node.
type ControllerStatus struct {
	Controllers    []ControllerReport `json:"controllers"`
	ReachableCount int                `json:"reachable_count"`
	Leader         string             `json:"leader,omitempty"`
	// HasQuorum is true if a reachable controller has a leader and the newest map.
	HasQuorum bool `json:"has_quorum"`
	// NewestFormatVersion is that of the reporting node's release.
	NewestFormatVersion clustermap.FormatVersion `json:"newest_format_version,omitempty"`
}

// ControllerReport is one controller's answer, or the reason why there is none.
type ControllerReport struct {
	Name        string `json:"name"`
	Region      string `json:"region"`
	IsReachable bool   `json:"is_reachable"`
	protocol.StateReply
}

// GetControllerStatus asks every controller for its state. It returns within 1.5 s.
func (a *Agent) GetControllerStatus(ctx context.Context) ControllerStatus {
	return a.collectControllerStatus(ctx, 1)
}

// ConfirmControllerStatus is GetControllerStatus for verdicts and alerts. It asks a silent controller twice, as the status does a node.
func (a *Agent) ConfirmControllerStatus(ctx context.Context) ControllerStatus {
	return a.collectControllerStatus(ctx, 2)
}

func (a *Agent) collectControllerStatus(ctx context.Context, maxAttemptCount int) ControllerStatus {
	current := a.GetMap()
	status := ControllerStatus{Controllers: make([]ControllerReport, len(current.Controllers))}
	status.NewestFormatVersion = clustermap.NewestFormatVersion
	var requests sync.WaitGroup
	for index, controller := range current.Controllers {
		requests.Go(func() {
			for attempt := 0; attempt < maxAttemptCount && !status.Controllers[index].IsReachable; attempt++ {
				status.Controllers[index] = a.requestReport(ctx, current, controller)
			}
		})
	}
	requests.Wait()
	needsRecovery := false
	for _, report := range status.Controllers {
		if report.IsReachable {
			status.ReachableCount++
		}
		if report.Leader != "" {
			status.Leader = report.Leader
		}
		needsRecovery = needsRecovery || report.NeedsRecovery
	}
	status.HasQuorum = status.Leader != "" && !needsRecovery
	return status
}

func (a *Agent) requestReport(ctx context.Context, current *clustermap.Map, controller clustermap.Controller) ControllerReport {
	report := ControllerReport{Name: controller.Name, Region: current.Regions[controller.Region]}
	caller, err := a.getCaller()
	if err == nil {
		report.StateReply, err = protocol.Call[protocol.StateReply](ctx, caller, controller.Name, protocol.MethodGetState, statusTimeout, struct{}{})
	}
	if err != nil {
		report.Problem = err.Error()
	}
	report.IsReachable = err == nil
	return report
}
