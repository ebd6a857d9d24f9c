package client

import (
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

// The node ignores the part and refuses large pages, like one of 0.4.0. Each page has the video of one group.
func TestListPartContinuesWithSmallPagesAfterAFailure(t *testing.T) {
	var ids, limits []string
	for group := range uint32(4) {
		id, _ := videotest.GenerateVideo(uint64(group), group, 1)
		ids = append(ids, id.String())
	}
	transport := handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
		parameters := request.URL.Query()
		limits = append(limits, parameters.Get("limit"))
		if parameters.Get("limit") != "1000" || parameters.Get("part") != "1/2" {
			writer.WriteHeader(http.StatusBadRequest)
			return
		}
		index, _ := strconv.Atoi(parameters.Get("cursor"))
		_ = json.NewEncoder(writer).Encode(map[string]any{"ids": ids[index : index+1], "next_cursor": []string{"1", "2", "3", ""}[index]})
	})
	endpoints := []string{"https://a.invalid"}
	c := newTestClient(t, endpoints, Options{AdminEndpoints: endpoints, Transport: transport})
	var listedIDs []string
	for video, err := range c.ListPart(t.Context(), Part{Index: 1, Count: 2}) {
		if err != nil {
			t.Fatal(err)
		}
		listedIDs = append(listedIDs, video.ID)
	}
	if !slices.Equal(listedIDs, []string{ids[1], ids[3]}) || !slices.Equal(limits, []string{"1000", "50000", "1000", "1000", "1000"}) {
		t.Errorf("listedIDs=%q limits=%q", listedIDs, limits)
	}
}

func TestListWaitsForAPageThatCrossesFullLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id, _ := videotest.GenerateVideo(1, 0, 1)
		transport := causeTransport(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != healthPath {
				wait.Sleep(request.Context(), time.Minute)
			}
			_ = json.NewEncoder(writer).Encode(map[string]any{"ids": []string{id.String()}})
		})
		c := newTestClient(t, simulatedEndpoints, Options{AdminEndpoints: simulatedEndpoints, Transport: transport})
		var listedIDs []string
		for video, err := range c.List(t.Context()) {
			if err != nil {
				t.Fatal(err)
			}
			listedIDs = append(listedIDs, video.ID)
		}
		if !slices.Equal(listedIDs, []string{id.String()}) {
			t.Errorf("listedIDs=%q expected=%s", listedIDs, id)
		}
	})
}

func TestListGivesHungEndpointsNoMoreTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := causeTransport(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
		c := newTestClient(t, simulatedEndpoints, Options{AdminEndpoints: simulatedEndpoints, Transport: transport})
		startTime := time.Now()
		var lastErr error
		for _, err := range c.List(t.Context()) {
			lastErr = err
		}
		if limit := time.Duration(c.options.MaxAttempts+1) * c.options.StallTimeout; lastErr == nil || time.Since(startTime) > limit {
			t.Errorf("error=%v elapsed=%s limit=%s", lastErr, time.Since(startTime), limit)
		}
		time.Sleep(time.Minute) // The last probes end.
	})
}
