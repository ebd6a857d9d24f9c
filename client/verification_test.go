package client

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

func TestVerifyVideoUsesStatOnlyWithoutVerificationPath(t *testing.T) {
	id, _ := videotest.GenerateVideo(1, 0, 10)
	for _, testCase := range []struct {
		verificationStatus, headStatus int
		expectedErr                    error
	}{
		{http.StatusNoContent, http.StatusGone, nil},
		{http.StatusServiceUnavailable, http.StatusOK, ErrUnavailable},
		{http.StatusNotFound, http.StatusOK, nil},
		{http.StatusNotFound, http.StatusGone, ErrDeleted},
		{http.StatusNotFound, http.StatusNotFound, ErrNotFound},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "/verification") && request.Header.Get("Authorization") == "Bearer admin" {
				writer.WriteHeader(testCase.verificationStatus)
			} else {
				writer.WriteHeader(testCase.headStatus)
			}
		}))
		t.Cleanup(server.Close)
		err := newTestClient(t, []string{server.URL}, Options{Token: "admin", MaxAttempts: 1}).VerifyVideo(t.Context(), id.String())
		if !errors.Is(err, testCase.expectedErr) {
			t.Errorf("testCase=%+v err=%v", testCase, err)
		}
	}
}
