package admin

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

func TestImportRetriesConflictWithoutDeviceVerification(t *testing.T) {
	var putCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			if putCount.Add(1) > 1 {
				writer.Header().Set(httputil.VerificationField, httputil.DeviceVerification)
			}
			writer.WriteHeader(http.StatusConflict)
		}
		_, _ = writer.Write([]byte("{}"))
	}))
	defer server.Close()
	id, content := videotest.GenerateVideo(1, 0, 1000)
	isNew, err := NewImporter([]string{server.URL}, "admin").Import(t.Context(), id, bytes.NewReader(content))
	if isNew || err != nil || putCount.Load() != 2 {
		t.Errorf("isNew=%t err=%v putCount=%d expectedPutCount=2", isNew, err, putCount.Load())
	}
}

// An earlier attempt, or an interrupted run, has stored the video.
func TestImportDemotesStoredVideoUnlessItIsPromoted(t *testing.T) {
	for tier, expectedCount := range map[string]int32{status.TierHot: 1, status.TierPromoted: 0, status.TierCold: 0} {
		var demotionCount atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch request.Method {
			case http.MethodPost:
				demotionCount.Add(1)
			case http.MethodPut:
				writer.Header().Set(httputil.VerificationField, httputil.DeviceVerification)
				writer.WriteHeader(http.StatusConflict)
			}
			_, _ = fmt.Fprintf(writer, `{"tier": %q}`, tier)
		}))
		defer server.Close()
		id, content := videotest.GenerateVideo(1, 0, 1000)
		isNew, err := NewImporter([]string{server.URL}, "admin").Import(t.Context(), id, bytes.NewReader(content))
		if isNew || err != nil || demotionCount.Load() != expectedCount {
			t.Errorf("tier=%s isNew=%t err=%v demotionCount=%d expectedCount=%d", tier, isNew, err, demotionCount.Load(), expectedCount)
		}
	}
}
