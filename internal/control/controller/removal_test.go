package controller_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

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
