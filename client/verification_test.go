package client

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

func TestVerifyVideoAcceptsOnlyDeviceVerification(t *testing.T) {
	id, _ := videotest.GenerateVideo(1, 0, 10)
	// Every other request, such as HEAD, succeeds.
	startNode := func(verificationStatus int, fieldValue string) string {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "/verification") && request.Header.Get("Authorization") == "Bearer admin" {
				writer.Header().Set(httputil.VerificationField, fieldValue)
				writer.WriteHeader(verificationStatus)
			}
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	upgradedNode := startNode(http.StatusNoContent, httputil.DeviceVerification)
	oldNode := startNode(http.StatusNoContent, "")
	for index, testCase := range []struct {
		endpoints   []string
		expectedErr error
	}{
		{[]string{upgradedNode}, nil},
		{[]string{oldNode}, ErrUnavailable},
		{[]string{oldNode, upgradedNode}, nil},
		{[]string{upgradedNode, oldNode}, nil},
		{[]string{startNode(http.StatusServiceUnavailable, "")}, ErrUnavailable},
		{[]string{startNode(http.StatusGone, "")}, ErrDeleted},
		{[]string{startNode(http.StatusNotFound, "")}, ErrNotFound},
	} {
		videos := newTestClient(t, testCase.endpoints, Options{Token: "admin", MaxAttempts: 2})
		if err := videos.VerifyVideo(t.Context(), id.String()); !errors.Is(err, testCase.expectedErr) {
			t.Errorf("index=%d err=%v expectedErr=%v", index, err, testCase.expectedErr)
		}
	}
}
