package gateway

import (
	"net/http"
	"strconv"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/audit"
	"github.com/coralreel/coralreel/internal/platform/httputil"
)

func checkToken(request *http.Request, isValid func(token string) bool, tokenKind string) error {
	token := httputil.GetBearerToken(request.Header.Get("Authorization"))
	if token == "" {
		return newRequestError(http.StatusUnauthorized, "missing token: send the %s token as \"Authorization: Bearer TOKEN\"", tokenKind)
	}
	if !isValid(token) {
		return newRequestError(http.StatusUnauthorized, "wrong token: this request needs the %s token", tokenKind)
	}
	return nil
}

func hasToken(request *http.Request, isValid func(token string) bool) bool {
	return checkToken(request, isValid, "") == nil
}

// authorizeS3Upload keeps other uploaders from creating videos that coralreel-s3 would delete as orphans.
func (server *Server) authorizeS3Upload(request *http.Request) error {
	return checkToken(request, server.options.IsGatewayToken, "gateway")
}

// checkS3Deletion keeps an operator from destroying the bytes or the names of S3 objects by accident. A gateway token needs
// no parameter.
func (server *Server) checkS3Deletion(request *http.Request, id videoid.ID, operation *audit.Operation) error {
	if !id.GetMediaType().IsS3() || hasToken(request, server.options.IsGatewayToken) && !hasToken(request, server.options.IsAdminToken) {
		return nil
	}
	if isForced, _ := strconv.ParseBool(request.URL.Query().Get(httputil.ForceS3Parameter)); !isForced {
		return newRequestError(http.StatusConflict, "the video belongs to the S3 gateway: delete its object through S3, "+
			"or pass %s=true to destroy it although an object or the index may need it", httputil.ForceS3Parameter)
	}
	operation.AddField(httputil.ForceS3Parameter, "true")
	return nil
}

// authorizeChange returns the ID in name, if the request has a token that isValid accepts, or a gateway token
// and the video belongs to coralreel-s3.
func (server *Server) authorizeChange(request *http.Request, name string, isValid func(token string) bool,
	tokenKind string,
) (videoid.ID, error) {
	id, idErr := server.authenticateID([]byte(name))
	if id.GetMediaType().IsS3() && hasToken(request, server.options.IsGatewayToken) {
		return id, idErr
	}
	if err := checkToken(request, isValid, tokenKind); err != nil {
		return videoid.ID{}, err
	}
	return id, idErr
}
