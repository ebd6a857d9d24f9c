package admin

import (
	"cmp"
	"encoding/json"
	"net/http"
	"strings"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/audit"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// auditActions names the changes, the read that ignores a block, and the listing of videos, whose IDs are credentials.
// Its keys are the patterns of
// routes or, under /v1/cluster/, methods and paths.
// Any other request that is not a read has the action "unknown", so a new route cannot escape the log.
var auditActions = map[string]string{
	"GET /v1/videos":              "list",
	"GET /v1/videos/{id}/content": "read_content",
	"PUT /v1/tombstones/{id}":     "delete",
	"PUT /v1/blocks/{id}":         "block",
	"PUT /v1/videos/{id}":         "import",
	"POST /v1/videos/{id}/demote": "demote",
	"POST /v1/promotions":         "promote",
	"POST /v1/copies/confirm":     "confirm_copies",
	"POST /v1/cluster/changes":    protocol.ActionChange,
	"POST /v1/cluster/recover":    protocol.ActionRecover,
	"POST /v1/cluster/upgrade":    protocol.ActionUpgrade,
}

// auditRequests records the response to each change and listing. Its handler finds the operation with audit.GetOperation.
func (server server) auditRequests(routes *http.ServeMux, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, pattern := routes.Handler(request)
		isRead := request.Method == http.MethodGet || request.Method == http.MethodHead || request.Method == http.MethodOptions
		if isRead && auditActions[pattern] == "" {
			next.ServeHTTP(writer, request)
			return
		}
		action := cmp.Or(auditActions[pattern], auditActions[request.Method+" "+request.URL.Path], "unknown")
		operation := server.Audit.NewHTTPOperation(action, request)
		operation.AddField("video", findVideoLabel(request.URL.Path))
		recorder := &responseRecorder{ResponseWriter: writer, statusCode: http.StatusOK}
		next.ServeHTTP(recorder, request.WithContext(audit.WithOperation(request.Context(), operation)))
		operation.RecordResponse(recorder.statusCode, recorder.problem.Detail)
	})
}

func findVideoLabel(path string) string {
	for segment := range strings.SplitSeq(path, "/") {
		if id, err := videoid.Parse(segment); err == nil {
			return id.GetLabel()
		}
	}
	return ""
}

// responseRecorder keeps the status of a response, and the body of an error.
type responseRecorder struct {
	http.ResponseWriter
	statusCode int
	problem    httputil.Problem
}

func (recorder *responseRecorder) WriteHeader(statusCode int) {
	recorder.statusCode = statusCode
	recorder.ResponseWriter.WriteHeader(statusCode)
}

func (recorder *responseRecorder) Write(body []byte) (int, error) {
	if recorder.statusCode >= http.StatusBadRequest {
		_ = json.Unmarshal(body, &recorder.problem) // Without it, the line has only the status.
	}
	return recorder.ResponseWriter.Write(body)
}

// Unwrap serves http.ResponseController.
func (recorder *responseRecorder) Unwrap() http.ResponseWriter { return recorder.ResponseWriter }

// auditPromotion reports a failure of any video, although the response has the status 200.
func auditPromotion(operation *audit.Operation, ids []videoid.ID, response PromotionResponse) {
	var labels, failedLabels []string
	for _, id := range ids {
		labels = append(labels, id.GetLabel())
		if response.Failures[id.String()] != "" {
			failedLabels = append(failedLabels, id.GetLabel())
		}
	}
	operation.AddField("video", strings.Join(labels, ","))
	if len(failedLabels) > 0 {
		operation.RecordOutcome(audit.OutcomeFailed, "not promoted: "+strings.Join(failedLabels, ","))
	}
}
