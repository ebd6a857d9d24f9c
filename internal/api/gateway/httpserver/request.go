package httpserver

import (
	"bytes"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// RegionsSuffix may follow Options.HealthPath, and sets ReadRequest.ChecksRegions.
const RegionsSuffix = "/regions"

// ReadRequest is a GET or HEAD of one name below a prefix of Options, or of Options.HealthPath. It is valid
// until ServeRead returns. A repeated header field is joined with commas.
type ReadRequest struct {
	IsHead        bool
	IsHealthCheck bool
	ChecksRegions bool
	IsPrivate     bool
	Name          []byte
	Range         string
	IfRange       string
	IfMatch       string
	IfNoneMatch   string
	RequestID     string
	TraceParent   string
	ReceivedAt    time.Time
	// NeedsEmptyRefusal is set by the field Empty-Refusal. nginx closes its connection to discard a body.
	NeedsEmptyRefusal bool
	// ContinuesView is set by httputil.ContinuesViewField.
	ContinuesView bool
	// IsDirect is set by httputil.DirectQuery.
	IsDirect bool
	// IsHedge is set by httputil.HedgedReadField.
	IsHedge bool
	// ClientAddress is the peer of the connection, if that has an IP address. Only ServeRead gets it.
	ClientAddress netip.Addr
	// IsBatch is set by httputil.BatchPriority.
	IsBatch bool
	// InterimDelay is set by httputil.InterimField, and is otherwise 0.
	InterimDelay time.Duration
	// QueueTime is how long the request waited for its event loop before ReceivedAt.
	QueueTime time.Duration
	// IsAdmitted lets ServeReadOnLoop tell ServeRead that it has charged the request.
	IsAdmitted bool
}

// convertReadRequest returns the ReadRequest for a request that net/http parsed, if it is one.
func convertReadRequest(request *http.Request, options *Options) (ReadRequest, bool) {
	name, hasPrefix := bytes.CutPrefix([]byte(request.URL.Path), []byte(options.ReadPrefix))
	isPrivate := false
	if !hasPrefix && options.PrivatePrefix != "" {
		name, isPrivate = bytes.CutPrefix(name, []byte(options.PrivatePrefix))
		hasPrefix = isPrivate
	}
	checksRegions := request.URL.Path == options.HealthPath+RegionsSuffix
	isHealthCheck := checksRegions || request.URL.Path == options.HealthPath
	if isHealthCheck {
		name, hasPrefix = nil, true
	}
	isHead := request.Method == http.MethodHead
	if !hasPrefix || bytes.ContainsRune(name, '/') || (request.Method != http.MethodGet && !isHead) {
		return ReadRequest{}, false
	}
	getField := func(name string) string { return strings.Join(request.Header[name], ",") }
	return ReadRequest{
		IsHead:        isHead,
		IsHealthCheck: isHealthCheck,
		ChecksRegions: checksRegions,
		IsPrivate:     isPrivate,
		IsDirect:      slices.Contains(strings.Split(request.URL.RawQuery, "&"), httputil.DirectQuery),
		Name:          name,
		Range:         getField("Range"),
		IfRange:       getField("If-Range"),
		IfMatch:       getField("If-Match"),
		IfNoneMatch:   getField("If-None-Match"),
		RequestID:     getField("X-Request-Id"),
		TraceParent:   getField("Traceparent"),

		NeedsEmptyRefusal: request.Header["Empty-Refusal"] != nil,
		ContinuesView:     request.Header[httputil.ContinuesViewField] != nil,
		IsHedge:           request.Header[httputil.HedgedReadField] != nil,
		IsBatch:           slices.ContainsFunc(request.Header[httputil.PriorityField], httputil.IsBatchPriority),
		InterimDelay:      getInterimDelay(request),
	}, true
}
