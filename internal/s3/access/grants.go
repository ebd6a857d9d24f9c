package access

import (
	"strings"

	"github.com/versity/versitygw/auth"
)

// listAllowedPrefixes returns Selection.AllowedPrefixes for the statements of one action.
func listAllowedPrefixes(statements []selectedStatement) (prefixes []string) {
	for _, element := range statements {
		// The library takes a condition that it cannot evaluate for a Deny.
		if element.Effect != auth.BucketPolicyAccessTypeAllow || len(element.Condition) > 0 {
			return nil
		}
		for _, resource := range element.Resource {
			_, pattern, _ := strings.Cut(resource, patternMarker)
			prefix, isPrefix := strings.CutSuffix(pattern, "*")
			if isPrefix && strings.Contains(prefix, "/") && !strings.ContainsAny(prefix, "*?") {
				prefixes = append(prefixes, prefix)
			}
		}
	}
	return prefixes
}
