// Package bearer parses the Authorization header of RFC 6750.
package bearer

import "strings"

// GetToken returns the token of a Bearer Authorization header, or "" for any other header.
// The scheme is case-insensitive, and white space around the token is ignored.
func GetToken(authorizationHeader string) string {
	fields := strings.Fields(authorizationHeader)
	if len(fields) != 2 || !strings.EqualFold(fields[0], "Bearer") {
		return ""
	}
	return fields[1]
}
