package gateway

import (
	"net/http"
	"strings"
)

const derivedIDsSuffix = "/derived-ids"

// handleDerivedIDs serves the markers that an S3 index cannot upload.
func (server *Server) handleDerivedIDs(request *http.Request) (response, error) {
	name := strings.TrimSuffix(request.URL.Path[len(videoPathPrefix):], derivedIDsSuffix)
	id, err := server.authorizeChange(request, name, server.options.IsAdminToken, "admin")
	if err != nil {
		return response{}, err
	}
	var derivedIDs []string
	for _, derivedID := range server.options.Signer.DeriveIDs(id) {
		derivedIDs = append(derivedIDs, derivedID.String())
	}
	return newJSONResponse(http.StatusOK, map[string][]string{"ids": derivedIDs})
}
