package main

import (
	"net/http"
	"strings"
	"testing"
)

func TestResumeFailsForLatentDamage(t *testing.T) {
	f := newVideoCommandFixture(t)
	f.createFiles("damaged", "intact")
	arguments := []string{"upload", "--resume", "progress", "damaged", "intact"}
	stdout, _ := f.runCommand(exitSuccess, arguments...)
	ids := strings.Fields(stdout)
	f.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		switch request.URL.Path {
		case "/v1/videos/" + ids[0] + "/verification":
			writer.WriteHeader(http.StatusServiceUnavailable)
		case "/v1/videos/" + ids[1] + "/verification":
			writer.Header().Set("Coralreel-Verification", "device")
			writer.WriteHeader(http.StatusNoContent)
		default:
			next.ServeHTTP(writer, request)
		}
	})
	stdout, stderr := f.runCommand(exitFailure, arguments...)
	if stdout != "\n"+ids[1]+"\n" || strings.Count(stderr, "not readable") != 1 || len(f.ListIDs()) != 2 {
		t.Errorf("stdout=%q stderr=%q videoCount=%d", stdout, stderr, len(f.ListIDs()))
	}
}
