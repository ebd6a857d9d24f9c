package access

import (
	"encoding/json"
	"strings"

	"github.com/versity/versitygw/auth"
)

// ListAllowedPrefixes returns prefixes of "BUCKET/KEY" for which a result of SelectStatements, for one action, allows
// every request. A request outside them may still be allowed, which only the library decides.
func ListAllowedPrefixes(selectedPolicy []byte) (prefixes []string) {
	var document struct{ Statement []selectedStatement }
	if json.Unmarshal(selectedPolicy, &document) != nil {
		return nil
	}
	for _, element := range document.Statement {
		// The library takes a condition that it cannot evaluate for a Deny.
		if element.Effect != auth.BucketPolicyAccessTypeAllow || len(element.Condition) > 0 {
			return nil
		}
		for _, resource := range element.Resource {
			pattern := strings.Replace(strings.TrimPrefix(resource, auth.ResourceArnPrefix), patternMarker, "", 1)
			prefix, isPrefix := strings.CutSuffix(pattern, "*")
			if isPrefix && strings.Contains(prefix, "/") && !strings.ContainsAny(prefix, "*?") {
				prefixes = append(prefixes, prefix)
			}
		}
	}
	return prefixes
}
