package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/visibilitystore"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	maxImportAttempts = 5
	importRetryDelay  = 200 * time.Millisecond
	// importTimeout is how long a node may give no answer.
	importTimeout = 15 * time.Second
	// maxTransferDuration is only a last bound: a node ends an import that makes no progress.
	maxTransferDuration = 24 * time.Hour
	maxIdleClients      = 1024
)

// Importer spreads imports over admin endpoints, and fails over. It is safe for concurrent use.
type Importer struct {
	endpoints []string
	token     string
	idle      chan *Client // Those whose last import got an answer.
}

// NewImporter returns an Importer. It sends no request.
func NewImporter(endpoints []string, token string) *Importer {
	return &Importer{endpoints: endpoints, token: token, idle: make(chan *Client, maxIdleClients)}
}

// Import makes content durable under id. isNew is false if the cluster had the video before the
// last attempt, which then sent no bytes. If every attempt fails, the error is client.ErrUnavailable.
//
// It demotes the video before it returns. Otherwise a library would need six times its size, most of
// it on the fast disks, until the policy caught up.
func (importer *Importer) Import(ctx context.Context, id videoid.ID, content io.ReaderAt) (isNew bool, err error) {
	err = importer.callWithFailover(ctx, func(node *Client) error { return node.putVideo(ctx, id, content) })
	isNew = err == nil
	if statusError, isAnswered := errors.AsType[*client.StatusError](err); !isNew && (!isAnswered || statusError.StatusCode != http.StatusConflict) {
		return false, err
	}
	// The video is durable whatever the outcome. If demotion is unsafe at present, the policy does it later.
	_ = importer.callWithFailover(ctx, func(node *Client) error {
		if err := node.releaseImported(ctx, id, isNew); !errors.Is(err, client.ErrUnavailable) {
			return err
		}
		return nil
	})
	return isNew, nil
}

// releaseImported demotes a video that this or an earlier attempt has stored. It spares one that viewers have promoted.
func (c *Client) releaseImported(ctx context.Context, id videoid.ID, isNew bool) error {
	if !isNew {
		var placement status.Placement
		err := c.callJSON(ctx, requestTimeout, http.MethodGet, "/v1/videos/"+id.String()+"/placement", nil, &placement)
		if err != nil || placement.Tier != status.TierHot {
			return err
		}
	}
	// After half a demotion, the video would look promoted to the next run.
	return c.Release(context.WithoutCancel(ctx), id)
}

// ImportTombstone makes the deletion of id durable, whether or not the cluster has the video.
func (importer *Importer) ImportTombstone(ctx context.Context, id videoid.ID) error {
	return importer.putRecord(ctx, "/v1/tombstones/"+id.String())
}

// ImportBlock makes the block of id durable, whether or not the cluster has the video.
func (importer *Importer) ImportBlock(ctx context.Context, id videoid.ID) error {
	err := importer.putRecord(ctx, "/v1/blocks/"+id.String())
	if refusal, isStatus := errors.AsType[*client.StatusError](err); isStatus && strings.HasPrefix(refusal.Detail, unknownPathDetail) {
		return fmt.Errorf("endpoint=%s: %w", refusal.Endpoint, visibilitystore.ErrNotFinalized) // Its 404 says nothing about the cluster key.
	}
	return err
}

func (importer *Importer) putRecord(ctx context.Context, path string) error {
	return importer.callWithFailover(ctx, func(node *Client) error {
		return node.callJSON(ctx, importTimeout, http.MethodPut, path, nil, &ImportResponse{})
	})
}

// callWithFailover repeats call on other nodes while it gets no answer or a 503.
func (importer *Importer) callWithFailover(ctx context.Context, call func(*Client) error) (err error) {
	for attempt := range maxImportAttempts {
		if attempt > 0 && !wait.Sleep(ctx, importRetryDelay<<(attempt-1)) {
			return context.Cause(ctx)
		}
		var node *Client
		if node, err = importer.takeClient(ctx); err == nil {
			err = call(node)
		}
		if _, isAnswered := errors.AsType[*client.StatusError](err); err != nil && (!isAnswered || errors.Is(err, client.ErrUnavailable)) {
			continue
		}
		if node != nil {
			select {
			case importer.idle <- node:
			default:
			}
		}
		return err
	}
	return fmt.Errorf("%w after %d attempts: %w", client.ErrUnavailable, maxImportAttempts, err)
}

func (importer *Importer) takeClient(ctx context.Context) (*Client, error) {
	select {
	case node := <-importer.idle:
		return node, nil
	default:
	}
	endpoints := slices.Clone(importer.endpoints)
	rand.Shuffle(len(endpoints), func(left, right int) { endpoints[left], endpoints[right] = endpoints[right], endpoints[left] })
	return Connect(ctx, endpoints, importer.token)
}

// putVideo waits for as long as the node answers other requests, because a full link only slows an import.
func (c *Client) putVideo(ctx context.Context, id videoid.ID, content io.ReaderAt) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for wait.Sleep(ctx, probeTimeout) {
			if err := c.callJSON(ctx, importTimeout-probeTimeout, http.MethodGet, "/v1/node", nil, nil); err != nil {
				cancel(err)
			}
		}
	}()
	err := httputil.SendJSON(ctx, httputil.Request{
		Endpoint: c.endpoint, Token: c.token,
		Method: http.MethodPut, Path: "/v1/videos/" + id.String(), Header: http.Header{"Expect": {"100-continue"}},
		Body: io.NewSectionReader(content, 0, id.GetSizeBytes()), Timeout: maxTransferDuration,
	}, nil, &ImportResponse{})
	if answer, isAnswered := errors.AsType[*httputil.StatusError](err); isAnswered && answer.StatusCode == http.StatusConflict {
		if err := httputil.CheckVerification(answer.Header); err != nil {
			return fmt.Errorf("endpoint=%s: %w", c.endpoint, err) // It is no status, so callWithFailover tries another node.
		}
	}
	return convertStatusError(err)
}
