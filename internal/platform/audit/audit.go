// Package audit writes the log lines that say who asked for a deletion or a change, and how it ended.
//
// An operation has one line with its outcome. One that cannot be undone has another before it begins, so a process
// that is killed in between has still named the caller. No line has a token or a whole video ID.
package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/logging"
)

const (
	// Anybody can send a request without a valid token, so the lines of such refusals are limited per process.
	anonymousLinesPerSecond = 1
	anonymousBurstCount     = 20

	maxValueBytes        = 8 << 10
	maxForwardedForBytes = 100
	// The lengths of a video ID's text and of its label, as in package videoid.
	idLength    = 104
	labelLength = 20
)

// idPattern matches every run of base64url that could contain a video ID.
var idPattern = regexp.MustCompile(`[\w-]{` + strconv.Itoa(idLength) + `,}`)

// Outcome says how far an operation has come.
type Outcome string

// The outcomes.
const (
	outcomeStarted   Outcome = "started"
	OutcomeSucceeded Outcome = "succeeded"
	OutcomeRefused   Outcome = "refused" // Nothing has changed.
	OutcomeFailed    Outcome = "failed"  // The operation may still take effect.
)

// GetOutcome returns the outcome of an HTTP response.
func GetOutcome(statusCode int) Outcome {
	switch {
	case statusCode < http.StatusMultipleChoices:
		return OutcomeSucceeded
	case statusCode < http.StatusInternalServerError:
		return OutcomeRefused
	}
	return OutcomeFailed
}

// Caller is the sender of a request.
type Caller struct {
	Name    string `json:"name,omitempty"` // empty without a valid credential
	Address string `json:"address,omitempty"`
}

// Log is safe for concurrent use. A nil Log writes nothing.
type Log struct {
	logger          *slog.Logger
	getTokenName    func(token string) string
	anonymousLines  *rate.Limiter
	suppressedCount atomic.Int64
}

// NewLog returns a Log that writes to logger. Only NewHTTPOperation uses getTokenName, which returns "" for an invalid token.
func NewLog(logger *slog.Logger, getTokenName func(token string) string) *Log {
	return &Log{logger: logger, getTokenName: getTokenName, anonymousLines: rate.NewLimiter(anonymousLinesPerSecond, anonymousBurstCount)}
}

// Operation collects the fields of one request's lines. One goroutine uses it. The zero value writes nothing.
type Operation struct {
	Caller Caller
	log    *Log
	action string
	fields []slog.Attr
}

// NewOperation writes nothing yet.
func (log *Log) NewOperation(action string, caller Caller) *Operation {
	return &Operation{Caller: caller, log: log, action: action}
}

// NewHTTPOperation is NewOperation for the bearer of request's token.
func (log *Log) NewHTTPOperation(action string, request *http.Request) *Operation {
	if log == nil {
		return &Operation{}
	}
	token := httputil.GetBearerToken(request.Header.Get("Authorization"))
	operation := log.NewOperation(action, Caller{Name: log.getTokenName(token), Address: request.RemoteAddr})
	// A proxy appends its client's address, so the end is kept.
	forwardedFor := shortenIDs(strings.Join(request.Header.Values("X-Forwarded-For"), ", "))
	operation.AddField("forwarded_for", forwardedFor[max(0, len(forwardedFor)-maxForwardedForBytes):])
	return operation
}

func shortenIDs(text string) string {
	if len(text) < idLength {
		return text
	}
	return idPattern.ReplaceAllStringFunc(text, func(id string) string { return id[:labelLength] + "..." })
}

// AddField adds a field to the later lines, unless value is empty.
func (operation *Operation) AddField(key, value string) {
	value = shortenIDs(value)
	if len(value) > maxValueBytes {
		value = value[:maxValueBytes] + "..."
	}
	if value != "" {
		operation.fields = append(operation.fields, slog.String(key, value))
	}
}

// AddRequest adds the JSON of a decoded request body.
func (operation *Operation) AddRequest(request any) {
	encoded, _ := json.Marshal(request) // It was decoded from JSON.
	operation.AddField("request", string(encoded))
}

// Discard drops the later lines of a request that turns out to be no change, such as a plan.
func (operation *Operation) Discard() { operation.log = nil }

// RecordStart writes the line that precedes the operation's effect.
func (operation *Operation) RecordStart() { operation.writeLine(outcomeStarted) }

// RecordResponse is RecordOutcome for an HTTP response.
func (operation *Operation) RecordResponse(statusCode int, cause string) {
	operation.AddField("status", strconv.Itoa(statusCode))
	operation.RecordOutcome(GetOutcome(statusCode), cause)
}

// RecordOutcome writes the operation's last line, and ignores later calls. cause may be empty.
func (operation *Operation) RecordOutcome(outcome Outcome, cause string) {
	operation.AddField("error", cause)
	if operation.log != nil && operation.Caller.Name == "" && outcome == OutcomeRefused {
		operation.limitAnonymousLines()
	}
	operation.writeLine(outcome)
	operation.Discard()
}

func (operation *Operation) limitAnonymousLines() {
	if !operation.log.anonymousLines.Allow() {
		operation.log.suppressedCount.Add(1)
		operation.Discard()
		return
	}
	suppressedCount := operation.log.suppressedCount.Swap(0)
	if suppressedCount > 0 {
		operation.AddField("suppressed_line_count", strconv.FormatInt(suppressedCount, 10))
	}
}

func (operation *Operation) writeLine(outcome Outcome) {
	if operation.log == nil {
		return
	}
	fields := slices.Concat([]slog.Attr{
		slog.String("outcome", string(outcome)),
		slog.String("caller", cmp.Or(operation.Caller.Name, "(anonymous)")),
		slog.String("address", operation.Caller.Address),
	}, operation.fields)
	operation.log.logger.LogAttrs(context.Background(), logging.LevelAudit, operation.action, fields...)
}

type operationKey struct{}

// WithOperation returns a context from which GetOperation returns operation.
func WithOperation(ctx context.Context, operation *Operation) context.Context {
	return context.WithValue(ctx, operationKey{}, operation)
}

// GetOperation returns the operation of ctx, or one that writes nothing.
func GetOperation(ctx context.Context) *Operation {
	if operation, isSet := ctx.Value(operationKey{}).(*Operation); isSet {
		return operation
	}
	return &Operation{}
}
