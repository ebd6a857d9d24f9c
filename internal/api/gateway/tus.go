package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/coralreel/coralreel/internal/api/resumable"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/audit"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// uploadPathPrefix is followed by the name of the upload's node, a dot, and its key.
	uploadPathPrefix = httputil.UploadsPath + "/"
	maxMetadataBytes = 2 << 10
	// maxRepeatedPatchBytes is the largest PATCH after which the next one may use the same connection.
	maxRepeatedPatchBytes = 1 << 20
	tusExposedFields      = "Tus-Resumable, Tus-Version, Tus-Extension, Tus-Max-Size, Upload-Offset, Upload-Length, Upload-Metadata, Upload-Expires, " +
		httputil.VideoIDField
)

// ResumableUploads reaches the node that keeps an upload. resumable.Router implements it.
type ResumableUploads interface {
	CheckEnabled() error
	CheckCallbacks() error
	SelectNode(region string, prefersSelf bool) (name string, isKnown bool)
	SendStep(ctx context.Context, nodeName string, request *wire.ResumableRequest) (*wire.ResumableResponse, error)
}

// uploadAddress names an upload.
type uploadAddress struct{ node, key string }

func parseUploadPath(path string) uploadAddress {
	name := strings.TrimPrefix(path, uploadPathPrefix)
	dotIndex := strings.LastIndexByte(name, '.')
	return uploadAddress{node: name[:max(0, dotIndex)], key: name[dotIndex+1:]}
}

func isTusPath(path string) bool {
	return path == httputil.UploadsPath || strings.HasPrefix(path, uploadPathPrefix)
}

// findTusRoute returns the route of the creation or of an upload. The latter takes a POST with X-HTTP-Method-Override.
func (server *Server) findTusRoute(path string) route {
	if path == httputil.UploadsPath || path == uploadPathPrefix {
		return route{[]string{http.MethodPost}, kindUpload, server.handleTusCreation}
	}
	return route{[]string{http.MethodHead, http.MethodPatch, http.MethodDelete, http.MethodPost}, kindOther, server.handleTusUpload}
}

// addTusFields gives every response, even an error, the fields of the protocol and those of its handler.
func (server *Server) addTusFields(header http.Header, request *http.Request, handlerFields http.Header, err error) {
	maps.Copy(header, http.Header{
		"Tus-Resumable": {httputil.TusVersion}, "Tus-Version": {httputil.TusVersion}, "Tus-Extension": {"creation,termination,expiration"},
		"Tus-Max-Size": {strconv.FormatInt(server.maxUploadBytes.Load(), 10)}, "Access-Control-Expose-Headers": {tusExposedFields},
	})
	maps.Copy(header, handlerFields)
	if shouldCloseAfterTus(request, err) {
		header.Set("Connection", "close")
	}
}

// shouldCloseAfterTus saves a browser two wasted bodies (journal/resumable-uploads.md). Chromium repeats a request from its first
// byte if a reused connection breaks, so a large PATCH needs a new one. And it reads a refusal only after its last byte, so
// the node does not wait for the rest of a PATCH that the client should resume.
func shouldCloseAfterTus(request *http.Request, err error) bool {
	switch {
	case request.ContentLength == 0:
		return true
	case err != nil:
		return getErrorStatus(err) == http.StatusConflict || getErrorStatus(err) >= http.StatusInternalServerError
	}
	return request.ContentLength > maxRepeatedPatchBytes
}

func checkTusVersion(request *http.Request) error {
	if version := request.Header.Get("Tus-Resumable"); version != httputil.TusVersion {
		return newRequestError(http.StatusPreconditionFailed, "Tus-Resumable=%.20q must be %s", version, httputil.TusVersion)
	}
	return nil
}

// refuseFields fails for a field of tus or HTTP whose meaning the node would otherwise ignore.
func refuseFields(request *http.Request, names ...string) error {
	for _, name := range names {
		if request.Header[name] != nil {
			return newRequestError(http.StatusBadRequest, "%s is not supported in a resumable upload", name)
		}
	}
	return nil
}

func parseByteCount(request *http.Request, name string) (int64, error) {
	text := strings.Join(request.Header[name], ",")
	byteCount, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, newRequestError(http.StatusBadRequest, "%s=%.30q must be a number of bytes", name, text)
	}
	return int64(byteCount), nil
}

// parseUploadMetadata validates an Upload-Metadata field, and returns the known media type that it declares, or "".
func parseUploadMetadata(text string) (contentType string, err error) {
	if len(text) > maxMetadataBytes {
		return "", newRequestError(http.StatusBadRequest, "Upload-Metadata is too long: sizeBytes=%d maxBytes=%d", len(text), maxMetadataBytes)
	}
	if !utf8.ValidString(text) { // The upload's record would change it.
		return "", newRequestError(http.StatusBadRequest, "Upload-Metadata must be UTF-8: text=%.100q", text)
	}
	values := map[string]string{}
	for pair := range strings.SplitSeq(text, ",") {
		name, encoded, _ := strings.Cut(strings.TrimSpace(pair), " ")
		value, err := base64.StdEncoding.DecodeString(encoded)
		if _, isRepeated := values[name]; err != nil || isRepeated || name == "" && text != "" {
			return "", newRequestError(http.StatusBadRequest, "Upload-Metadata must have distinct keys with Base64 values: pair=%.100q", pair)
		}
		values[name] = string(value)
	}
	contentType = normalizeContentType(cmp.Or(values["filetype"], values["type"]))
	switch mediaType := videoid.FindMediaType(contentType); {
	case mediaType.IsS3():
		return "", newRequestError(http.StatusBadRequest, "only the S3 gateway uploads filetype=%q", contentType)
	case mediaType == videoid.MediaTypeUnknown:
		return "", nil
	}
	return contentType, nil
}

// sendStep returns the fields that describe the upload even with an error, and a response only without one.
func (server *Server) sendStep(ctx context.Context, address uploadAddress, step wire.ResumableRequest) (*wire.ResumableResponse, http.Header, error) {
	step.Key = address.key
	state, err := server.options.Uploads.SendStep(ctx, address.node, &step)
	if err != nil {
		return nil, nil, err
	}
	header := http.Header{}
	if state.SizeBytes > 0 {
		header.Set("Upload-Offset", strconv.FormatInt(state.Offset, 10))
		header.Set("Upload-Expires", time.Unix(state.ExpiresAt, 0).UTC().Format(http.TimeFormat))
	}
	if state.ErrorStatus != 0 && step.Step == wire.ResumableCreate {
		header = nil // They would describe another upload.
	} else if state.VideoID != "" {
		header.Set(httputil.VideoIDField, state.VideoID)
	}
	if state.ErrorStatus != 0 {
		return nil, header, newRequestError(state.ErrorStatus, "%s", state.ErrorDetail)
	}
	return state, header, nil
}

// auditUploadChange records the outcome of change, which names its upload in the operation.
func (server *Server) auditUploadChange(action string, request *http.Request, change func(*audit.Operation) (response, error)) (response, error) {
	operation := server.options.Audit.NewHTTPOperation(action, request)
	result, err := change(operation)
	recordOutcome(operation, result, err)
	return result, err
}

func (address uploadAddress) addAuditFields(operation *audit.Operation) {
	operation.AddField("node", address.node[:min(len(address.node), 64)])
	operation.AddField("upload", resumable.GetLabel(address.key))
}

func (server *Server) handleTusCreation(request *http.Request) (response, error) {
	return server.auditUploadChange("create_upload", request, func(operation *audit.Operation) (response, error) {
		grant, err := server.authorizeCreation(request)
		if err != nil {
			return response{}, err
		}
		grant.addAuditFields(operation)
		operation.AddField("reference", grant.reference)
		step, err := parseCreation(request, min(grant.maxBytes, server.maxUploadBytes.Load()))
		if err == nil {
			err = cmp.Or(server.checkResumableUploads(), server.admitUpload(step.SizeBytes))
		}
		if err != nil {
			return response{}, err
		}
		step.Reference, step.KeyExpiresAt = grant.reference, grant.expiresSeconds
		_, header, err := server.sendStep(request.Context(), grant.uploadAddress, step)
		if err == nil {
			header.Set("Location", uploadPathPrefix+grant.node+"."+grant.key)
		}
		return response{status: http.StatusCreated, header: header}, err
	})
}

func (server *Server) checkResumableUploads() error {
	if err := server.options.Uploads.CheckEnabled(); err != nil {
		return newRequestError(http.StatusConflict, "resumable uploads are not enabled yet: %v", err)
	}
	return nil
}

// authorizeCreation returns the grant of a signed URL, or one with a new key for the bearer of a token.
func (server *Server) authorizeCreation(request *http.Request) (resumableGrant, error) {
	if query := request.URL.Query(); query.Has(signatureParameter) {
		return verifyResumableURL(server.options.GetUploadURLKeys(), query, time.Now())
	}
	if err := checkToken(request, server.options.IsUploadToken, "upload"); err != nil {
		return resumableGrant{}, err
	}
	node, _ := server.options.Uploads.SelectNode("", true)
	return resumableGrant{uploadAddress: uploadAddress{node, resumable.NewKey()}, maxBytes: server.maxUploadBytes.Load()}, nil
}

func parseCreation(request *http.Request, maxBytes int64) (step wire.ResumableRequest, err error) {
	step = wire.ResumableRequest{Step: wire.ResumableCreate, Metadata: strings.Join(request.Header["Upload-Metadata"], ",")}
	var sizeErr, metadataErr error
	step.SizeBytes, sizeErr = parseByteCount(request, "Upload-Length")
	step.ContentType, metadataErr = parseUploadMetadata(step.Metadata)
	switch err = cmp.Or(checkTusVersion(request), refuseFields(request, "Upload-Defer-Length", "Upload-Concat"), sizeErr, metadataErr); {
	case err != nil:
	case step.SizeBytes == 0:
		err = newRequestError(http.StatusBadRequest, "upload is empty: Upload-Length=0")
	case step.SizeBytes > maxBytes:
		err = newRequestError(http.StatusRequestEntityTooLarge,
			"upload exceeds upload.max_bytes or the limit of its URL: sizeBytes=%d maxBytes=%d", step.SizeBytes, maxBytes)
	case hasBody(request):
		err = newRequestError(http.StatusBadRequest, "a creation has no body: send the bytes to its Location with PATCH")
	}
	return step, err
}

// hasBody may read a byte, because some clients send an empty body as chunked.
func hasBody(request *http.Request) bool {
	if request.ContentLength >= 0 {
		return request.ContentLength > 0
	}
	byteCount, _ := request.Body.Read(make([]byte, 1)) // A broken body has no bytes to lose.
	return byteCount > 0
}

func (server *Server) handleTusUpload(request *http.Request) (response, error) {
	if err := checkTusVersion(request); err != nil {
		return response{}, err
	}
	address := parseUploadPath(request.URL.Path)
	switch method := cmp.Or(request.Header.Get("X-Http-Method-Override"), request.Method); method {
	case http.MethodHead:
		return server.inspectUpload(request.Context(), address)
	case http.MethodPatch:
		return server.appendToUpload(request, address)
	case http.MethodDelete:
		return server.auditUploadChange("terminate_upload", request, func(operation *audit.Operation) (response, error) {
			address.addAuditFields(operation)
			_, _, err := server.sendStep(request.Context(), address, wire.ResumableRequest{Step: wire.ResumableTerminate})
			return response{status: http.StatusNoContent}, err
		})
	default:
		return response{header: http.Header{"Allow": {"HEAD, PATCH, DELETE, OPTIONS"}}},
			newRequestError(http.StatusMethodNotAllowed, "method=%.20q: an upload takes HEAD, PATCH and DELETE", method)
	}
}

// inspectUpload answers 423 instead of 503, because after any other failure of a HEAD tus-js-client starts a new upload.
func (server *Server) inspectUpload(ctx context.Context, address uploadAddress) (response, error) {
	state, header, err := server.sendStep(ctx, address, wire.ResumableRequest{Step: wire.ResumableInspect})
	if err != nil && getErrorStatus(err) >= http.StatusInternalServerError {
		return response{header: http.Header{"Retry-After": {"1"}}}, newRequestError(http.StatusLocked, "%v", err)
	} else if err != nil {
		return response{}, err
	}
	header.Set("Upload-Length", strconv.FormatInt(state.SizeBytes, 10))
	if state.Metadata != "" {
		header.Set("Upload-Metadata", state.Metadata)
	}
	return response{status: http.StatusOK, header: header}, nil
}
