package httputil

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestSendJSON(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer correct" {
			WriteProblem(writer, http.StatusUnauthorized, "wrong token")
			return
		}
		_, _ = io.Copy(writer, request.Body) // A failure shows in the decoded output.
	}))
	defer server.Close()
	request := Request{Method: http.MethodPost, Endpoint: server.URL, Path: "/v1/videos/secret", Token: "correct", Timeout: time.Minute}
	var output string
	if err := SendJSON(t.Context(), request, "input", &output); err != nil || output != "input" {
		t.Errorf("output=%q err=%v, expected the input", output, err)
	}

	request.Token = "wrong"
	statusErr := SendJSON(t.Context(), request, nil, nil)
	if actual, isStatus := errors.AsType[*StatusError](statusErr); !isStatus || actual.StatusCode != http.StatusUnauthorized || actual.Detail != "wrong token" {
		t.Errorf("err=%v, expected status 401 with its detail", statusErr)
	}

	request.Timeout = 0
	for _, err := range []error{statusErr, SendJSON(t.Context(), request, nil, nil)} {
		if err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("err=%v, expected an error without the path", err)
		}
	}
}
