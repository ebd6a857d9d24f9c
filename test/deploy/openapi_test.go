package deploy

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// apiChecker sends requests that it derives from docs/openapi.yaml, and validates the responses against it.
type apiChecker struct {
	t         *testing.T
	cluster   *testcluster.Cluster
	routes    map[string]*routers.Route // by operation ID
	succeeded map[string]bool
}

// apiCall is the variable part of a request. By default it has the admin token, if the operation needs a token.
type apiCall struct {
	id, query, body string
	header          http.Header
	lacksToken      bool
	tokenKind       string
}

func newAPIChecker(t *testing.T, cluster *testcluster.Cluster) *apiChecker {
	document, err := openapi3.NewLoader().LoadFromFile(testcluster.GetSourcePath("docs/openapi.yaml"))
	testcluster.Require(t, err)
	testcluster.Require(t, document.Validate(t.Context()))
	checker := &apiChecker{t: t, cluster: cluster, routes: map[string]*routers.Route{}, succeeded: map[string]bool{}}
	for path, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			checker.routes[operation.OperationID] = &routers.Route{Spec: document, Path: path, PathItem: item, Method: method, Operation: operation}
		}
	}
	return checker
}

func needsToken(operation *openapi3.Operation) bool {
	return operation.Security == nil || len(*operation.Security) > 0
}

func (checker *apiChecker) buildRequest(route *routers.Route, call apiCall) testcluster.Request {
	node := checker.cluster.Nodes[0]
	baseURL := node.AdminURL
	if slices.Contains(route.Operation.Tags, "video") {
		baseURL = node.URL
	}
	request := testcluster.Request{
		Method: route.Method, URL: baseURL + strings.NewReplacer("{id}", call.id, "{token}", call.id).Replace(route.Path) + call.query, Header: http.Header{}, Body: []byte(call.body),
	}
	if body := route.Operation.RequestBody; body != nil && body.Value.Content["application/json"] != nil {
		request.Header.Set("Content-Type", "application/json")
	} else if body != nil {
		request.Header.Set("Content-Type", "application/octet-stream")
	}
	maps.Copy(request.Header, call.header)
	if needsToken(route.Operation) && !call.lacksToken {
		request.Token = checker.cluster.GetToken(cmp.Or(call.tokenKind, "admin"))
	}
	return request
}

// call requires expectedStatus and a documented response. A request that succeeds must be documented too.
func (checker *apiChecker) call(operationID string, expectedStatus int, call apiCall) testcluster.Response {
	t, route := checker.t, checker.routes[operationID]
	t.Helper()
	request := checker.buildRequest(route, call)
	response := checker.cluster.Send(request, expectedStatus)
	built, err := request.Build()
	testcluster.Require(t, err)
	options := &openapi3filter.Options{IncludeResponseStatus: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}
	input := &openapi3filter.RequestValidationInput{Request: built, PathParams: map[string]string{"id": call.id, "token": call.id}, Route: route, Options: options}
	if expectedStatus < http.StatusBadRequest {
		checker.succeeded[operationID] = true
		err = openapi3filter.ValidateRequest(t.Context(), input)
	}
	err = errors.Join(err, openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: expectedStatus, Header: response.Header, Body: io.NopCloser(bytes.NewReader(response.Content)), Options: options,
	}))
	if err != nil {
		t.Fatalf("operationID=%s status=%d: %v", operationID, expectedStatus, err)
	}
	var value any
	if media := route.Operation.Responses.Status(expectedStatus).Value.Content["application/json"]; media != nil && json.Unmarshal(response.Content, &value) == nil {
		checkFieldsAreDocumented(t, operationID, media.Schema.Value, value)
	}
	return response
}

// checkFieldsAreDocumented does what additionalProperties=false would, which would forbid later releases to add a field.
func checkFieldsAreDocumented(t *testing.T, path string, schema *openapi3.Schema, value any) {
	switch typed := value.(type) {
	case []any:
		for _, element := range typed {
			checkFieldsAreDocumented(t, path+"[]", schema.Items.Value, element)
		}
	case map[string]any:
		properties := collectProperties(schema)
		for name, field := range typed {
			if property := properties[name]; property != nil {
				checkFieldsAreDocumented(t, path+"."+name, property.Value, field)
			} else if len(properties) > 0 {
				t.Errorf("docs/openapi.yaml lacks the field %s.%s", path, name)
			}
		}
	}
}

func collectProperties(schema *openapi3.Schema) openapi3.Schemas {
	properties := openapi3.Schemas{}
	maps.Copy(properties, schema.Properties)
	for _, part := range schema.AllOf {
		maps.Copy(properties, collectProperties(part.Value))
	}
	return properties
}

func decodeField(t *testing.T, response testcluster.Response, name string) string {
	var fields map[string]any
	testcluster.Require(t, json.Unmarshal(response.Content, &fields))
	return fmt.Sprint(fields[name])
}

func TestOpenAPIDescribesTheServer(t *testing.T) {
	cluster := testcluster.Deploy(t, testcluster.Options{Settings: []string{"upload.max_bytes = 1000"}})
	checker := newAPIChecker(t, cluster)
	id := checker.checkVideoOperations()
	checker.checkResumableOperations()
	checker.checkVisibilityOperations()
	checker.checkAdminOperations(id)
	idBody := fmt.Sprintf(`{"id":%q}`, id)
	token := filepath.Base(decodeField(t, checker.call("createReadURL", http.StatusCreated, apiCall{body: idBody}), "url"))
	checker.call("readPrivateVideo", http.StatusOK, apiCall{id: token})
	checker.call("readPrivateVideo", http.StatusUnauthorized, apiCall{id: id})
	checker.checkListToken(id)
	checker.call("releaseVideo", http.StatusNoContent, apiCall{id: id})
	checker.call("deleteVideo", http.StatusNoContent, apiCall{id: id})
	for operationID, route := range checker.routes {
		if needsToken(route.Operation) {
			checker.call(operationID, http.StatusUnauthorized, apiCall{id: id, lacksToken: true})
		}
		if slices.Contains(route.Operation.Tags, "tus") {
			continue // checkResumableOperations has their 404 and 410, which are not about videos.
		}
		if route.Operation.Responses.Status(http.StatusNotFound) != nil {
			checker.call(operationID, http.StatusNotFound, apiCall{id: "unknown", body: map[string]string{"createReadURL": `{"id":"unknown"}`}[operationID]})
		}
		if route.Operation.Responses.Status(http.StatusGone) != nil {
			checker.call(operationID, http.StatusGone, apiCall{
				id:   cmp.Or(map[string]string{"readPrivateVideo": token}[operationID], id),
				body: map[string]string{"importVideo": "content", "createReadURL": idBody}[operationID],
			})
		}
	}
	checker.checkRecovery()
	for operationID := range checker.routes {
		if !checker.succeeded[operationID] {
			t.Errorf("no request to operationID=%s succeeded", operationID)
		}
	}
}

// checkListToken sends a list token to every operation that needs a token. Only those of an export accept it.
func (checker *apiChecker) checkListToken(id string) {
	acceptedStatuses := map[string]int{
		"listVideos": http.StatusOK, "listTombstones": http.StatusOK, "discoverNodes": http.StatusOK,
		"verifyVideo": http.StatusNoContent, "confirmNotDeleted": http.StatusNoContent,
		"getVideoState": http.StatusOK, "getVideoStates": http.StatusBadRequest, // The request has no body.
	}
	hasListToken := func(requirement openapi3.SecurityRequirement) bool {
		_, exists := requirement["listToken"]
		return exists
	}
	for operationID, route := range checker.routes {
		if !needsToken(route.Operation) {
			continue
		}
		checker.call(operationID, cmp.Or(acceptedStatuses[operationID], http.StatusUnauthorized), apiCall{id: id, tokenKind: "list"})
		isDocumented := route.Operation.Security != nil && slices.ContainsFunc(*route.Operation.Security, hasListToken)
		if isDocumented != (acceptedStatuses[operationID] != 0) {
			checker.t.Errorf("operationID=%s: docs/openapi.yaml has listToken=%t", operationID, isDocumented)
		}
	}
}

func (checker *apiChecker) checkVideoOperations() (id string) {
	id = decodeField(checker.t, checker.call("uploadVideo", http.StatusCreated, apiCall{body: "content"}), "id")
	signedURL := decodeField(checker.t, checker.call("createUploadURL", http.StatusCreated, apiCall{body: `{"expires_in_seconds":600,"max_bytes":100}`}), "url")
	checker.call("uploadVideo", http.StatusCreated, apiCall{query: strings.TrimPrefix(signedURL, "/v1/videos"), body: "signed", lacksToken: true})
	checker.call("createUploadURL", http.StatusBadRequest, apiCall{body: `{"max_bytes":1001}`})
	checker.call("uploadVideo", http.StatusBadRequest, apiCall{})
	checker.call("uploadVideo", http.StatusRequestEntityTooLarge, apiCall{body: strings.Repeat("a", 1001)})
	checker.call("uploadVideo", http.StatusUnsupportedMediaType, apiCall{body: "a", header: http.Header{"Content-Type": {"multipart/form-data"}}})
	checker.succeeded["checkUpload"] = true    // Its 204 needs a blocked upload, which the gateway's own test has.
	checker.succeeded["checkSlowReads"] = true // TestEveryNodeConfirmsASlowReadOnAFullLink has its 204.
	etag := checker.call("readVideo", http.StatusOK, apiCall{id: id}).Header["Etag"]
	checker.call("readVideo", http.StatusPartialContent, apiCall{id: id, header: http.Header{"Range": {"bytes=0-1"}}})
	checker.call("readVideo", http.StatusPartialContent, apiCall{id: id, header: http.Header{"Range": {"bytes=0-1,4-5"}}})
	checker.call("readVideo", http.StatusRequestedRangeNotSatisfiable, apiCall{id: id, header: http.Header{"Range": {"bytes=99-"}}})
	checker.call("readVideo", http.StatusNotModified, apiCall{id: id, header: http.Header{"If-None-Match": etag}})
	checker.call("readVideo", http.StatusPreconditionFailed, apiCall{id: id, header: http.Header{"If-Match": {`"other"`}}})
	for _, operationID := range []string{"describeVideo", "readManifest", "checkHealth", "checkRegions", "getRoutes", "discoverNodes"} {
		checker.call(operationID, http.StatusOK, apiCall{id: id})
	}
	checker.call("readVideo", http.StatusOK, apiCall{id: id, header: http.Header{"X-Request-Id": {"request"}}})
	checker.call("createPlayURLs", http.StatusOK, apiCall{body: fmt.Sprintf(`{"ids":[%q,"unknown"],"viewer":"a","expires_in_seconds":60}`, id)})
	checker.call("createPlayURLs", http.StatusBadRequest, apiCall{body: `{"ids":[],"region":"unknown"}`})
	checker.call("verifyVideo", http.StatusNoContent, apiCall{id: id})
	checker.call("confirmNotDeleted", http.StatusNoContent, apiCall{id: id})
	checker.call("deriveIDs", http.StatusOK, apiCall{id: id})
	return id
}

func (checker *apiChecker) checkVisibilityOperations() {
	id := decodeField(checker.t, checker.call("uploadVideo", http.StatusCreated, apiCall{body: "blocked"}), "id")
	checker.call("blockVideo", http.StatusNoContent, apiCall{id: id, tokenKind: "delete"})
	for _, operationID := range []string{"readVideo", "describeVideo", "readManifest"} {
		checker.call(operationID, http.StatusUnavailableForLegalReasons, apiCall{id: id})
	}
	checker.call("importBlock", http.StatusOK, apiCall{id: id})
	if page := checker.call("listVideos", http.StatusOK, apiCall{query: "?state=blocked"}); decodeField(checker.t, page, "ids") != "["+id+"]" {
		checker.t.Errorf("page=%s, expected only the blocked video", page.Content)
	}
	for _, query := range []string{"?state=hidden", "?deleted_since=yesterday", "?state=blocked&deleted_since=2027-01-10T14:30:00Z"} {
		checker.call("listVideos", http.StatusBadRequest, apiCall{query: query})
	}
	checker.call("listVideos", http.StatusOK, apiCall{query: "?deleted_since=2027-01-10T15:30:00%2B01:00"})
	etag := checker.call("getVideoState", http.StatusOK, apiCall{id: id}).Header["Etag"]
	checker.call("unblockVideo", http.StatusBadRequest, apiCall{id: id, header: http.Header{"If-Match": {`"other"`}}})
	checker.call("unblockVideo", http.StatusPreconditionFailed, apiCall{id: id, header: http.Header{"If-Match": {`"state-0"`}}})
	checker.call("unblockVideo", http.StatusNoContent, apiCall{id: id, header: http.Header{"If-Match": etag}})
	checker.call("restoreVideo", http.StatusNoContent, apiCall{id: id})
	for _, operationID := range []string{"restoreVideos", "getVideoStates"} {
		checker.call(operationID, http.StatusOK, apiCall{body: fmt.Sprintf(`{"ids":[%q,"unknown"]}`, id)})
		checker.call(operationID, http.StatusBadRequest, apiCall{body: `{"ids":[]}`})
	}
	checker.call("deleteVideo", http.StatusBadRequest, apiCall{id: id, query: "?purge=maybe"})
	checker.call("deleteVideo", http.StatusNoContent, apiCall{id: id, query: "?purge=true"})
}

func (checker *apiChecker) checkResumableOperations() {
	header := http.Header{
		"Tus-Resumable": {"1.0.0"}, "Upload-Length": {"7"}, "Upload-Offset": {"0"}, "Content-Type": {"application/offset+octet-stream"},
	}
	signedURL := decodeField(checker.t, checker.call("createUploadURL", http.StatusCreated, apiCall{body: `{"resumable":true,"region":"west"}`}), "url")
	checker.call("createUploadURL", http.StatusConflict, apiCall{body: `{"resumable":true,"reference":"a"}`})
	creation := apiCall{query: strings.TrimPrefix(signedURL, "/v1/uploads"), header: header, lacksToken: true}
	id := filepath.Base(checker.call("createUpload", http.StatusCreated, creation).Header.Get("Location"))
	checker.call("createUpload", http.StatusPreconditionFailed, apiCall{})
	checker.call("appendToUpload", http.StatusRequestEntityTooLarge, apiCall{id: id, header: header, body: "too many bytes"})
	checker.call("appendToUpload", http.StatusNoContent, apiCall{id: id, header: header, body: "content"})
	checker.call("appendToUpload", http.StatusConflict, apiCall{id: id, header: header, body: "content"})
	checker.call("inspectUpload", http.StatusOK, apiCall{id: id, header: header})
	checker.call("terminateUpload", http.StatusNoContent, apiCall{id: id, header: header})
	checker.call("createUpload", http.StatusGone, creation)
	for _, operationID := range []string{"inspectUpload", "appendToUpload", "terminateUpload"} {
		checker.call(operationID, http.StatusGone, apiCall{id: id, header: header})
		checker.call(operationID, http.StatusNotFound, apiCall{id: "unknown", header: header})
	}
}

func (checker *apiChecker) checkAdminOperations(id string) {
	checker.call("demoteVideo", http.StatusOK, apiCall{id: id})
	checker.call("promoteVideos", http.StatusOK, apiCall{body: fmt.Sprintf(`{"ids":[%q],"regions":["east"],"duration":"1h"}`, id)})
	checker.call("promoteVideos", http.StatusBadRequest, apiCall{body: `{"ids":[]}`})
	for _, operationID := range []string{
		"listVideos", "getPlacement", "explainVideo", "getErasure", "getContent", "describeNode", "getStatus", "getClusterMetrics", "getNodeMetrics", "getMap", "getControllers",
		"confirmCopies",
	} {
		checker.call(operationID, http.StatusOK, apiCall{id: id})
	}
	checker.call("changeCluster", http.StatusOK, apiCall{body: `{"settings":{"log.level":"warn","cache.memory_bytes":0,"scrub.interval":null},"apply":true}`})
	checker.call("changeCluster", http.StatusOK, apiCall{body: `{"settings":{"log.level":"info"},"settings_nodes":["east-0"],"apply":true}`})
	checker.call("changeCluster", http.StatusBadRequest, apiCall{body: `{"settings":{"heat.half_life":"1h"}}`})
	checker.call("getSettings", http.StatusOK, apiCall{})
	checker.call("getSettings", http.StatusBadRequest, apiCall{query: "?name=unknown"})
	checker.call("getMap", http.StatusOK, apiCall{})
	checker.call("getMap", http.StatusOK, apiCall{query: "?format=binary"})
	checker.call("getMap", http.StatusBadRequest, apiCall{query: "?format=xml"})
	checker.call("getStatus", http.StatusBadRequest, apiCall{query: "?max_age=never"})
	checker.call("listVideos", http.StatusBadRequest, apiCall{query: "?limit=0"})
	checker.call("changeCluster", http.StatusOK, apiCall{
		body: `{"add":[{"name":"east-9","region":"east","address":"east-9.invalid:1","url":"http://east-9.invalid","admin_url":"http://east-9.invalid"}]}`,
	})
	checker.call("changeCluster", http.StatusOK, apiCall{body: `{"set_urls":[{"name":"east-0","url":"https://east-0.invalid"}]}`})
	checker.call("changeCluster", http.StatusBadRequest, apiCall{body: `{"drain":["unknown"]}`})
	checker.call("changeCluster", http.StatusConflict, apiCall{body: `{"is_demotion_paused":true,"apply":true,"epoch":999}`})

	credentials, err := secrets.LoadCredentials(filepath.Join(checker.cluster.Nodes[0].ConfigDirectory, "credentials"))
	testcluster.Require(checker.t, err)
	importCall := func(group uint32) apiCall {
		fields := videoid.Fields{Group: group, SizeBytes: 8, RootDigest: videoid.ComputeDigest([]byte("imported")), CreatedAt: time.Now()}
		return apiCall{id: videoid.NewSigner(credentials.GetClusterKey()).Issue(fields).String(), body: "imported"}
	}
	call := importCall(0)
	checker.call("importVideo", http.StatusCreated, call)
	checker.call("importVideo", http.StatusConflict, call)
	checker.call("importVideo", http.StatusUnprocessableEntity, importCall(1<<20))
	checker.call("importTombstone", http.StatusOK, apiCall{id: call.id})
	checker.call("listTombstones", http.StatusOK, apiCall{})
}

// checkRecovery leaves the cluster without a quorum and without durability.
func (checker *apiChecker) checkRecovery() {
	cluster := checker.cluster
	for _, controller := range cluster.Controllers[1:] {
		controller.Kill()
	}
	testcluster.WaitUntil(checker.t, "a recovery can be planned", func() error {
		_, err := cluster.TryRun("cluster", "recover")
		return err
	})
	checker.call("recoverControllers", http.StatusOK, apiCall{body: "{}"})
	checker.call("upgradeCluster", http.StatusOK, apiCall{body: `{"apply": true}`}) // A finalized cluster needs no quorum for it.
	for _, node := range cluster.Nodes[1:] {
		node.Kill()
	}
	checker.call("uploadVideo", http.StatusServiceUnavailable, apiCall{body: "refused"})
	checker.call("getStatus", http.StatusOK, apiCall{})
}
