package httputil

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
)

func TestWrite(t *testing.T) {
	const detail = "name=\"<b>\"\nünïcode"
	for status, extraHeader := range map[int]string{
		http.StatusGone: "Cache-Control", http.StatusUnauthorized: "WWW-Authenticate", http.StatusServiceUnavailable: "Retry-After",
	} {
		recorder := httptest.NewRecorder()
		recorder.Header().Set("Cache-Control", "immutable")
		WriteProblem(recorder, status, detail)
		var actual Problem
		if err := json.Unmarshal(recorder.Body.Bytes(), &actual); err != nil {
			t.Fatal(err)
		}
		if expected := (Problem{http.StatusText(status), status, detail}); actual != expected || recorder.Code != status {
			t.Errorf("status=%d actual=%+v expected=%+v", recorder.Code, actual, expected)
		}
		header := recorder.Header()
		if header.Get("Content-Type") != ProblemContentType || header.Get("Cache-Control") != "no-store" ||
			header.Get("Content-Length") != strconv.Itoa(recorder.Body.Len()) || header.Get(extraHeader) == "" {
			t.Errorf("status=%d header=%v", status, header)
		}
	}
}
