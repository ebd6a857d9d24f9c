package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// An attempt that the client has given up can wait in the socket of a paused node, and take effect much later. So every change of a
// video's state has the entity tag of an earlier state as its precondition. The cluster refuses it after a later, opposite change.

const (
	stateTagPrefix = `"state-`
	// initialStateTag is the tag of a video that no request has changed. A first block or delete so needs no read.
	initialStateTag = stateTagPrefix + `0"`
	// unknownPathDetail starts the 404 with which release 0.6.0 answers a block, a restore and a read of the state.
	unknownPathDetail = "unknown path"
)

// errSuperseded follows a concurrent, opposite change, or a failed attempt that took effect in part.
var errSuperseded = errors.New("other requests keep changing the video's state")

// State tells whether a video is hidden. A block and a deletion are independent.
type State struct {
	IsBlocked bool `json:"blocked"`
	// Both times are zero unless the video is deleted, and Restore can still undo that.
	DeletedAt     time.Time `json:"deleted_at,omitzero"`
	RetainedUntil time.Time `json:"retained_until,omitzero"`
}

type taggedState struct {
	State
	EntityTag string `json:"etag"`
}

// GetState returns the state that a quorum has of a video, or ErrDeleted once it is purged. It needs a delete, list or admin token.
func (c *Client) GetState(ctx context.Context, id string) (State, error) {
	var state taggedState
	err := callWithID("get the state of", id, func(id videoid.ID) (err error) {
		state, err = c.fetchState(ctx, id)
		return err
	})
	return state.State, err
}

// Block returns once the block of a video is durable. Within 5 s, reads fail with ErrBlocked. The cluster keeps the video.
// Like Unblock, Delete, Purge and Restore, it is idempotent, and needs the delete token or the admin token.
func (c *Client) Block(ctx context.Context, id string) error {
	return callWithID("block", id, func(id videoid.ID) error {
		return c.changeState(ctx, http.MethodPut, getVideoPath(id)+"/block", initialStateTag)
	})
}

// Unblock returns once the end of a block is durable. It undoes no deletion.
func (c *Client) Unblock(ctx context.Context, id string) error {
	return callWithID("unblock", id, func(id videoid.ID) error { return c.undoChange(ctx, id, http.MethodDelete, "/block") })
}

// Delete returns once the deletion is durable. It is permanent, unless the cluster has a delete.retention, within which Restore
// undoes it. The cluster refuses a video of the S3 gateway unless Options.DeletesS3Videos is set, and never retains one.
func (c *Client) Delete(ctx context.Context, id string) error {
	return callWithID("delete", id, func(id videoid.ID) error {
		return c.changeState(ctx, http.MethodDelete, c.getDeletionPath(id, false), initialStateTag)
	})
}

// Purge is a Delete that is permanent, whatever delete.retention is. It also ends the retention of a deleted video.
func (c *Client) Purge(ctx context.Context, id string) error {
	return callWithID("purge", id, func(id videoid.ID) error {
		return c.changeState(ctx, http.MethodDelete, c.getDeletionPath(id, true), "")
	})
}

// Restore returns once the end of a deletion is durable, or ErrDeleted if the video is purged. It ends no block.
// It succeeds for a video that is not deleted. RestoreVideos is faster for many videos.
func (c *Client) Restore(ctx context.Context, id string) error {
	return callWithID("restore", id, func(id videoid.ID) error { return c.undoChange(ctx, id, http.MethodPost, "/restore") })
}

func callWithID(verb, text string, call func(videoid.ID) error) error {
	id, err := parseID(text)
	if err != nil {
		return err
	}
	return wrapVideoError(verb, id, call(id))
}

func wrapVideoError(verb string, id videoid.ID, err error) error {
	if err == nil {
		return nil
	}
	// Its 404 must not match ErrNotFound, because a caller would conclude that there is no video to block.
	if refusal, isStatus := errors.AsType[*StatusError](err); isStatus && strings.HasPrefix(refusal.Detail, unknownPathDetail) {
		err = fmt.Errorf("endpoint=%s does not know this request: upgrade every node, and finalize the upgrade", refusal.Endpoint)
	}
	return fmt.Errorf("%s video %s: %w", verb, id.GetLabel(), err)
}

func (c *Client) getDeletionPath(id videoid.ID, isPurge bool) string {
	var parameters []string
	if isPurge {
		parameters = append(parameters, "purge=true")
	}
	if c.options.DeletesS3Videos {
		parameters = append(parameters, httputil.ForceS3Parameter+"=true")
	}
	return strings.TrimSuffix(getVideoPath(id)+"?"+strings.Join(parameters, "&"), "?")
}

func (c *Client) fetchState(ctx context.Context, id videoid.ID) (state taggedState, err error) {
	read := request{method: http.MethodGet, path: getVideoPath(id) + "/state", header: c.newAuthorizedHeader(), isHedged: true}
	err = c.executeRequest(ctx, c.endpoints, read, func(a *attempt) error { return a.decodeJSON(&state) })
	return state, err
}

// undoChange reads the tag first, because the change that it undoes has superseded initialStateTag.
func (c *Client) undoChange(ctx context.Context, id videoid.ID, method, pathSuffix string) error {
	state, err := c.fetchState(ctx, id)
	if err != nil {
		return err
	}
	return c.changeState(ctx, method, getVideoPath(id)+pathSuffix, state.EntityTag)
}

// changeState repeats a refused request with the tag of the refusal, because its caller still waits. An empty tag is no precondition.
func (c *Client) changeState(ctx context.Context, method, path, tag string) error {
	// The refusal of initialStateTag is no failed attempt.
	for range c.options.MaxAttempts + 1 {
		change := request{method: method, path: path, header: c.newAuthorizedHeader()}
		if tag != "" {
			change.header.Set("If-Match", tag)
		}
		err := c.executeRequest(ctx, c.endpoints, change, nil)
		refusal, isStatus := errors.AsType[*StatusError](err)
		if !isStatus || refusal.StatusCode != http.StatusPreconditionFailed || tag == "" {
			return err
		}
		// A node of release 0.6.0 refuses every state tag, and returns none. Its cluster has no restore that a late delete could undo.
		if tag = refusal.entityTag; !strings.HasPrefix(tag, stateTagPrefix) {
			tag = ""
		}
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, errSuperseded)
}
