package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/visibilitystore"
)

// memoryRegister is a Visibility with one candidate.
type memoryRegister struct {
	mutex   sync.Mutex
	records map[videoid.ID]visibility.Record
	errs    map[videoid.ID]error
}

func (register *memoryRegister) ChangeVisibility(_ context.Context, ids []videoid.ID, changes ...visibility.Change) (outcomes []visibilitystore.Outcome) {
	register.mutex.Lock()
	defer register.mutex.Unlock()
	for index, id := range ids {
		ballot := register.records[id].AcceptedBallot + 1
		value, err := visibility.ApplyChange(register.records[id], changes[index%len(changes)], ballot, visibility.Clocks{LatestUnixMillis: 1000})
		register.records[id] = visibility.NewProposal(id, ballot, value)
		outcomes = append(outcomes, visibilitystore.Outcome{Record: register.records[id], Err: cmp.Or(register.errs[id], err)})
	}
	return outcomes
}

func (register *memoryRegister) ReadVisibility(_ context.Context, ids []videoid.ID) (outcomes []visibilitystore.Outcome) {
	register.mutex.Lock()
	defer register.mutex.Unlock()
	for _, id := range ids {
		record := visibility.MergeRecords(visibility.Record{ID: id}, register.records[id])
		outcomes = append(outcomes, visibilitystore.Outcome{Record: record, Err: register.errs[id]})
	}
	return outcomes
}

func (register *memoryRegister) Purge(_ context.Context, id videoid.ID) error {
	register.setError(id, videoid.ErrDeleted)
	return nil
}

func (register *memoryRegister) setError(id videoid.ID, err error) {
	register.mutex.Lock()
	defer register.mutex.Unlock()
	register.errs[id] = err
}

func startVisibilityFixture(t *testing.T) (*fixture, *memoryRegister) {
	register := &memoryRegister{records: map[videoid.ID]visibility.Record{}, errs: map[videoid.ID]error{}}
	isTokenOf := func(kind string) func(string) bool {
		return func(token string) bool { return token == kind+"-token" || token == "admin-token" }
	}
	return startFixture(t, Options{
		Visibility: register, DeleteRetention: time.Minute,
		IsDeleteToken: isTokenOf("delete"), IsListToken: isTokenOf("list"), IsGatewayToken: isTokenOf("gateway"),
	}), register
}

func (fixture *fixture) uploadWithType(contentType string) (path string, id videoid.ID) {
	path = fixture.sendRequest(http.MethodPost, videosPath, strings.NewReader(contentType), adminAuthorization, "Content-Type: "+contentType).Header.Get("Location")
	id, err := videoid.Parse(strings.TrimPrefix(path, videoPathPrefix))
	if err != nil {
		fixture.t.Fatal(err)
	}
	return path, id
}

func TestDeleteIsRestorableOnlyWithRetention(t *testing.T) {
	fixture, _ := startVisibilityFixture(t)
	path, _ := fixture.uploadWithType("video/mp4")
	send := func(method, suffix string, fields ...string) reply {
		return fixture.sendRequest(method, path+suffix, nil, append(fields, adminAuthorization)...)
	}
	expectStatus(t, send(http.MethodDelete, "?purge=false", `If-Match: "state-0"`), http.StatusNoContent, `ETag: "state-1"`)
	const expectedState = `{"etag":"\"state-1\"","blocked":false,"deleted_at":"1970-01-01T00:00:01Z","retained_until":"1970-01-01T00:01:01Z"}`
	if actual := strings.TrimSpace(string(send(http.MethodGet, stateSuffix).body)); actual != expectedState {
		t.Errorf("state=%s, expected %s", actual, expectedState)
	}
	expectStatus(t, send(http.MethodPost, restoreSuffix), http.StatusNoContent)
	expectStatus(t, send(http.MethodDelete, "", `If-Match: "state-0"`), http.StatusPreconditionFailed, "Cache-Control: no-store", `ETag: "state-3"`)
	expectProblem(t, send(http.MethodDelete, "", `If-Match: "other"`), http.StatusPreconditionFailed, "If-Match")
	expectProblem(t, send(http.MethodDelete, "", `If-Match: "state-3"`, "If-None-Match: *"), http.StatusPreconditionFailed, "If-None-Match")
	for _, query := range []string{"?purge", "?purge=yes", "?purge=true&purge=false", "?purge=true;a"} {
		expectProblem(t, send(http.MethodDelete, query), http.StatusBadRequest, "purge")
	}
	for _, tag := range []string{`"state-"`, `"state--1"`, `"state-1`, `"state-1", "state-2"`, `"state-9223372036854775808"`} {
		expectProblem(t, send(http.MethodDelete, "", "If-Match: "+tag), http.StatusBadRequest, "precondition")
	}
	expectStatus(t, send(http.MethodDelete, "?purge=true"), http.StatusNoContent)
	expectProblem(t, send(http.MethodPost, restoreSuffix), http.StatusGone, "deleted")

	// The memoryBackend deletes only for a tombstone.
	path, _ = fixture.uploadWithType(videoid.ContentTypeS3Extent)
	expectStatus(t, send(http.MethodDelete, "?force_s3=true"), http.StatusNoContent)
	expectStatus(t, send(http.MethodGet, ""), http.StatusGone)
	fixture.server.SetDeleteRetention(0)
	path, _ = fixture.uploadWithType("video/webm")
	expectStatus(t, send(http.MethodDelete, "", `If-Match: "state-0"`), http.StatusNoContent)
	expectStatus(t, send(http.MethodGet, ""), http.StatusGone)
}

func TestOnlyDeleteTokenChangesVisibility(t *testing.T) {
	fixture, _ := startVisibilityFixture(t)
	path, id := fixture.uploadWithType(videoid.ContentTypeS3Extent)
	for request, allowedKinds := range map[[2]string]string{
		{http.MethodPut, path + blockSuffix}: "delete", {http.MethodDelete, path + blockSuffix}: "delete",
		{http.MethodPost, path + restoreSuffix}: "delete", {http.MethodPost, restoresPath}: "delete",
		{http.MethodGet, path + stateSuffix}: "delete list", {http.MethodPost, statesPath}: "delete list",
	} {
		for _, kind := range []string{"upload", "delete", "gateway", "list"} {
			body := strings.NewReader(fmt.Sprintf(`{"ids":[%q]}`, id))
			status := fixture.sendRequest(request[0], request[1], body, "Authorization: Bearer "+kind+"-token").StatusCode
			if isAllowed := strings.Contains(allowedKinds, kind); isAllowed && status/100 != 2 || !isAllowed && status != http.StatusUnauthorized {
				t.Errorf("request=%v tokenKind=%s status=%d", request, kind, status)
			}
		}
	}
	journalPath, _ := fixture.uploadWithType(videoid.ContentTypeS3Journal)
	expectProblem(t, fixture.sendRequest(http.MethodPut, journalPath+blockSuffix, nil, adminAuthorization), http.StatusConflict, "index")
}

func TestBatchReportsEachVideoInOrder(t *testing.T) {
	fixture, register := startVisibilityFixture(t)
	var ids []string
	for index, err := range []error{nil, nil, videoid.ErrDeleted, visibilitystore.ErrNotDurable, visibilitystore.ErrNotFinalized} {
		path, id := fixture.uploadWithType(fmt.Sprintf("video/mp4; index=%d", index))
		expectStatus(t, fixture.sendRequest(http.MethodDelete, path, nil, adminAuthorization), http.StatusNoContent)
		register.setError(id, err)
		ids = append(ids, id.String())
	}
	sendBatch := func(request batchRequest) reply {
		body, _ := json.Marshal(request)
		return fixture.sendRequest(http.MethodPost, restoresPath, strings.NewReader(string(body)), adminAuthorization)
	}
	ids = append(ids, "<é>", ids[0])
	actual := sendBatch(batchRequest{IDs: ids, IfMatch: []string{`"state-1"`, `"state-0"`, "", "", "", "", `"state-1"`}})
	var result struct {
		Videos []struct {
			ID, ETag string
			Status   int
		}
	}
	if err := json.Unmarshal(actual.body, &result); err != nil || len(result.Videos) != len(ids) {
		t.Fatalf("body=%s err=%v", actual.body, err)
	}
	for index, expected := range []string{`204 "state-2"`, `412 "state-2"`, "410 ", "503 ", "409 ", "404 ", `204 "state-2"`} {
		if entry := result.Videos[index]; entry.ID != ids[index] || fmt.Sprint(entry.Status, " ", entry.ETag) != expected {
			t.Errorf("index=%d entry=%+v, expected %s", index, entry, expected)
		}
	}
	expectStatus(t, sendBatch(batchRequest{IDs: slices.Repeat(ids[:1], visibilitystore.MaxBatchCount)}), http.StatusOK)
	for expectedCause, request := range map[string]batchRequest{
		"count=0":      {},
		"count=1001":   {IDs: slices.Repeat(ids[:1], visibilitystore.MaxBatchCount+1)},
		"at most":      {IDs: []string{strings.Repeat("a", maxBatchBytes)}},
		"if_match":     {IDs: ids, IfMatch: []string{""}},
		"precondition": {IDs: ids[:1], IfMatch: []string{"state-1"}},
	} {
		expectProblem(t, sendBatch(request), http.StatusBadRequest, expectedCause)
	}
}
