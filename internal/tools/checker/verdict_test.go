package checker

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

// listLocations returns width records in each of three regions, without those of missingIndexes.
func listLocations(width int, missingIndexes ...int) (locations []recordLocation) {
	for index := range 3 * width {
		if !slices.Contains(missingIndexes, index) {
			locations = append(locations, recordLocation{Node: fmt.Sprint("node-", index), Region: fmt.Sprint(index / width), Index: index})
		}
	}
	return locations
}

func TestFalseVerdictsAreViolations(t *testing.T) {
	const whole, degraded, atRisk = `{}`, `{"degraded_videos":1}`, `{"degraded_videos":1,"at_risk_videos":1}`
	const safeToStop = `{"degraded_videos":1,"nodes":[{"name":"node-3","safe_to_stop":true}]}`
	for _, testCase := range []struct {
		status        string
		placement     videoPlacement
		expectedClaim string
	}{
		{whole, videoPlacement{Tier: "cold", Fragments: listLocations(3)}, ""},
		{whole, videoPlacement{Tier: "hot", Replicas: listLocations(2)}, ""},
		{whole, videoPlacement{Tier: "cold", Fragments: append(listLocations(3, 0), listLocations(1, 0, 2)...)}, "degraded_videos=0"},
		{whole, videoPlacement{Tier: "hot", Replicas: listLocations(2, 0)}, "degraded_videos=0"},
		{whole, videoPlacement{Tier: "hot", Replicas: listLocations(2, 0), UnreachableHolders: listLocations(1)}, ""},
		{degraded, videoPlacement{Tier: "cold", Fragments: listLocations(3, 0)}, ""},
		{degraded, videoPlacement{Tier: "cold", Fragments: listLocations(3, 0, 3)}, "at_risk_videos=0"},
		{degraded, videoPlacement{Tier: "hot", Replicas: listLocations(2, 0, 3)}, "at_risk_videos=0"},
		{degraded, videoPlacement{Tier: "promoted", Replicas: listLocations(2), Fragments: listLocations(3, 0, 3)}, ""},
		{safeToStop, videoPlacement{Tier: "cold", Fragments: listLocations(3, 0)}, "safe_to_stop=true"},
		{atRisk, videoPlacement{Tier: "cold", Fragments: listLocations(3, 0, 3)}, ""},
	} {
		testCase.placement.DataFragments, testCase.placement.TotalFragments = 3, 9
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/status" {
				fmt.Fprint(writer, testCase.status)
			} else if err := json.NewEncoder(writer).Encode(testCase.placement); err != nil {
				t.Error(err)
			}
		}))
		auditor := newClient(devcluster.State{Nodes: []devcluster.NodeState{{Name: "east-0", AdminURL: server.URL}}})
		status, err := auditor.getStatus(t.Context(), "east-0")
		violations := Check(Record{Events: auditor.auditVerdict(t.Context(), "east-0", status, []video{{id: "id"}})}).Violations
		server.Close()
		if err != nil || len(violations) != min(1, len(testCase.expectedClaim)) ||
			len(violations) > 0 && (violations[0].Rule != RuleFalseVerdict || !strings.HasPrefix(violations[0].Event.Error, testCase.expectedClaim)) {
			t.Errorf("status=%s placement=%+v: violations=%v err=%v, expectedClaim=%q", testCase.status, testCase.placement, violations, err, testCase.expectedClaim)
		}
	}
}
