package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// RestoreBatchCount is the number of videos that RestoreVideos sends in one request.
const RestoreBatchCount = 1000

// batchVideo is the progress of one video in a sequence of batch requests.
type batchVideo struct {
	id  videoid.ID
	tag string // The precondition of its restore, or empty before the state is read.
	err error  // The outcome of its latest request.
}

// RestoreVideos is Restore for any number of videos, with two requests for each RestoreBatchCount of them.
// It returns one error for each of ids, which is nil if that video is restored.
func (c *Client) RestoreVideos(ctx context.Context, ids []string) []error {
	videos := make([]*batchVideo, len(ids))
	for index, text := range ids {
		videos[index] = new(batchVideo)
		videos[index].id, videos[index].err = parseID(text)
	}
	for batch := range slices.Chunk(videos, RestoreBatchCount) {
		c.executeBatch(ctx, "/v1/video-states", batch)
		c.executeBatch(ctx, "/v1/restores", batch)
	}
	failures := make([]error, len(ids))
	for index, video := range videos {
		if failures[index] = video.err; !errors.Is(video.err, ErrInvalidID) {
			failures[index] = wrapVideoError("restore", video.id, video.err)
		}
	}
	return failures
}

// executeBatch sends the videos that have no error yet, and repeats the request for those whose failure is transient.
func (c *Client) executeBatch(ctx context.Context, path string, videos []*batchVideo) {
	pending := slices.DeleteFunc(slices.Clone(videos), func(video *batchVideo) bool { return video.err != nil })
	f, err := c.newFailover(c.endpoints)
	for err == nil && len(pending) > 0 {
		if failure := f.sendBatch(ctx, path, pending); failure != nil {
			err = f.prepareRetry(ctx, failure)
			continue
		}
		sentCount := len(pending)
		pending = slices.DeleteFunc(pending, func(video *batchVideo) bool { return video.err == nil || !isRetryable(video.err) })
		if len(pending) == 0 {
			return
		}
		if len(pending) < sentCount {
			f.recordProgress()
		}
		err = f.prepareRetry(ctx, pending[0].err)
	}
	for _, video := range pending {
		if !errors.Is(video.err, ErrUnavailable) { // Otherwise it names the video's own unreachable holders.
			video.err = err
		}
	}
}

// sendBatch sets the outcome and the tag of each video, unless the whole request fails.
func (f *failover) sendBatch(ctx context.Context, path string, videos []*batchVideo) error {
	body := map[string][]string{}
	for _, video := range videos {
		body["ids"] = append(body["ids"], video.id.String())
		if video.tag != "" {
			body["if_match"] = append(body["if_match"], video.tag)
		}
	}
	document, _ := json.Marshal(body) // It cannot fail on strings.
	post := request{method: http.MethodPost, path: path, header: f.client.newAuthorizedHeader(), document: string(document)}
	post.header.Set("Content-Type", "application/json")
	a, err := f.openResponse(ctx, post)
	if err != nil {
		return err
	}
	defer a.Close()
	var response struct {
		Videos []struct {
			StatusCode int    `json:"status"`
			Detail     string `json:"error"`
			EntityTag  string `json:"etag"`
		} `json:"videos"`
	}
	if err := a.decodeJSON(&response); err != nil {
		return err
	}
	if len(response.Videos) != len(videos) {
		return a.wrapError(fmt.Errorf("the response has videoCount=%d, expected %d", len(response.Videos), len(videos)))
	}
	for index, entry := range response.Videos {
		switch video := videos[index]; entry.StatusCode {
		case http.StatusOK:
			video.tag, video.err = entry.EntityTag, nil
		case http.StatusNoContent:
			video.err = nil
		case http.StatusPreconditionFailed:
			video.tag, video.err = entry.EntityTag, errSuperseded
		default:
			failure := &StatusError{Endpoint: a.endpoint.baseURL, StatusCode: entry.StatusCode, Detail: entry.Detail}
			if video.err = failure; failure.isRetryable() {
				failure.RetryAfter = time.Second // As in the response to a single request.
			}
		}
	}
	return nil
}
