package membership

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/audit"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

const (
	maxRequestBytes = 16 << 20
	// electionTimeout is how long a request waits for a controller that accepts changes.
	electionTimeout = 10 * time.Second
	retryInterval   = 250 * time.Millisecond
	changeTimeout   = 60 * time.Second
	// commitPeriod is the time after its choice within which a controller may commit a change.
	commitPeriod = 20 * time.Second
)

// refusalError is a failure of an admin request, with its HTTP status.
type refusalError struct {
	status int
	detail string
}

func (e *refusalError) Error() string { return e.detail }

func newRefusal(status int, format string, arguments ...any) error {
	return &refusalError{status: status, detail: fmt.Sprintf(format, arguments...)}
}

// NewAdminHandler returns the handler of the paths under /v1/cluster/. The caller checks the admin token.
func (a *Agent) NewAdminHandler(checkRemoval RemovalCheck) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		switch request.Method + " " + request.URL.Path {
		case "GET /v1/cluster/map":
			a.serveMap(w, request)
		case "GET /v1/cluster/controllers":
			writeJSON(w, a.fetchControllerStatus(request.Context()))
		case "GET /v1/cluster/settings":
			a.serveSettings(w, request)
		case "POST /v1/cluster/changes":
			serveJSON(w, request, func(ctx context.Context, change protocol.ChangeRequest) (protocol.ChangePlan, error) {
				auditRequest(ctx, change, change.Apply)
				if change.Hold || change.Rebalance != nil { // A leader of release 0.6.0 would ignore either, and apply the rest.
					if err := a.fetchControllersMap(ctx).RequireFormat(clustermap.FormatVersion4); err != nil {
						return protocol.ChangePlan{}, newRefusal(http.StatusBadRequest, "hold or rebalance: %v", err)
					}
				}
				if change.Settings.HasLiveKeys() {
					return a.submitSettings(ctx, change)
				}
				return a.submitCheckedChange(ctx, change, checkRemoval)
			})
		case "POST /v1/cluster/recover":
			serveJSON(w, request, a.recoverControllers)
		case "POST /v1/cluster/upgrade":
			serveJSON(w, request, a.upgradeCluster)
		default:
			httputil.WriteProblem(w, http.StatusNotFound, fmt.Sprintf(
				"no such operation: %s %s; expected GET map, GET controllers, GET settings, POST changes, POST recover or POST upgrade under /v1/cluster/",
				request.Method, request.URL.Path))
		}
	})
}

// fetchControllersMap returns the newest map of the reachable controllers, because the last change may have gone through another node.
func (a *Agent) fetchControllersMap(ctx context.Context) *clustermap.Map {
	return a.catchUpWithControllers(ctx, a.GetControllerStatus(ctx))
}

func (a *Agent) catchUpWithControllers(ctx context.Context, status ControllerStatus) *clustermap.Map {
	for _, report := range status.Controllers {
		if err := a.CatchUp(ctx, report.Name, report.Epoch); err != nil {
			a.logger.Warn("cannot update the cluster map", "error", err)
		}
	}
	return a.GetMap()
}

// fetchControllerStatus includes a controller that was just added through another node, for which an operator may be waiting.
func (a *Agent) fetchControllerStatus(ctx context.Context) ControllerStatus {
	knownControllers := a.GetMap().Controllers
	status := a.GetControllerStatus(ctx)
	if slices.Equal(a.catchUpWithControllers(ctx, status).Controllers, knownControllers) {
		return status
	}
	return a.GetControllerStatus(ctx)
}

func (a *Agent) serveMap(w http.ResponseWriter, request *http.Request) {
	current := a.fetchControllersMap(request.Context())
	switch format := request.URL.Query().Get("format"); strings.ToLower(format) {
	case "", "json":
		writeJSON(w, DescribeMap(current))
	case "binary":
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = w.Write(current.Encode()) // A failed write means that the client is gone.
	default:
		httputil.WriteProblem(w, http.StatusBadRequest, fmt.Sprintf("format=%q is neither json nor binary", format))
	}
}

func serveJSON[Request, Reply any](w http.ResponseWriter, httpRequest *http.Request, handle func(context.Context, Request) (Reply, error)) {
	var request Request
	body, err := io.ReadAll(http.MaxBytesReader(w, httpRequest.Body, maxRequestBytes))
	if err == nil {
		err = DecodeStrictJSON(body, &request)
	}
	if err != nil {
		httputil.WriteProblem(w, http.StatusBadRequest, "decode the JSON body: "+err.Error())
		return
	}
	reply, err := handle(httpRequest.Context(), request)
	if refusal, ok := errors.AsType[*refusalError](err); ok {
		httputil.WriteProblem(w, refusal.status, refusal.detail)
	} else if err != nil {
		httputil.WriteProblem(w, http.StatusServiceUnavailable, err.Error())
	} else {
		writeJSON(w, reply)
	}
}

// DecodeStrictJSON decodes one JSON value that an operator wrote. It accepts a byte order mark and rejects unknown fields.
func DecodeStrictJSON(data []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\uFEFF"))))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return err
	}
	if decoder.More() {
		return fmt.Errorf("unexpected data after offset=%d", decoder.InputOffset())
	}
	return nil
}

func writeJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(value) // A failed write means that the client is gone.
}

func (a *Agent) submitChange(ctx context.Context, request protocol.ChangeRequest) (protocol.ChangePlan, error) {
	buildMessage := func(report ControllerReport) any {
		message := protocol.ChangeMessage{
			ChangeRequest: request, Caller: audit.GetOperation(ctx).Caller,
			Leadership: protocol.Leadership{Generation: report.Epoch.GetGeneration(), RaftTerm: report.RaftTerm},
		}
		if report.ClockMillis != 0 {
			message.DeadlineMillis = report.ClockMillis + commitPeriod.Milliseconds()
		}
		return message
	}
	plan, err := a.callController(ctx, protocol.MethodChange, buildMessage, request.AcceptDataLoss)
	if err == nil && plan.IsApplied && (request.RemoveController != "" || request.MoveController != nil) {
		err = a.waitForControllerRemoval(ctx, plan.NextEpoch)
	}
	return plan, err
}

// callController sends a request to one controller. It repeats it only after protocol.RefusalElection: a change whose
// outcome is unknown is never repeated.
func (a *Agent) callController(
	ctx context.Context, method uint8, buildRequest func(ControllerReport) any, acceptsUnverified bool,
) (protocol.ChangePlan, error) {
	const maxAttemptCount = 3
	caller, err := a.getCaller()
	if err != nil {
		return protocol.ChangePlan{}, err
	}
	var controller string
	reply := protocol.ChangeReply{Refusal: protocol.RefusalElection}
	for attemptCount := 0; reply.Refusal == protocol.RefusalElection && attemptCount < maxAttemptCount; attemptCount++ {
		report, err := a.waitForController(ctx, acceptsUnverified)
		if err != nil {
			return protocol.ChangePlan{}, err
		}
		controller = report.Name
		request, deadline := buildRequest(report), time.Now().Add(commitPeriod)
		reply, err = protocol.Call[protocol.ChangeReply](ctx, caller, controller, method, changeTimeout, request)
		if rpc.IsRefusal(err) {
			return protocol.ChangePlan{}, fmt.Errorf("the call to controller=%s was refused, so nothing has changed; send the request to another node: %w", controller, err)
		}
		if err != nil {
			if message, isChange := request.(protocol.ChangeMessage); isChange && message.Apply {
				wait.Sleep(ctx, time.Until(deadline))
			}
			return protocol.ChangePlan{}, fmt.Errorf("controller=%s did not answer, so the outcome is unknown; check `coralreel cluster show`: %w", controller, err)
		}
	}
	switch reply.Refusal {
	case "":
	case protocol.RefusalInvalid:
		return protocol.ChangePlan{}, newRefusal(http.StatusBadRequest, "%s", reply.Detail)
	case protocol.RefusalConflict:
		return protocol.ChangePlan{}, newRefusal(http.StatusConflict, "%s", reply.Detail)
	default:
		return protocol.ChangePlan{}, errors.New(reply.Detail)
	}
	// The check of a removal must see the plan's map, and the operator's next request to this node an applied change.
	epoch := reply.Plan.Epoch
	if reply.Plan.IsApplied {
		epoch = reply.Plan.NextEpoch
	}
	if err := a.CatchUp(ctx, controller, epoch); err != nil {
		a.logger.Warn("cannot fetch the map of a change", "error", err)
	}
	return reply.Plan, nil
}

// waitForController returns a controller that accepts changes, preferably the leader. With acceptsUnverified,
// one with protocol.ProblemUnverified suffices after electionTimeout.
func (a *Agent) waitForController(ctx context.Context, acceptsUnverified bool) (ControllerReport, error) {
	deadline := time.Now().Add(electionTimeout)
	for {
		var selected ControllerReport
		var problems []string
		isOverdue := time.Now().After(deadline)
		for _, report := range a.GetControllerStatus(ctx).Controllers {
			isTolerated := acceptsUnverified && isOverdue && report.Problem == protocol.ProblemUnverified
			if report.Problem != "" && !isTolerated {
				problems = append(problems, report.Name+": "+report.Problem)
			} else if selected.Name == "" || report.Role == protocol.RoleLeader {
				selected = report
			}
		}
		if selected.Name != "" {
			return selected, nil
		}
		if isOverdue {
			return ControllerReport{}, fmt.Errorf("no controller accepts changes (%s); start the controllers, or run `coralreel cluster recover` if their quorum is lost permanently", strings.Join(problems, "; "))
		}
		if !wait.Sleep(ctx, retryInterval) {
			return ControllerReport{}, ctx.Err()
		}
	}
}
