package checker

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

var errNotRepaired = errors.New("the fault budget did not become whole")

// clusterStatus is what the schedule needs of GET /v1/status.
type clusterStatus struct {
	IsFaultBudgetWhole bool `json:"fault_budget_whole"`
	DegradedVideos     int  `json:"degraded_videos"`
	AtRiskVideos       int  `json:"at_risk_videos"`
	UnassessedGroups   int  `json:"unassessed_groups"`
	Totals             struct {
		UnreadyGroups int `json:"unready_groups"`
	}
	Nodes []struct {
		Name          string
		Reachable     bool
		IsSafeToStop  bool `json:"safe_to_stop"`
		FailedVolumes int  `json:"failed_volumes"`
		Disks         []struct{ Class string }
		Settings      struct{ Shared map[string]string }
	}
	ControlPlane struct {
		Controllers []struct{ Name, Problem string }
	} `json:"control_plane"`
}

func (c *client) getStatus(ctx context.Context, node string) (status clusterStatus, err error) {
	var event Event
	if !c.sendForJSON(ctx, &event, http.MethodGet, c.nodes.getNode(node).AdminURL+"/v1/status", nil, &status) {
		return status, fmt.Errorf("get status: node=%s: %s", node, event.Error)
	}
	return status, nil
}

// countCapacityDisks returns the count of one node. All nodes of a local cluster have the same disks.
func (status clusterStatus) countCapacityDisks() (diskCount int) {
	for _, disk := range status.Nodes[0].Disks {
		if disk.Class == "capacity" {
			diskCount++
		}
	}
	return diskCount
}

func (r *runner) waitForRepair(ctx context.Context) error {
	event := Event{Operation: OperationRepair, Start: r.client.getTime()}
	members := r.listMembers()
	err := r.checkRepaired(ctx, members[0])
	for attempt := 1; err != nil && r.client.getTime() < event.Start+repairTimeout && wait.Sleep(ctx, 2*retryInterval); attempt++ {
		err = r.checkRepaired(ctx, members[attempt%len(members)])
	}
	if event.End = r.client.getTime(); err != nil {
		event.Error = err.Error()
	}
	fmt.Fprintf(r.Progress, "%8v waited %v for repair %s\n",
		event.End.Round(time.Second), (event.End - event.Start).Round(time.Millisecond), event.Error)
	r.recorder.add(event)
	if err != nil {
		return errNotRepaired
	}
	return nil
}

// checkRepaired fails unless status reports that the cluster can afford to lose a region plus two machines again.
func (r *runner) checkRepaired(ctx context.Context, node string) error {
	status, err := r.client.getStatus(ctx, node)
	if err != nil {
		return err
	}
	videos, _ := r.library.getVideos()
	if !status.IsFaultBudgetWhole {
		videos = sampleVideos(videos)
	}
	for _, event := range r.client.auditVerdict(ctx, node, status, videos) {
		r.recorder.add(event)
	}
	for _, member := range status.Nodes {
		maxFailedCount := 0
		if slices.ContainsFunc(r.lastingFaults, func(fault step) bool { return fault.targets[0] == member.Name }) {
			maxFailedCount = 1
		}
		if !member.Reachable || member.FailedVolumes > maxFailedCount {
			return fmt.Errorf("node=%s reachable=%t failed_volumes=%d", member.Name, member.Reachable, member.FailedVolumes)
		}
	}
	for _, controller := range status.ControlPlane.Controllers {
		if controller.Problem != "" {
			return fmt.Errorf("controller=%s: %s", controller.Name, controller.Problem)
		}
	}
	if !status.IsFaultBudgetWhole {
		return fmt.Errorf("fault_budget_whole=false degraded_videos=%d unassessed_groups=%d unready_groups=%d",
			status.DegradedVideos, status.UnassessedGroups, status.Totals.UnreadyGroups)
	}
	return nil
}
