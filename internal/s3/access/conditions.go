package access

import (
	"encoding/json"
	"slices"
	"strings"
)

// condition is one key under one operator of a statement's Condition.
type condition struct {
	key           *conditionKey
	holdsIfAbsent bool
	// isAmbiguousIfAbsent marks ForAnyValue with a negated operator. For an absent key, that is false by Amazon's
	// documentation, and true in versitygw.
	isAmbiguousIfAbsent bool
	// evaluateValue fails for a value that its operator cannot compare.
	evaluateValue func(value string) (holds bool, err error)
}

// holdsFor evaluates the condition for the actions that define its key.
// What the gateway cannot know holds in a Deny, and not in an Allow.
func (c condition) holdsFor(request *Request, isDeny bool) bool {
	switch {
	case c.key.variesByListing && request.IsBucketListing:
		return !isDeny
	case c.key.needsConnection && request.Connection == nil:
		return isDeny
	}
	value := c.key.getValue(request)
	if value == nil {
		return c.holdsForAbsence(isDeny)
	}
	holds, err := c.evaluateValue(*value)
	if err != nil {
		return isDeny
	}
	return holds
}

func (c condition) holdsForAbsence(isDeny bool) bool {
	return c.holdsIfAbsent || c.isAmbiguousIfAbsent && isDeny
}

// parseConditions returns no condition with an error.
func parseConditions(block json.RawMessage, actionPatterns []string) (conditions []condition, err error) {
	operatorMembers, isObject := splitObject(block)
	if !isObject && string(block) != "null" {
		return nil, newMalformedError("Condition is not a JSON object")
	}
	if err := checkUniqueNames(operatorMembers); err != nil {
		return nil, err
	}
	for _, operatorMember := range operatorMembers {
		keyMembers, _ := splitObject(operatorMember.value)
		if len(keyMembers) == 0 {
			return nil, newMalformedError("The condition operator %s has no key", operatorMember.name)
		}
		if err := checkUniqueNames(keyMembers); err != nil {
			return nil, err
		}
		for _, keyMember := range keyMembers {
			parsed, err := parseCondition(operatorMember.name, keyMember)
			if err != nil {
				return nil, err
			}
			if slices.ContainsFunc(actionPatterns, parsed.key.excludesAction) {
				return nil, newMalformedError("Conditions do not apply to combination of actions and resources in statement")
			}
			conditions = append(conditions, parsed)
		}
	}
	return conditions, nil
}

// excludesAction reports whether pattern names a single action, for which S3 does not define the key.
func (k *conditionKey) excludesAction(pattern string) bool {
	return !strings.ContainsAny(pattern, "*?") && !slices.ContainsFunc(findActions(pattern), k.isDefinedFor)
}

func parseCondition(operatorName string, keyMember member) (condition, error) {
	qualifier, baseName, isQualified := strings.Cut(operatorName, ":")
	if !isQualified {
		qualifier, baseName = "", operatorName
	}
	baseName, isOptional := strings.CutSuffix(baseName, "IfExists")
	comparison, isComparison := operators[baseName]
	if isQualified && qualifier != "ForAllValues" && qualifier != "ForAnyValue" || !isComparison && operatorName != "Null" {
		return condition{}, newOperatorError(operatorName)
	}
	key, err := findConditionKey(keyMember.name)
	if err != nil {
		return condition{}, err
	}
	operands, err := decodeOperands(keyMember)
	if err != nil {
		return condition{}, err
	}
	if !isComparison {
		return parseNullCondition(key, operands)
	}
	if !key.acceptsOperands(comparison.operandType, operands) {
		return condition{}, newMalformedError("The operator %s cannot compare %s with %q", operatorName, key.name, operands)
	}
	matchValue, err := comparison.parseOperands(operands)
	return condition{
		key:                 key,
		holdsIfAbsent:       isOptional || qualifier == "ForAllValues" || !isQualified && comparison.isNegated,
		isAmbiguousIfAbsent: qualifier == "ForAnyValue" && comparison.isNegated,
		evaluateValue: func(value string) (bool, error) {
			isMatch, err := matchValue(value)
			return isMatch != comparison.isNegated, err
		},
	}, err
}

func newOperatorError(operatorName string) error {
	if strings.Contains(operatorName, "Arn") || strings.Contains(operatorName, "Binary") {
		return newUnsupportedError("The condition operator %s is not implemented.", operatorName)
	}
	return newMalformedError("Invalid Condition type : %s", operatorName)
}

func (k *conditionKey) acceptsOperands(kind operandType, operands []string) bool {
	isImpossible := func(operand string) bool { return !k.stringOperands.MatchString(operand) }
	return k.operandTypes&kind != 0 && (kind != stringOperand || k.stringOperands == nil || !slices.ContainsFunc(operands, isImpossible))
}

func decodeOperands(keyMember member) (operands []string, err error) {
	for _, element := range splitArray(keyMember.value) {
		operand, isScalar := decodeScalar(element)
		if !isScalar {
			return nil, newMalformedError("A value of the condition key %s is not a string, a number or a Boolean", keyMember.name)
		}
		if err := checkNoVariable(operand); err != nil {
			return nil, err
		}
		operands = append(operands, operand)
	}
	if len(operands) == 0 {
		return nil, newMalformedError("The condition key %s has no value", keyMember.name)
	}
	return operands, nil
}

// parseNullCondition returns a comparison of operands with the absence of the key.
func parseNullCondition(key *conditionKey, operands []string) (condition, error) {
	matchAbsence, err := operators["Bool"].parseOperands(operands)
	if err != nil {
		return condition{}, err
	}
	holdsIfAbsent, err := matchAbsence("true")
	return condition{
		key: key, holdsIfAbsent: holdsIfAbsent,
		evaluateValue: func(string) (bool, error) { return matchAbsence("false") },
	}, err
}
