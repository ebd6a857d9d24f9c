package controller_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/control/controller/controltest"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
)

func TestConcurrentRemovalRepeatsCheck(t *testing.T) {
	cluster := controltest.Start(t)
	client, node := connectClient(t, cluster), cluster.Nodes["central-0"]
	handler := node.NewAdminHandler(func(ctx context.Context, _ []string) error {
		if protocol.CountRemovedNodes(node.GetMap()) > 0 {
			return errors.New("the other holder was removed")
		}
		cluster.WaitUntil("another node is removed during the check", func() bool {
			_, err := client.SubmitChange(ctx, protocol.ChangeRequest{Remove: []string{"west-1"}, Apply: true})
			return err == nil
		})
		return nil
	})
	var response *httptest.ResponseRecorder
	cluster.WaitUntil("a controller decides on the removal", func() bool {
		response = httptest.NewRecorder()
		body := strings.NewReader(`{"remove": ["east-1"], "apply": true}`)
		handler.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/cluster/changes", body))
		return response.Code != http.StatusServiceUnavailable
	})
	if response.Code != http.StatusBadRequest || !strings.Contains(response.Body.String(), "the other holder was removed") {
		t.Errorf("statusCode=%d body=%s, expected a refusal", response.Code, response.Body)
	}
}

// A node of release 0.3.0 forwards the operator's request as it is.
func TestUncheckedRemovalIsRefused(t *testing.T) {
	cluster := controltest.Start(t)
	forwardRequest := func(request protocol.ChangeRequest) (reply protocol.ChangeReply) {
		request.Apply = true
		cluster.WaitUntil("a controller decides on the change", func() bool {
			var err error
			reply, err = protocol.Call[protocol.ChangeReply](t.Context(), cluster.Nodes["central-0"].Transport, cluster.GetStatus().Leader,
				protocol.MethodChange, time.Minute, request)
			return err == nil && reply.Refusal != protocol.RefusalUnavailable && reply.Refusal != protocol.RefusalConflict
		})
		return reply
	}
	for _, request := range []protocol.ChangeRequest{{Remove: []string{"west-1"}}, {RebuildRegion: "west", Add: []protocol.NewNode{
		cluster.DescribeNode("new-0", "west"), cluster.DescribeNode("new-1", "west"), cluster.DescribeNode("new-2", "west"),
	}}} {
		if reply := forwardRequest(request); reply.Refusal != protocol.RefusalInvalid || !strings.Contains(reply.Detail, "upgraded node") {
			t.Fatalf("request=%+v reply=%+v, expected a refusal", request, reply)
		}
	}
}
