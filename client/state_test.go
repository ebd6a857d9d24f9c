package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

func newHandlerClient(t *testing.T, handle http.HandlerFunc) *Client {
	endpoints := []string{"http://a.invalid", "http://b.invalid"}
	return newTestClient(t, endpoints, Options{AdminEndpoints: endpoints, Transport: handlerTransport(handle)})
}

// mockRegister serves the state of one video by the cluster's own rules.
type mockRegister struct {
	record visibility.Record
	// delayed collects the first attempt of each change, which gets 503 and has no effect yet.
	delayed     []*http.Request
	delaysFirst bool
}

func (register *mockRegister) getTag() string {
	return fmt.Sprintf(`"state-%d"`, register.record.AcceptedBallot)
}

func (register *mockRegister) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodGet {
		_ = json.NewEncoder(writer).Encode(map[string]string{"etag": register.getTag()})
		return
	}
	if register.delaysFirst {
		register.delayed, register.delaysFirst = append(register.delayed, request.Clone(context.Background())), false
		writer.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	status := register.applyRequest(request)
	writer.Header().Set("ETag", register.getTag())
	writer.WriteHeader(status)
}

func (register *mockRegister) applyRequest(request *http.Request) (status int) {
	change := visibility.Change{Retention: time.Hour, Operation: map[string]visibility.Operation{
		"PUT/block": visibility.Block, "DELETE/block": visibility.Unblock, "DELETE": visibility.Delete, "POST/restore": visibility.Restore,
	}[request.Method+request.URL.Path[len(videosPath)+1+videoid.TextLength:]]}
	_, err := fmt.Sscanf(request.Header.Get("If-Match"), `"state-%d"`, &change.ReadBallot)
	change.HasPrecondition = err == nil
	ballot := register.record.AcceptedBallot + 1
	value, err := visibility.ApplyChange(register.record, change, ballot, visibility.Clocks{})
	if register.record = visibility.NewProposal(videoid.ID{}, ballot, value); err != nil {
		return http.StatusPreconditionFailed
	}
	return http.StatusNoContent
}

// After each of four calls, in every order, all abandoned attempts of that call and of the earlier ones arrive.
func TestAbandonedAttemptUndoesNoLaterCall(t *testing.T) {
	id, _ := videotest.GenerateVideo(1, 0, 10)
	calls := []func(*Client, context.Context, string) error{(*Client).Block, (*Client).Unblock, (*Client).Delete, (*Client).Restore}
	for sequence := range 4 * 4 * 4 * 4 {
		register := new(mockRegister)
		c := newHandlerClient(t, register.ServeHTTP)
		var isBlockedAndDeleted [2]bool
		for step := range 4 {
			callIndex := sequence >> (2 * step) % 4
			register.delaysFirst, isBlockedAndDeleted[callIndex/2] = true, callIndex%2 == 0
			if err := calls[callIndex](c, t.Context(), id.String()); err != nil {
				t.Fatalf("sequence=%d step=%d: %v", sequence, step, err)
			}
			for _, request := range slices.Backward(register.delayed) {
				register.applyRequest(request)
			}
			if actual := [2]bool{register.record.IsBlocked, register.record.IsDeleted()}; actual != isBlockedAndDeleted {
				t.Fatalf("sequence=%d step=%d isBlockedAndDeleted=%v expected=%v", sequence, step, actual, isBlockedAndDeleted)
			}
		}
	}
}

func TestDeleteAnswersRefusedPreconditions(t *testing.T) {
	id, _ := videotest.GenerateVideo(1, 0, 10)
	for name, testCase := range map[string]struct {
		refusalTag    string
		expectedErr   error
		expectedCount int
	}{
		"a node of release 0.6.0 gets no precondition": {"", nil, 2},
		"endless refusals end the call":                {`"state-7"`, ErrUnavailable, defaultMaxAttempts + 1},
	} {
		requestCount := 0
		err := newHandlerClient(t, func(writer http.ResponseWriter, request *http.Request) {
			if requestCount++; request.Header.Get("If-Match") != "" {
				writer.Header().Set("ETag", testCase.refusalTag)
				writer.WriteHeader(http.StatusPreconditionFailed)
			}
		}).Delete(t.Context(), id.String())
		if !errors.Is(err, testCase.expectedErr) || requestCount != testCase.expectedCount {
			t.Errorf("%s: err=%v requestCount=%d", name, err, requestCount)
		}
	}
}

func TestNodeWithoutBlocksDoesNotDenyTheVideo(t *testing.T) {
	id, _ := videotest.GenerateVideo(1, 0, 10)
	for detail, isNotFound := range map[string]bool{"unknown path: videos are at /v1/videos/{id}": false, "invalid signature": true} {
		cluster := newHandlerClient(t, func(writer http.ResponseWriter, _ *http.Request) {
			httputil.WriteProblem(writer, http.StatusNotFound, detail)
		})
		ctx, text := t.Context(), id.String()
		for _, err := range append(cluster.RestoreVideos(ctx, []string{text}), cluster.Block(ctx, text), cluster.Unblock(ctx, text), cluster.Restore(ctx, text)) {
			if err == nil || errors.Is(err, ErrNotFound) != isNotFound || strings.Contains(err.Error(), "upgrade") == isNotFound {
				t.Errorf("detail=%q err=%v", detail, err)
			}
		}
	}
}

func TestErrorsOfHiddenVideos(t *testing.T) {
	for _, testCase := range []struct {
		status   int
		cause    error
		expected []error
	}{
		{http.StatusGone, videoid.ErrDeleted, []error{ErrDeleted}},
		{http.StatusGone, videoid.ErrRetained, []error{ErrDeleted, ErrRetained}},
		{http.StatusConflict, videoid.ErrRetained, []error{ErrDeleted, ErrRetained}},
		{http.StatusConflict, videoid.ErrDeleted, nil},
		{http.StatusUnavailableForLegalReasons, videoid.ErrBlocked, []error{ErrBlocked}},
	} {
		err := &StatusError{StatusCode: testCase.status, Detail: testCase.cause.Error()}
		for _, target := range []error{ErrDeleted, ErrRetained, ErrBlocked, ErrUnavailable} {
			if errors.Is(err, target) != slices.Contains(testCase.expected, target) {
				t.Errorf("err=%q target=%q expected=%q", err, target, testCase.expected)
			}
		}
	}
}

func TestRestoreVideosReportsEachVideoAndRepeatsOnlyTransientFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ids []string
		for seed := range uint64(2*RestoreBatchCount + 1) {
			id, _ := videotest.GenerateVideo(seed, 0, 10)
			ids = append(ids, id.String())
		}
		ids[5] = "clip.mp4"
		// Each video's restores get these statuses, then 204.
		statuses := map[string][]int{ids[1]: {503, 412}, ids[2]: {410}, ids[RestoreBatchCount]: slices.Repeat([]int{503}, 100)}
		expectedErrors := map[int]error{2: ErrDeleted, 5: ErrInvalidID, RestoreBatchCount: ErrUnavailable}
		tags, restoreCounts, requestCount := map[string]string{}, map[string]int{}, 0
		c := newHandlerClient(t, func(writer http.ResponseWriter, request *http.Request) {
			var body map[string][]string
			if requestCount++; json.NewDecoder(request.Body).Decode(&body) != nil || requestCount == 2 {
				writer.WriteHeader(http.StatusBadGateway)
				return
			}
			var entries []map[string]any
			for index, id := range body["ids"] {
				status := http.StatusOK
				if request.URL.Path == "/v1/restores" {
					if body["if_match"][index] != tags[id] {
						t.Errorf("if_match=%q expected=%q", body["if_match"][index], tags[id])
					}
					status = append(statuses[id], http.StatusNoContent)[restoreCounts[id]]
					restoreCounts[id]++
				}
				if status != http.StatusServiceUnavailable {
					tags[id] = fmt.Sprintf(`"state-%d"`, requestCount*len(ids)+index)
				}
				entries = append(entries, map[string]any{"status": status, "etag": tags[id]})
			}
			_ = json.NewEncoder(writer).Encode(map[string]any{"videos": entries})
		})
		expectedCounts := map[int]int{1: 3, RestoreBatchCount: defaultMaxAttempts}
		for index, err := range c.RestoreVideos(t.Context(), ids) {
			if !errors.Is(err, expectedErrors[index]) || index != 5 && restoreCounts[ids[index]] != cmp.Or(expectedCounts[index], 1) {
				t.Errorf("index=%d err=%v restoreCount=%d", index, err, restoreCounts[ids[index]])
			}
		}
		if expected := 3*2 + 1 + 2 + defaultMaxAttempts - 1; requestCount != expected {
			t.Errorf("requestCount=%d expected=%d", requestCount, expected)
		}
	})
}

func TestHiddenListingIsEmptyIfTheNodeIgnoresItsFilter(t *testing.T) {
	id, _ := videotest.GenerateVideo(1, 0, 10)
	for states, expectedCount := range map[string]int{``: 0, `, "states": [{"blocked": true}]`: 1} {
		c := newHandlerClient(t, func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"ids": [%q], "next_cursor": ""%s}`, id.String(), states)
		})
		count := 0
		for video, err := range c.ListBlocked(t.Context(), Part{}) {
			if count++; err != nil || !video.IsBlocked {
				t.Errorf("video=%+v err=%v", video, err)
			}
		}
		if count != expectedCount {
			t.Errorf("states=%q count=%d expected=%d", states, count, expectedCount)
		}
	}
}

func TestDownloadHiddenResumesAndVerifies(t *testing.T) {
	id, content := videotest.GenerateVideo(1, 0, 2*chunkBytes+7)
	corrupt := slices.Clone(content)
	corrupt[chunkBytes] ^= 1
	for expectedErr, bodies := range map[error][][]byte{nil: {content[:chunkBytes+9], content}, ErrCorrupt: {corrupt}} {
		var destination bytes.Buffer
		err := newHandlerClient(t, func(writer http.ResponseWriter, request *http.Request) {
			if !strings.HasSuffix(request.URL.Path, "/content") || len(bodies) == 0 {
				httputil.WriteProblem(writer, http.StatusNotFound, "unexpected request")
				return
			}
			_, _ = writer.Write(bodies[0])
			bodies = bodies[1:]
		}).DownloadHidden(t.Context(), id.String(), &destination)
		if !errors.Is(err, expectedErr) || err == nil && !bytes.Equal(destination.Bytes(), content) {
			t.Errorf("err=%v expectedErr=%v writtenBytes=%d", err, expectedErr, destination.Len())
		}
	}
}
