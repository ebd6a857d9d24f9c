package admin

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/upload"
	"github.com/coralreel/coralreel/internal/datapath/visibilitystore"
	"github.com/coralreel/coralreel/internal/platform/audit"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// bodyStallTimeout frees the staged replicas of a client that has stopped sending.
const bodyStallTimeout = 30 * time.Second

var errIncompleteBody = errors.New("the body is incomplete")

// ImportResponse is the body of a successful PUT /v1/videos/{id}, /v1/tombstones/{id} or /v1/blocks/{id}.
type ImportResponse struct {
	ID        string `json:"id"`
	SizeBytes int64  `json:"size_bytes"`
}

// admitImportedID authenticates the ID in the path, and adds its placement group if the cluster lacks it.
// It writes the response if it returns false.
func (server server) admitImportedID(writer http.ResponseWriter, request *http.Request) (videoid.ID, bool) {
	id, err := server.Signer.Authenticate([]byte(request.PathValue("id")))
	if err != nil {
		httputil.WriteProblem(writer, http.StatusNotFound,
			err.Error()+"; an import needs a cluster with the same cluster key, which 'coralreel init --authority' creates")
	} else if err = server.Membership.EnsureGroup(request.Context(), id.GetGroup()); err != nil {
		statusCode := http.StatusServiceUnavailable
		if id.GetGroup() >= placement.MaxImportedGroupCount {
			statusCode = http.StatusUnprocessableEntity
		}
		httputil.WriteProblem(writer, statusCode, err.Error())
	}
	return id, err == nil
}

func (server server) serveTombstoneImport(writer http.ResponseWriter, request *http.Request) {
	id, isAdmitted := server.admitImportedID(writer, request)
	if !isAdmitted {
		return
	}
	audit.GetOperation(request.Context()).RecordStart()
	if err := server.Node.Delete(request.Context(), id); err != nil {
		httputil.WriteProblem(writer, http.StatusServiceUnavailable, err.Error())
		return
	}
	writeJSON(writer, ImportResponse{ID: id.String(), SizeBytes: id.GetSizeBytes()})
}

func (server server) serveBlockImport(writer http.ResponseWriter, request *http.Request) {
	id, isAdmitted := server.admitImportedID(writer, request)
	if !isAdmitted {
		return
	}
	if id.GetMediaType() == videoid.MediaTypeS3Journal {
		httputil.WriteProblem(writer, http.StatusConflict, "the video is a part of the S3 gateway's index, which must stay readable")
		return
	}
	audit.GetOperation(request.Context()).RecordStart()
	switch err := server.Node.ChangeVisibility(request.Context(), []videoid.ID{id}, visibility.Change{Operation: visibility.Block})[0].Err; {
	case errors.Is(err, visibilitystore.ErrNotFinalized):
		httputil.WriteProblem(writer, http.StatusConflict, err.Error())
	case err != nil:
		writeVideoProblem(writer, err)
	default:
		writeJSON(writer, ImportResponse{ID: id.String(), SizeBytes: id.GetSizeBytes()})
	}
}

func (server server) serveImport(writer http.ResponseWriter, request *http.Request) {
	id, isAdmitted := server.admitImportedID(writer, request)
	if !isAdmitted {
		return
	}
	if request.ContentLength >= 0 && request.ContentLength != id.GetSizeBytes() {
		httputil.WriteProblem(writer, http.StatusBadRequest,
			fmt.Sprintf("the body has %d bytes, but the ID names a video of %d bytes", request.ContentLength, id.GetSizeBytes()))
		return
	}
	switch err := server.Node.Import(request.Context(), id, deadlineReader{request.Body, http.NewResponseController(writer)}); {
	case err == nil:
		writeJSONWithStatus(writer, http.StatusCreated, ImportResponse{ID: id.String(), SizeBytes: id.GetSizeBytes()})
	case errors.Is(err, videoid.ErrDigestMismatch), errors.Is(err, errIncompleteBody):
		httputil.WriteProblem(writer, http.StatusBadRequest, err.Error())
	case errors.Is(err, upload.ErrAlreadyStored):
		writer.Header().Set(httputil.VerificationField, httputil.DeviceVerification)
		httputil.WriteProblem(writer, http.StatusConflict, err.Error())
	case errors.Is(err, videoid.ErrDeleted), errors.Is(err, videoid.ErrRetained):
		httputil.WriteProblem(writer, http.StatusGone, err.Error())
	default:
		httputil.WriteProblem(writer, http.StatusServiceUnavailable, err.Error())
	}
}

// deadlineReader bounds each read of a request body, and marks its errors as the client's.
type deadlineReader struct {
	body       io.Reader
	controller *http.ResponseController
}

func (reader deadlineReader) Read(buffer []byte) (int, error) {
	if err := reader.controller.SetReadDeadline(time.Now().Add(bodyStallTimeout)); err != nil {
		return 0, err
	}
	byteCount, err := reader.body.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %w", errIncompleteBody, err)
	}
	return byteCount, err
}
