package gateway

import (
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/visibilitystore"
	"github.com/coralreel/coralreel/internal/platform/audit"
)

const (
	restoresPath = "/v1/restores"
	statesPath   = "/v1/video-states"
	// maxBatchBytes leaves 512 bytes for each video.
	maxBatchBytes = visibilitystore.MaxBatchCount << 9
)

// batchRequest is the body of a request to restoresPath or statesPath.
type batchRequest struct {
	IDs []string `json:"ids"`
	// IfMatch is empty, or has the If-Match of each video's restore.
	IfMatch []string `json:"if_match"`
}

// batchEntry has the status that a request for only this video would get.
type batchEntry struct {
	ID     string `json:"id"`
	Status int    `json:"status"`
	Error  string `json:"error,omitempty"`
	*videoState
}

// videoBatch holds the distinct valid videos of a batchRequest.
type videoBatch struct {
	ids     []videoid.ID
	changes []visibility.Change
	entries []batchEntry // One for each requested ID. The invalid ones have their status.
	// videoIndexes has the index in ids of each valid entry.
	videoIndexes map[int]int
}

func (server *Server) parseBatch(body io.Reader) (*videoBatch, error) {
	var request batchRequest
	decoder := json.NewDecoder(io.LimitReader(body, maxBatchBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&request); err != nil {
		return nil, newRequestError(http.StatusBadRequest, "body must be a JSON object with ids, of at most %d bytes: %v", maxBatchBytes, err)
	}
	if len(request.IDs) == 0 || len(request.IDs) > visibilitystore.MaxBatchCount {
		return nil, newRequestError(http.StatusBadRequest, "ids must have 1 to %d elements: count=%d", visibilitystore.MaxBatchCount, len(request.IDs))
	}
	if request.IfMatch == nil {
		request.IfMatch = make([]string, len(request.IDs))
	}
	if len(request.IfMatch) != len(request.IDs) {
		return nil, newRequestError(http.StatusBadRequest, "if_match must have one element for each ID: count=%d idCount=%d", len(request.IfMatch), len(request.IDs))
	}
	batch := &videoBatch{entries: make([]batchEntry, len(request.IDs)), videoIndexes: map[int]int{}}
	indexesByID := map[videoid.ID]int{}
	for entryIndex, text := range request.IDs {
		batch.entries[entryIndex].ID = text
		change, err := newChange(visibility.Restore, request.IfMatch[entryIndex])
		if err != nil {
			return nil, err
		}
		id, err := server.authenticateID([]byte(strings.TrimSpace(text)))
		if err != nil {
			batch.entries[entryIndex].Status, batch.entries[entryIndex].Error = getErrorStatus(err), err.Error()
			continue
		}
		if _, isRepeated := indexesByID[id]; !isRepeated {
			indexesByID[id] = len(batch.ids)
			batch.ids, batch.changes = append(batch.ids, id), append(batch.changes, change)
		}
		batch.videoIndexes[entryIndex] = indexesByID[id]
	}
	return batch, nil
}

// buildResponse takes one outcome for each of ids.
func (batch *videoBatch) buildResponse(outcomes []visibilitystore.Outcome, successStatus int) (response, error) {
	for entryIndex, videoIndex := range batch.videoIndexes {
		entry, outcome := &batch.entries[entryIndex], outcomes[videoIndex]
		if entry.Status = successStatus; outcome.Err != nil {
			entry.Status, entry.Error = getErrorStatus(outcome.Err), outcome.Err.Error()
		}
		if hasState(outcome) {
			entry.videoState = newVideoState(outcome.Record)
		}
	}
	return newJSONResponse(http.StatusOK, map[string]any{"videos": batch.entries})
}

func (server *Server) handleStates(request *http.Request) (response, error) {
	if err := checkToken(request, server.isStateToken, "delete, list or admin"); err != nil {
		return response{}, err
	}
	batch, err := server.parseBatch(request.Body)
	if err != nil {
		return response{}, err
	}
	return batch.buildResponse(server.options.Visibility.ReadVisibility(request.Context(), batch.ids), http.StatusOK)
}

// handleRestores audits the request, and each video like a restore of only that one.
func (server *Server) handleRestores(request *http.Request) (response, error) {
	operation := server.options.Audit.NewHTTPOperation("restore_batch", request)
	result, err := server.restoreBatch(request, operation)
	recordOutcome(operation, result, err)
	return result, err
}

func (server *Server) restoreBatch(request *http.Request, operation *audit.Operation) (response, error) {
	if err := checkToken(request, server.options.IsDeleteToken, "delete or admin"); err != nil {
		return response{}, err
	}
	batch, err := server.parseBatch(request.Body)
	if err != nil {
		return response{}, err
	}
	operation.AddField("video_count", strconv.Itoa(len(batch.ids)))
	if err := startChange(request, operation); err != nil {
		return response{}, err
	}
	outcomes := server.options.Visibility.ChangeVisibility(request.Context(), batch.ids, batch.changes...)
	for index, outcome := range outcomes {
		videoOperation := server.options.Audit.NewHTTPOperation(visibility.Restore.String(), request)
		videoOperation.AddField("video", batch.ids[index].GetLabel())
		recordOutcome(videoOperation, response{status: http.StatusNoContent}, outcome.Err)
	}
	return batch.buildResponse(outcomes, http.StatusNoContent)
}
