package gateway

import (
	"net/http"
	"strings"

	"github.com/coralreel/coralreel/internal/platform/audit"
)

// auditVideoChange returns a handler that records the outcome of handle, for a path that starts with a video's ID.
func (server *Server) auditVideoChange(action string,
	handle func(*http.Request, *audit.Operation) (response, error),
) func(*http.Request) (response, error) {
	return func(request *http.Request) (response, error) {
		operation := server.options.Audit.NewHTTPOperation(action, request)
		name, _, _ := strings.Cut(request.URL.Path[len(videoPathPrefix):], "/")
		if id, err := server.authenticateID([]byte(name)); err == nil {
			operation.AddField("video", id.GetLabel())
		}
		result, err := handle(request, operation)
		recordOutcome(operation, result, err)
		return result, err
	}
}

func recordOutcome(operation *audit.Operation, result response, err error) {
	if err != nil {
		operation.RecordResponse(getErrorStatus(err), err.Error())
	} else {
		operation.RecordResponse(result.status, "")
	}
}
