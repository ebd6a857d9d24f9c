package checker

import (
	"context"
	"fmt"
	"net/http"
	"reflect"
	"slices"

	"golang.org/x/sync/errgroup"
)

// videoPlacement is what the checker needs of GET /v1/videos/{id}/placement.
type videoPlacement struct {
	Tier                string
	DataFragments       int `json:"data_fragments"`
	TotalFragments      int `json:"total_fragments"`
	Replicas, Fragments []recordLocation
	UnreachableHolders  []recordLocation `json:"unreachable_holders"`
}

type recordLocation struct {
	Node, Region string
	Index        int
}

// maySurviveBudget reports false only if, without stoppedNode, some region plus two machines make the video unreadable.
func (placement *videoPlacement) maySurviveBudget(stoppedNode string) bool {
	for _, lost := range slices.Concat(placement.Replicas, placement.Fragments, []recordLocation{{}}) {
		isLost := func(record recordLocation) bool { return record.Region == lost.Region || record.Node == stoppedNode }
		spareFailureCount := maxFailedMachines - len(slices.DeleteFunc(slices.Clone(placement.Replicas), isLost))
		fragmentCount, singleCount := countFragments(slices.DeleteFunc(slices.Clone(placement.Fragments), isLost))
		if spareFailureCount >= 0 && fragmentCount-min(spareFailureCount, singleCount) < placement.DataFragments {
			return false
		}
	}
	return true
}

// countFragments returns the number of distinct fragments, and of those with only one copy.
func countFragments(fragments []recordLocation) (distinctCount, singleCount int) {
	copyCounts := map[int]int{}
	for _, fragment := range fragments {
		copyCounts[fragment.Index]++
	}
	for _, copyCount := range copyCounts {
		if copyCount == 1 {
			singleCount++
		}
	}
	return len(copyCounts), singleCount
}

// findFalseClaim returns the claim of status that placement contradicts, or "".
func (status clusterStatus) findFalseClaim(placement *videoPlacement) string {
	const targetReplicaCount = 6
	fragmentCount, _ := countFragments(placement.Fragments)
	switch {
	case status.UnassessedGroups+status.AtRiskVideos > 0 || len(placement.UnreachableHolders) > 0,
		placement.Tier == "hot" && len(placement.Replicas) >= targetReplicaCount,
		placement.Tier != "hot" && fragmentCount == placement.TotalFragments:
		return ""
	case status.DegradedVideos == 0:
		return "degraded_videos=0"
	case !placement.maySurviveBudget(""):
		return "at_risk_videos=0"
	}
	for _, node := range status.Nodes {
		if node.IsSafeToStop && !placement.maySurviveBudget(node.Name) {
			return "safe_to_stop=true for node=" + node.Name
		}
	}
	return ""
}

// fetchPlacements returns one placement per video, or nil after a failed request.
func (c *client) fetchPlacements(ctx context.Context, node string, videos []video) []*videoPlacement {
	placements := make([]*videoPlacement, len(videos))
	var requests errgroup.Group
	requests.SetLimit(auditConcurrency)
	for index, target := range videos {
		requests.Go(func() error {
			url, placement := c.nodes.getNode(node).AdminURL+"/v1/videos/"+target.id+"/placement", &videoPlacement{}
			if c.sendForJSON(ctx, &Event{}, http.MethodGet, url, nil, placement) {
				placements[index] = placement
			}
			return nil
		})
	}
	_ = requests.Wait() // Each outcome is in placements.
	return placements
}

// auditVerdict compares status with the placements of videos, and returns an event for each contradiction. A demotion
// may have changed a placement since, so it counts only if it is the same before and after a second such status.
func (c *client) auditVerdict(ctx context.Context, node string, status clusterStatus, videos []video) (contradictions []Event) {
	if status.UnassessedGroups+status.AtRiskVideos > 0 {
		return nil
	}
	startedAt := c.getTime()
	var suspects []video
	var earlier []*videoPlacement
	for index, placement := range c.fetchPlacements(ctx, node, videos) {
		if placement != nil && status.findFalseClaim(placement) != "" {
			suspects, earlier = append(suspects, videos[index]), append(earlier, placement)
		}
	}
	if len(suspects) == 0 {
		return nil
	}
	status, err := c.getStatus(ctx, node)
	if err != nil {
		return nil // The caller's next status reports it.
	}
	for index, placement := range c.fetchPlacements(ctx, node, suspects) {
		if claim := status.findFalseClaim(earlier[index]); claim != "" && reflect.DeepEqual(placement, earlier[index]) {
			contradictions = append(contradictions, Event{
				Operation: OperationVerdict, Start: startedAt, End: c.getTime(), Node: node, Error: fmt.Sprintf("%s, but video=%d has placement=%+v", claim, suspects[index].index, *placement),
			})
		}
	}
	return contradictions
}
