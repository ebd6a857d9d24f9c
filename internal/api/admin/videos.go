package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/tiering/demotion"
	"github.com/coralreel/coralreel/internal/datapath/tiering/heattracker"
	"github.com/coralreel/coralreel/internal/datapath/tiering/promotion"
	"github.com/coralreel/coralreel/internal/datapath/visibilitystore"
	"github.com/coralreel/coralreel/internal/platform/audit"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

const (
	// MaxPromotionVideos bounds one request for promotion.
	MaxPromotionVideos = 256
	maxPromotionBytes  = 1 << 20
	// MaxPinDuration bounds how long a promotion overrides the policy.
	MaxPinDuration = 30 * 24 * time.Hour
)

// handleVideo authenticates the ID in the path, and maps the outcome of action to a response.
func (server server) handleVideo(action func(context.Context, videoid.ID) (any, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		id, isValid := server.authenticateVideo(writer, request)
		if !isValid {
			return
		}
		if body, err := action(request.Context(), id); err != nil {
			writeVideoProblem(writer, err)
		} else {
			writeJSON(writer, body)
		}
	}
}

// authenticateVideo returns the ID in the path, unless it is known to be deleted. It writes the response if it returns false.
func (server server) authenticateVideo(writer http.ResponseWriter, request *http.Request) (id videoid.ID, isValid bool) {
	id, err := server.Signer.Authenticate([]byte(request.PathValue("id")))
	if err != nil {
		httputil.WriteProblem(writer, http.StatusNotFound, err.Error())
	} else if err = cmp.Or(server.Node.CheckNotDeleted(id), server.checkGroup(id)); err != nil {
		writeVideoProblem(writer, err)
	}
	return id, err == nil
}

func writeVideoProblem(writer http.ResponseWriter, err error) {
	statusCode := http.StatusServiceUnavailable
	if errors.Is(err, videoid.ErrDeleted) {
		statusCode = http.StatusGone
	}
	httputil.WriteProblem(writer, statusCode, err.Error())
}

// checkGroup fails if this node's map is behind, or if id comes from a larger cluster with the same key.
func (server server) checkGroup(id videoid.ID) error {
	if view := server.Node.Network.GetView(); !view.HasGroup(id.GetGroup()) {
		return fmt.Errorf("this node's map lacks the video's placement group: group=%d groupCount=%d", id.GetGroup(), len(view.Groups))
	}
	return nil
}

func (server server) getPlacement(ctx context.Context, id videoid.ID) (any, error) {
	return status.FindPlacement(ctx, server.Node.Network.GetView(), id)
}

func (server server) serveDemotion(writer http.ResponseWriter, request *http.Request) {
	text := "false"
	if query := request.URL.Query(); query.Has("keep_pins") {
		text = query.Get("keep_pins")
	}
	switch keepsPins, err := strconv.ParseBool(strings.TrimSpace(text)); {
	case err != nil:
		httputil.WriteProblem(writer, http.StatusBadRequest, fmt.Sprintf("keep_pins=%q must be true or false", text))
	case keepsPins:
		server.handleVideo(server.releaseVideo)(writer, request)
	default:
		server.handleVideo(server.demoteVideo)(writer, request)
	}
}

func (server server) releaseVideo(ctx context.Context, id videoid.ID) (any, error) {
	err := server.Node.Demoter.Release(ctx, id)
	if errors.Is(err, demotion.ErrPinned) {
		return map[string]string{"tier": status.TierPromoted}, nil
	}
	return map[string]string{"tier": status.TierCold}, err
}

func (server server) demoteVideo(ctx context.Context, id videoid.ID) (any, error) {
	return map[string]string{"tier": status.TierCold}, server.Node.Demoter.Demote(ctx, id)
}

// Explanation is the body of GET /v1/videos/{id}/explanation.
type Explanation struct {
	status.Placement
	// State is nil if no quorum has reported it, as before the upgrade to format version 4.
	State            *client.State                   `json:"state,omitempty"`
	IsDemotionPaused bool                            `json:"demotion_paused"`
	Regions          []heattracker.RegionExplanation `json:"regions"`
}

func (server server) explainVideo(ctx context.Context, id videoid.ID) (any, error) {
	outcomes := make(chan visibilitystore.Outcome, 1) // An unreachable holder then delays both calls at once.
	go func() { outcomes <- server.Node.ReadVisibility(ctx, []videoid.ID{id})[0] }()
	view := server.Node.Network.GetView()
	placement, err := status.FindPlacement(ctx, view, id)
	if err != nil {
		return nil, err
	}
	explanation := Explanation{Placement: placement, IsDemotionPaused: view.IsDemotionPaused, Regions: server.Node.Heat.Explain(ctx, id)}
	if outcome := <-outcomes; outcome.Err == nil {
		explanation.State = new(describeState(outcome.Record))
	}
	return explanation, nil
}

// PromotionRequest is the body of POST /v1/promotions.
type PromotionRequest struct {
	IDs      []string `json:"ids"`
	Regions  []string `json:"regions,omitempty"`  // Default: all.
	Duration string   `json:"duration,omitempty"` // Default: heat.half_life.
}

// PromotionResponse lists the videos that do not have their replicas, each with the cause.
type PromotionResponse struct {
	PromotedCount int               `json:"promoted_count"`
	Failures      map[string]string `json:"failures"`
	// PartlyPromoted has, for those of Failures that have their replicas in some regions, these regions.
	PartlyPromoted map[string][]string `json:"partly_promoted"`
}

func (server server) servePromotion(writer http.ResponseWriter, request *http.Request) {
	ids, regions, duration, err := server.parsePromotion(http.MaxBytesReader(writer, request.Body, maxPromotionBytes))
	if err != nil {
		httputil.WriteProblem(writer, http.StatusBadRequest, err.Error())
		return
	}
	response := PromotionResponse{Failures: map[string]string{}, PartlyPromoted: map[string][]string{}}
	for index, err := range server.Node.Promoter.Pin(request.Context(), ids, regions, duration) {
		if err != nil {
			response.Failures[ids[index].String()] = err.Error()
		} else {
			response.PromotedCount++
		}
		if pinError, isPinError := errors.AsType[*promotion.PinError](err); isPinError && len(pinError.PromotedRegions) > 0 {
			response.PartlyPromoted[ids[index].String()] = pinError.PromotedRegions
		}
	}
	auditPromotion(audit.GetOperation(request.Context()), ids, response)
	writeJSON(writer, response)
}

func (server server) parsePromotion(reader io.Reader) (ids []videoid.ID, regions []int, duration time.Duration, err error) {
	var request PromotionRequest
	body, err := io.ReadAll(reader)
	if err == nil {
		err = membership.DecodeStrictJSON(body, &request)
	}
	if err != nil {
		return nil, nil, 0, err
	}
	if len(request.IDs) == 0 || len(request.IDs) > MaxPromotionVideos {
		return nil, nil, 0, fmt.Errorf("ids has %d elements, and must have 1 to %d", len(request.IDs), MaxPromotionVideos)
	}
	ids = make([]videoid.ID, len(request.IDs))
	for index, text := range request.IDs {
		if ids[index], err = server.Signer.Authenticate([]byte(strings.TrimSpace(text))); err == nil {
			err = server.checkGroup(ids[index])
		}
		if err != nil {
			return nil, nil, 0, fmt.Errorf("ids[%d]: %w", index, err)
		}
	}
	regionNames := server.Membership.GetMap().Regions[:]
	if len(request.Regions) == 0 {
		request.Regions = regionNames
	}
	for _, name := range request.Regions {
		region := slices.IndexFunc(regionNames, func(known string) bool { return strings.EqualFold(known, strings.TrimSpace(name)) })
		if region < 0 {
			return nil, nil, 0, fmt.Errorf("region=%q is not one of %q", name, regionNames)
		}
		if !slices.Contains(regions, region) {
			regions = append(regions, region)
		}
	}
	duration = server.Node.Heat.HalfLife
	if request.Duration != "" {
		if duration, err = time.ParseDuration(strings.TrimSpace(request.Duration)); err != nil || duration <= 0 || duration > MaxPinDuration {
			return nil, nil, 0, fmt.Errorf("duration=%q must be a positive duration such as 90m, of at most %v", request.Duration, MaxPinDuration)
		}
	}
	return ids, regions, duration, nil
}
