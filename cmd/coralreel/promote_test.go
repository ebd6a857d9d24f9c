package main

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/coralreel/coralreel/internal/api/admin"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

func TestPromoteSharesRequestsAndIsolatesForeignID(t *testing.T) {
	fixture := newAdminFixture(t, map[string]any{})
	var ids []string
	for index := range 2*maxPromotionBatchCount + 1 {
		ids = append(ids, fixture.AddVideo([]byte{byte(index)}, "video/mp4"))
	}
	var requestCount, promotedCount atomic.Int64
	fixture.SetFault(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		var body admin.PromotionRequest
		if json.NewDecoder(request.Body).Decode(&body) == nil {
			requestCount.Add(1)
		}
		if slices.Contains(body.IDs, ids[0]) {
			httputil.WriteProblem(writer, http.StatusBadRequest, "invalid video ID")
			return
		}
		promotedCount.Add(int64(len(body.IDs)))
		_, _ = writer.Write([]byte("{}"))
	})
	fixture.checkOutput("promote "+strings.Join(ids[1:], " "), exitSuccess)
	if requestCount.Load() != 2 || promotedCount.Load() != 2*maxPromotionBatchCount {
		t.Errorf("requestCount=%d promotedCount=%d, expected two full batches", requestCount.Load(), promotedCount.Load())
	}
	promotedCount.Store(0)
	fixture.checkOutput("promote --json "+strings.Join(ids, " "), exitFailure, ids[0]+`","succeeded":false`, "1 of 33 promotions failed")
	if promotedCount.Load() != 2*maxPromotionBatchCount {
		t.Errorf("promotedCount=%d, expected every video but the foreign one", promotedCount.Load())
	}
}

func TestTierChangesContinueOnAnotherNode(t *testing.T) {
	for _, commandName := range []string{"demote", "demote --keep-pins", "promote"} {
		fixture := newAdminFixture(t, map[string]any{})
		var ids []string
		for index := range 2*maxPromotionBatchCount + 1 {
			ids = append(ids, fixture.AddVideo([]byte{byte(index)}, "video/mp4"))
		}
		var stoppedHost atomic.Pointer[string]
		var changeCount atomic.Int64
		fixture.SetFault(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
			if request.Method == http.MethodPost {
				stoppedHost.CompareAndSwap(nil, &request.Host)
			}
			if host := stoppedHost.Load(); host != nil && *host == request.Host {
				panic(http.ErrAbortHandler)
			}
			if request.Method == http.MethodPost {
				var body admin.PromotionRequest
				_ = json.NewDecoder(request.Body).Decode(&body) // A demotion has no body.
				changeCount.Add(int64(max(len(body.IDs), 1)))
			}
			_, _ = writer.Write([]byte("{}"))
		})
		fixture.checkOutput(commandName+" "+strings.Join(ids, " "), exitSuccess)
		if changeCount.Load() != int64(len(ids)) {
			t.Errorf("command=%q changeCount=%d expected=%d", commandName, changeCount.Load(), len(ids))
		}
	}
}
