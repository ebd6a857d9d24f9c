package client

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

func TestOnlyABatchClientMarksItsReads(t *testing.T) {
	id, _ := videotest.GenerateVideo(1, 0, 10)
	for isBatch, expectedPriority := range map[bool]string{true: "u=7", false: ""} {
		synctest.Test(t, func(t *testing.T) {
			c, _ := newSimulatedClient(t, 1, func(_ int, writer http.ResponseWriter, request *http.Request) {
				if priority := request.Header.Get("Priority"); priority != expectedPriority {
					t.Errorf("isBatch=%t priority=%q", isBatch, priority)
				}
				httputil.WriteProblem(writer, http.StatusGone, "deleted")
			})
			c.options.IsBatch = isBatch
			if _, err := c.Open(t.Context(), id.String()); !errors.Is(err, ErrDeleted) {
				t.Errorf("err=%v, expected ErrDeleted", err)
			}
		})
	}
}
