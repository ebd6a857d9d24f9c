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
