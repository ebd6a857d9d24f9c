package access

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/versity/versitygw/auth"
)

// The gateway evaluates principals, action patterns and conditions itself. Only the library knows the actions and the
// object keys that a request needs, so it gets the result as a policy without conditions, and compares those two.

// resolvedStatement has arrays, which are the form that the library parses fastest.
type resolvedStatement struct {
	Effect    auth.BucketPolicyAccessType
	Principal []string
	Action    []auth.Action
	Resource  []string
}

// Selection has the statements of a policy for one principal. It is immutable.
type Selection struct {
	// AllowedPrefixes are prefixes of "BUCKET/KEY" below which every request for the selected action is allowed.
	// A request outside them may still be allowed.
	AllowedPrefixes []string
	// The resources of statements are results of markPatterns.
	statements []policyStatement
	// document is nil if it depends on the request.
	document []byte
}

// SelectStatements returns the statements that can apply to an access key, or with "", to an anonymous request.
// action is the only one that the request needs, or "" if that is unknown.
func (p *Policy) SelectStatements(accessKeyID string, action auth.Action) *Selection {
	selection := &Selection{}
	for _, element := range p.statements {
		if slices.Contains(element.principals, accessKeyID) {
			element.principals = []string{accessKeyID}
		} else if slices.Contains(element.principals, "*") {
			element.principals = []string{"*"}
		} else {
			continue
		}
		if action != "" {
			if !slices.Contains(element.actions, action) {
				continue
			}
			element.actions = []auth.Action{action}
		}
		element.resources = markPatterns(p.bucketName, element.resources)
		selection.statements = append(selection.statements, element)
	}
	if action != "" {
		selection.AllowedPrefixes = listAllowedPrefixes(selection.statements)
	}
	if !slices.ContainsFunc(selection.statements, func(element policyStatement) bool { return len(element.conditions) > 0 }) {
		selection.document = selection.resolveConditions(nil)
	}
	return selection
}

// BuildDocument returns the library's policy for one request, which it evaluates with PrepareMatch.
// It calls describeRequest only if a statement has a condition.
func (s *Selection) BuildDocument(describeRequest func() *Request) []byte {
	if s.document != nil {
		return s.document
	}
	return s.resolveConditions(describeRequest())
}

func (s *Selection) resolveConditions(request *Request) []byte {
	statements := []resolvedStatement{}
	for _, element := range s.statements {
		resolved := resolvedStatement{auth.BucketPolicyAccessTypeAllow, element.principals, element.listActions(request), element.resources}
		if element.isDeny {
			resolved.Effect = auth.BucketPolicyAccessTypeDeny
		}
		if len(resolved.Action) == len(allActions) {
			resolved.Action = []auth.Action{auth.AllActions}
		}
		if len(resolved.Action) > 0 {
			statements = append(statements, resolved)
		}
	}
	document, _ := json.Marshal(struct{ Statement []resolvedStatement }{statements}) // It has only strings.
	return document
}

// listActions returns the actions of the statement for which all its conditions hold.
func (s policyStatement) listActions(request *Request) []auth.Action {
	actions := slices.Clone(s.actions)
	for _, clause := range s.conditions {
		// A condition has one result for the actions that define its key, and one for all others.
		holdsIfDefined := clause.holdsFor(request, s.isDeny)
		actions = slices.DeleteFunc(actions, func(action auth.Action) bool {
			if clause.key.isDefinedFor(action) {
				return !holdsIfDefined
			}
			return !clause.holdsForAbsence(s.isDeny)
		})
	}
	return actions
}

// markPatterns returns a Resource for the objects of each pattern, and one for the bucket itself if that matches.
func markPatterns(bucketName string, patterns []string) (resources []string) {
	for _, pattern := range patterns {
		if matchesPattern(pattern, bucketName) {
			resources = append(resources, auth.ResourceArnPrefix+bucketName)
		}
		resources = append(resources, auth.ResourceArnPrefix+bucketName+"/"+patternMarker+pattern)
	}
	return resources
}

// listAllowedPrefixes returns Selection.AllowedPrefixes for the statements of one action.
func listAllowedPrefixes(statements []policyStatement) (prefixes []string) {
	for _, element := range statements {
		if element.isDeny || len(element.conditions) > 0 {
			return nil
		}
		for _, resource := range element.resources {
			_, pattern, _ := strings.Cut(resource, patternMarker)
			prefix, isPrefix := strings.CutSuffix(pattern, "*")
			if isPrefix && strings.Contains(prefix, "/") && !strings.ContainsAny(prefix, "*?") {
				prefixes = append(prefixes, prefix)
			}
		}
	}
	return prefixes
}
