package access

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// IsComparedCorrectly reports whether the library's comparison of value with a condition's pattern is correct.
// It has the faults that patterns.go describes, but no hook for the value.
func IsComparedCorrectly(value []byte) bool {
	return !slices.ContainsFunc(value, func(element byte) bool { return element == '*' || element >= utf8.RuneSelf })
}

// BuildDocument returns the policy for one request. valuesByKey has the request's values for which IsComparedCorrectly
// is false, by their condition keys in lower case. The patterns of those keys are compared here.
func (s *Selection) BuildDocument(valuesByKey map[string]string) ([]byte, error) {
	if len(valuesByKey) == 0 {
		return s.document, nil
	}
	statements := slices.Clone(s.statements)
	for statementIndex, element := range statements {
		condition, err := resolvePatterns(element.Condition, valuesByKey)
		if err != nil {
			return nil, fmt.Errorf("parse a condition of the stored policy: %w", err)
		}
		statements[statementIndex].Condition = condition
	}
	return s.encodeDocument(statements)
}

func resolvePatterns(condition json.RawMessage, valuesByKey map[string]string) (json.RawMessage, error) {
	if len(condition) == 0 {
		return condition, nil
	}
	var operators map[string]map[string]json.RawMessage
	if err := json.Unmarshal(condition, &operators); err != nil {
		return nil, err
	}
	for operator, patternsByKey := range operators {
		usesPatterns := strings.Contains(operator, "Like") || strings.Contains(operator, "Arn")
		for key, patterns := range patternsByKey {
			if value, hasValue := valuesByKey[strings.ToLower(key)]; hasValue && usesPatterns {
				patternsByKey[key] = buildEquivalentPattern(patterns, value)
			}
		}
	}
	return json.Marshal(operators)
}

// buildEquivalentPattern returns a pattern that the bytes of value match exactly if value matches one of
// encodedPatterns, which is a JSON scalar or array. Only a string can match such a value.
func buildEquivalentPattern(encodedPatterns json.RawMessage, value string) json.RawMessage {
	var operand any
	_ = json.Unmarshal(encodedPatterns, &operand) // It is a part of a parsed document.
	patterns, isArray := operand.([]any)
	if !isArray {
		patterns = []any{operand}
	}
	for _, element := range patterns {
		if pattern, isString := element.(string); isString && matchesPattern(pattern, value) {
			return json.RawMessage(`"` + strings.Repeat("?", len(value)) + `"`)
		}
	}
	return json.RawMessage(`""`)
}
