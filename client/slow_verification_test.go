package client

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

// slowVerifier is a transport whose verifications take a minute.
type slowVerifier struct{}

func (slowVerifier) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Header.Get("Authorization") != "" && !wait.Sleep(request.Context(), time.Minute) {
		return nil, context.Cause(request.Context())
	}
	header := http.Header{"Coralreel-Verification": {"device"}}
	return &http.Response{StatusCode: http.StatusNoContent, Header: header, Body: http.NoBody}, nil
}

func TestVerificationOnSlowDisksSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestClient(t, simulatedEndpoints, Options{Transport: slowVerifier{}, Token: "token"})
		for _, sizeBytes := range []int{10, 2 << 20} {
			id, _ := videotest.GenerateVideo(1, 0, sizeBytes)
			if err := c.VerifyVideo(t.Context(), id.String()); err != nil {
				t.Errorf("sizeBytes=%d: %v", sizeBytes, err)
			}
		}
	})
}
