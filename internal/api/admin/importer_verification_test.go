package admin

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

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

// The first attempt stores the video, but its response is lost.
func TestImportDemotesVideoThatFailedAttemptStored(t *testing.T) {
	var putCount, demotionCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.Method == http.MethodPost:
			demotionCount.Add(1)
		case request.Method == http.MethodPut && putCount.Add(1) == 1:
			writer.WriteHeader(http.StatusBadGateway)
		case request.Method == http.MethodPut:
			writer.Header().Set(httputil.VerificationField, httputil.DeviceVerification)
			writer.WriteHeader(http.StatusConflict)
		}
		_, _ = writer.Write([]byte("{}"))
	}))
	defer server.Close()
	id, content := videotest.GenerateVideo(1, 0, 1000)
	importer := NewImporter([]string{server.URL}, "admin")
	// The second import finds the video at once, and must not demote one that viewers may have made hot.
	for range 2 {
		if _, err := importer.Import(t.Context(), id, bytes.NewReader(content)); err != nil || demotionCount.Load() != 1 {
			t.Errorf("err=%v demotionCount=%d expectedDemotionCount=1", err, demotionCount.Load())
		}
	}
}
