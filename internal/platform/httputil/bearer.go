package httputil

import "strings"

// GetBearerToken returns the token of a Bearer Authorization header (RFC 6750), or "" for any other header.
// The scheme is case-insensitive, and white space around the token is ignored.
func GetBearerToken(authorizationHeader string) string {
	fields := strings.Fields(authorizationHeader)
	if len(fields) != 2 || !strings.EqualFold(fields[0], "Bearer") {
		return ""
	}
	return fields[1]
}
