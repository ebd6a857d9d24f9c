package controller

import (
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestPlanURLChange(t *testing.T) {
	current := placementtest.CreateMap(t, 3, 4)
	current.Nodes[0].URL, current.Nodes[0].AdminURL, current.Nodes[1].State = "http://a:1", "http://a:2", clustermap.StateRemoved
	name := current.Nodes[0].Name
	request := protocol.ChangeRequest{SetURLs: []protocol.NodeURLs{{Name: strings.ToUpper(name), AdminURL: " https://a:2/ "}}}
	next, plan, err := planChange(current, request, &pollRound{})
	testsupport.RequireSuccess(t, err)
	expectedMap := current.Clone()
	expectedMap.Epoch, expectedMap.Nodes[0].AdminURL = current.Epoch+1, "https://a:2"
	expectedURLs := []protocol.NodeURLs{{Name: name, URL: "http://a:1", AdminURL: "https://a:2"}}
	if !slices.Equal(next.Encode(), expectedMap.Encode()) || !slices.Equal(plan.ChangedURLs, expectedURLs) || plan.NextEpoch != next.Epoch {
		t.Errorf("node=%+v plan=%+v", next.Nodes[0], plan)
	}
	if repeated, plan, err := planChange(next, request, &pollRound{}); err != nil || repeated != next || plan.NextEpoch != plan.Epoch {
		t.Errorf("repetition: plan=%+v err=%v", plan, err)
	}
	for _, testCase := range []struct {
		urls         protocol.NodeURLs
		shouldGrow   bool
		expectedText string
	}{
		{protocol.NodeURLs{Name: "absent", URL: "https://a"}, false, `node="absent"`},
		{protocol.NodeURLs{Name: current.Nodes[1].Name, URL: "https://a"}, false, "removed"},
		{protocol.NodeURLs{Name: name, URL: "a:1"}, false, `url "a:1"`},
		{protocol.NodeURLs{Name: name, AdminURL: "https://a?b"}, false, "admin_url"},
		{protocol.NodeURLs{Name: name, URL: "https://a"}, true, "cannot be combined"},
	} {
		_, _, err := planChange(current, protocol.ChangeRequest{SetURLs: []protocol.NodeURLs{testCase.urls}, Grow: testCase.shouldGrow}, &pollRound{})
		if err == nil || !strings.Contains(err.Error(), testCase.expectedText) {
			t.Errorf("testCase=%+v err=%v", testCase, err)
		}
	}
}
