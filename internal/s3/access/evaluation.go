package access

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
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

// selectedStatement has arrays, which are the form that the library parses fastest.
type selectedStatement struct {
	Effect    auth.BucketPolicyAccessType
	Principal []string
	Action    []auth.Action
	Resource  []string
	Condition json.RawMessage `json:",omitempty"`
}

// SelectStatements returns the policy that the library evaluates, with PrepareMatch, for an access key, or with "",
// for an anonymous request. action is the only one that the request needs, or "" if that is unknown.
// The result lacks the statements that cannot apply.
func SelectStatements(policy []byte, accessKeyID string, action auth.Action) ([]byte, error) {
	var parsed auth.BucketPolicy
	if err := json.Unmarshal(policy, &parsed); err != nil {
		return nil, fmt.Errorf("parse the stored policy: %w", err)
	}
	selection := []selectedStatement{}
	for _, element := range parsed.Statement {
		_, namesKey := element.Principals[accessKeyID]
		_, namesEveryone := element.Principals["*"]
		if !namesKey && !namesEveryone || action != "" && !element.Actions.FindMatch(action) {
			continue
		}
		selected := selectedStatement{
			Effect:    element.Effect,
			Principal: slices.Collect(maps.Keys(element.Principals)),
			Action:    []auth.Action{action},
			Resource:  markPatterns(element.Resources),
			Condition: element.Condition,
		}
		if action == "" {
			selected.Action = slices.Collect(maps.Keys(element.Actions))
		}
		selection = append(selection, selected)
	}
	return json.Marshal(map[string]any{"Version": parsed.Version, "Statement": selection})
}

func markPatterns(resources auth.Resources) (markedResources []string) {
	for resource := range resources {
		marked := strings.Replace(resource, "/", "/"+patternMarker, 1)
		markedResources = append(markedResources, auth.ResourceArnPrefix+marked)
	}
	return markedResources
}
