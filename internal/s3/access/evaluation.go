package access

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/versity/versitygw/auth"
)

// This file adapts bucket policies to the way in which versitygw evaluates them.

// unsetConditionKeys pass the library's validation, but no request has a value for them.
var unsetConditionKeys = []string{"aws:multifactorauthage", "aws:principalarn", "aws:userid", "aws:username"}

// FindUnsupportedFeature names a part of a policy that versitygw would accept and ignore, or returns "".
// A Deny statement with such a part would deny less than its author expects.
func FindUnsupportedFeature(policy []byte) string {
	var document policyDocument
	if json.Unmarshal(policy, &document) != nil {
		return "This form of a policy"
	}
	for _, element := range document.Statement {
		for name, value := range element {
			if feature := findUnsupportedField(name, value); feature != "" {
				return feature
			}
		}
	}
	return ""
}

func findUnsupportedField(name string, value any) string {
	switch strings.ToLower(name) {
	case "sid", "effect", "principal", "action":
		return ""
	case "resource", "condition":
	default:
		return "The policy element " + name
	}
	if strings.Contains(fmt.Sprint(value), "${") {
		return "A variable in a policy's " + name
	}
	operators, _ := value.(map[string]any)
	for _, operands := range operators {
		valuesByKey, _ := operands.(map[string]any)
		for key := range valuesByKey {
			if slices.Contains(unsetConditionKeys, strings.ToLower(key)) {
				return "The condition key " + key
			}
		}
	}
	return ""
}

// patternMarker starts the key pattern of each Resource in a result of SelectStatements. No client can learn it.
var patternMarker = rand.Text()

// PrepareMatch converts an operand of the library's comparison of an object key with the pattern of a Resource.
//
// That comparison takes a "*" of the pattern literally if the key has one at the same position, so "private/*" would
// not match "private/*a". A key therefore gets "?" for "*", which also matches only wildcards. The library passes both
// operands to one hook, and patternMarker distinguishes them.
func PrepareMatch(keyOrPattern string) string {
	if pattern, isPattern := strings.CutPrefix(keyOrPattern, patternMarker); isPattern {
		return pattern
	}
	return strings.ReplaceAll(keyOrPattern, "*", "?")
}

type selectedStatement struct {
	Effect, Principal, Action, Resource json.RawMessage
	Condition                           json.RawMessage `json:",omitempty"`
}

// SelectStatements returns the policy that the library evaluates, with PrepareMatch, for an access key, or with "",
// for an anonymous request. It lacks the statements that cannot apply.
func SelectStatements(policy []byte, accessKeyID string) ([]byte, error) {
	var document struct {
		Version   string `json:",omitempty"`
		Statement []selectedStatement
	}
	var parsed auth.BucketPolicy
	if err := errors.Join(json.Unmarshal(policy, &document), json.Unmarshal(policy, &parsed)); err != nil {
		return nil, fmt.Errorf("parse the stored policy: %w", err)
	}
	selection := []selectedStatement{}
	for statementIndex, element := range parsed.Statement {
		_, namesKey := element.Principals[accessKeyID]
		_, namesEveryone := element.Principals["*"]
		if namesKey || namesEveryone {
			selected := document.Statement[statementIndex]
			selected.Resource = markPatterns(element.Resources)
			selection = append(selection, selected)
		}
	}
	document.Statement = selection
	return json.Marshal(document)
}

func markPatterns(resources auth.Resources) json.RawMessage {
	var markedResources []string
	for resource := range resources {
		marked := strings.Replace(resource, "/", "/"+patternMarker, 1)
		markedResources = append(markedResources, auth.ResourceArnPrefix+marked)
	}
	encoded, _ := json.Marshal(markedResources) // It cannot fail for strings.
	return encoded
}
