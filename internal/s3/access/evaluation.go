package access

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/versity/versitygw/auth"

	"github.com/coralreel/coralreel/internal/s3/index"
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

// selectedStatement has arrays, which are the form that the library parses fastest.
type selectedStatement struct {
	Effect    auth.BucketPolicyAccessType
	Principal []string
	Action    []auth.Action
	Resource  []string
	Condition json.RawMessage `json:",omitempty"`
}

// Selection is a part of a policy, in the form that the library evaluates with PrepareMatch. It is immutable.
type Selection struct {
	// AllowedPrefixes are prefixes of "BUCKET/KEY" below which every request for the selected action is allowed.
	// A request outside them may still be allowed, which only the library decides.
	AllowedPrefixes []string
	version         auth.PolicyVersion
	statements      []selectedStatement
	document        []byte
}

// SelectStatements returns the statements of bucket's policy that can apply to an access key, or with "", to an
// anonymous request. action is the only one that the request needs, or "" if that is unknown.
func SelectStatements(bucket *index.Bucket, accessKeyID string, action auth.Action) (selection *Selection, err error) {
	var parsed auth.BucketPolicy
	if err := json.Unmarshal(bucket.Policy, &parsed); err != nil {
		return nil, fmt.Errorf("parse the stored policy: %w", err)
	}
	selection = &Selection{version: parsed.Version, statements: []selectedStatement{}}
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
			Resource:  markPatterns(bucket.Name, element.Resources),
			Condition: element.Condition,
		}
		if action == "" {
			selected.Action = slices.Collect(maps.Keys(element.Actions))
		}
		selection.statements = append(selection.statements, selected)
	}
	if action != "" {
		selection.AllowedPrefixes = listAllowedPrefixes(selection.statements)
	}
	selection.document, err = selection.encodeDocument(selection.statements)
	return selection, err
}

func (s *Selection) encodeDocument(statements []selectedStatement) ([]byte, error) {
	return json.Marshal(map[string]any{"Version": s.version, "Statement": statements})
}

// markPatterns returns a Resource for the objects of each pattern, and one for the bucket itself if that matches.
func markPatterns(bucketName string, patterns auth.Resources) (resources []string) {
	for pattern := range patterns {
		if matchesPattern(pattern, bucketName) {
			resources = append(resources, auth.ResourceArnPrefix+bucketName)
		}
		resources = append(resources, auth.ResourceArnPrefix+bucketName+"/"+patternMarker+pattern)
	}
	return resources
}
