package gateway

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/valyala/fastjson"

	"github.com/coralreel/coralreel/internal/core/routing"
)

const (
	maxPlayIDCount      = 100
	maxPlayRequestBytes = 64 << 10
)

// playRequest is the body of a request for play URLs. It aliases the memory of its parser, because encoding/json would
// take a third of the request's time.
type playRequest struct {
	ids             []*fastjson.Value // Strings.
	hasIDs          bool
	region, viewer  []byte
	hasExpiry       bool
	lifetimeSeconds int64
}

// playPlan is a valid playRequest.
type playPlan struct {
	ids     []*fastjson.Value
	ranker  *routing.Ranker
	request routing.Request // Without an ID.
	// readURLKey is empty unless the URLs are private.
	readURLKey string
	expiresAt  time.Time
}

func parsePlayRequest(parser *fastjson.Parser, body []byte) (request playRequest, err error) {
	if len(body) > maxPlayRequestBytes {
		return request, fmt.Errorf("it exceeds maxBytes=%d", maxPlayRequestBytes)
	}
	body = bytes.TrimPrefix(body, []byte("\ufeff"))
	document, err := parser.ParseBytes(body)
	if err != nil {
		return request, err
	}
	if err := fastjson.ValidateBytes(body); err != nil { // The parser accepts invalid strings and numbers.
		return request, err
	}
	object, err := document.Object()
	if err != nil {
		return request, err
	}
	object.Visit(func(name []byte, value *fastjson.Value) {
		if fieldErr := request.setField(name, value); fieldErr != nil && err == nil {
			err = fmt.Errorf("field %.100q: %w", name, fieldErr)
		}
	})
	return request, err
}

func (request *playRequest) setField(name []byte, value *fastjson.Value) (err error) {
	switch {
	case value.Type() == fastjson.TypeNull:
	case string(name) == "ids":
		request.ids, err = value.Array()
		request.hasIDs = true
		if slices.ContainsFunc(request.ids, func(id *fastjson.Value) bool { return id.Type() != fastjson.TypeString }) {
			err = errors.New("every ID must be a string")
		}
	case string(name) == "region":
		request.region, err = value.StringBytes()
	case string(name) == "viewer":
		request.viewer, err = value.StringBytes()
	case string(name) == "expires_in_seconds":
		request.lifetimeSeconds, err = value.Int64()
		request.hasExpiry = true
	default:
		err = errors.New("unknown field")
	}
	return err
}

func (server *Server) planPlayURLs(parser *fastjson.Parser, body []byte) (plan playPlan, err error) {
	request, err := parsePlayRequest(parser, body)
	if err != nil {
		return plan, newRequestError(http.StatusBadRequest,
			"body must be a JSON object with ids, and optionally region, viewer and expires_in_seconds: %.300v", err)
	}
	if !request.hasIDs || len(request.ids) > maxPlayIDCount {
		return plan, newRequestError(http.StatusBadRequest,
			"body must have ids, a list of at most %d video IDs: idCount=%d", maxPlayIDCount, len(request.ids))
	}
	plan.ids, plan.ranker = request.ids, server.options.Steering.GetRanker()
	plan.request.Region = plan.ranker.Map.Nodes[server.options.Steering.GetOwnNode()].Region
	if name, regions := bytes.TrimSpace(request.region), plan.ranker.Map.Regions[:]; len(name) > 0 {
		if plan.request.Region = slices.Index(regions, string(name)); plan.request.Region < 0 {
			return plan, newRequestError(http.StatusBadRequest, "region=%.100q is none of regions=%q", name, regions)
		}
	}
	if plan.request.IsSeedStable = len(request.viewer) > 0; plan.request.IsSeedStable {
		digest := sha256.Sum256(request.viewer) // Every node must compute the same seed.
		plan.request.Seed = binary.BigEndian.Uint64(digest[:])
	}
	if request.hasExpiry {
		plan.expiresAt = time.Now().Add(time.Duration(request.lifetimeSeconds) * time.Second)
		plan.readURLKey, err = server.getSigningKey()
		err = cmp.Or(validateURLLifetime(request.lifetimeSeconds), err)
	}
	return plan, err
}
