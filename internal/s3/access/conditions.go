package access

import (
	"encoding/json"
	"strings"
)

// IsRestrictedByPattern reports whether policy grants less if the value of conditionKey matches a pattern.
//
// The library's comparison of conditions has the fault that PrepareMatch describes, but no hook. It can miss a match
// if the value contains "*", so such a value would evade the restriction.
func IsRestrictedByPattern(policy []byte, conditionKey string) bool {
	var document struct {
		Statement []struct {
			Effect    string
			Condition map[string]map[string]any
		}
	}
	if json.Unmarshal(policy, &document) != nil {
		return true
	}
	for _, element := range document.Statement {
		for operator, valuesByKey := range element.Condition {
			usesPatterns := strings.Contains(operator, "Like") || strings.Contains(operator, "Arn")
			isRestriction := strings.Contains(operator, "Not") != (element.Effect == "Deny")
			for key := range valuesByKey {
				if usesPatterns && isRestriction && strings.EqualFold(key, conditionKey) {
					return true
				}
			}
		}
	}
	return false
}
