package access

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3err"

	"github.com/coralreel/coralreel/internal/platform/textinput"
)

// maxPolicyBytes is S3's limit for a policy without the white space between its tokens.
const maxPolicyBytes = 20 << 10

// Clients know these messages of S3.
var (
	errInvalidJSON      = newMalformedError("This policy contains invalid Json")
	errInvalidPrincipal = newMalformedError("Invalid principal in policy")
	errInvalidAction    = newMalformedError("Policy has invalid action")
	errInvalidResource  = newMalformedError("Policy has invalid resource")
)

func newMalformedError(format string, arguments ...any) error {
	return s3err.APIError{HTTPStatusCode: http.StatusBadRequest, Code: "MalformedPolicy", Description: fmt.Sprintf(format, arguments...)}
}

func newUnsupportedError(format string, arguments ...any) error {
	return s3err.APIError{HTTPStatusCode: http.StatusNotImplemented, Code: "NotImplemented", Description: fmt.Sprintf(format, arguments...)}
}

// Policy is a parsed bucket policy. It is immutable.
type Policy struct {
	bucketName string
	statements []policyStatement
	// compactedBytes is the size that maxPolicyBytes limits. A stored policy above that limit still applies.
	compactedBytes int
}

type policyStatement struct {
	id         string
	isDeny     bool
	principals []string
	actions    []auth.Action
	// resources are patterns of "BUCKET" or "BUCKET/KEY".
	resources  []string
	conditions []condition
}

// ParsePolicy is the only parser of policies. It returns an s3err.APIError for the first part that cannot be
// evaluated as written. The policy is usable even then, because a release may have stored it, and fails closed:
// an invalid Allow is omitted, and in an invalid Deny an unreadable element matches every request.
func ParsePolicy(bucketName string, document []byte) (*Policy, error) {
	document = []byte(textinput.TrimText(string(document)))
	policy := &Policy{bucketName: bucketName}
	if !bytes.HasPrefix(document, []byte("{")) {
		return policy, newMalformedError("Policies must be valid JSON and the first byte must be '{'")
	}
	var compacted bytes.Buffer
	if json.Compact(&compacted, document) != nil {
		return policy, errInvalidJSON
	}
	policy.compactedBytes = compacted.Len()
	members, _ := splitObject(compacted.Bytes())
	documentErr := validateDocument(compacted.Bytes(), members)
	firstErr := documentErr
	for _, element := range members {
		if !isStatementList(element) {
			continue
		}
		for _, value := range splitArray(element.value) {
			parsed, err := parseStatement(bucketName, value)
			if parsed.isDeny || err == nil && documentErr == nil {
				policy.statements = append(policy.statements, parsed)
			}
			firstErr = cmp.Or(firstErr, err)
		}
	}
	return policy, firstErr
}

func isStatementList(element member) bool { return strings.EqualFold(element.name, "Statement") }

// validateDocument checks all but the statements themselves.
func validateDocument(compacted []byte, members []member) error {
	switch {
	case !utf8.Valid(compacted):
		return newMalformedError("The policy is not UTF-8")
	case !slices.ContainsFunc(members, isStatementList):
		return newMalformedError("Missing required field Statement")
	}
	for _, element := range members {
		text, _ := decodeString(element.value)
		switch {
		case strings.EqualFold(element.name, "Id"):
		case strings.EqualFold(element.name, "Version"):
			if text != string(auth.PolicyVersion2012) && text != string(auth.PolicyVersion2008) {
				return newMalformedError("The policy must contain a valid version string")
			}
		case !isStatementList(element):
			return newMalformedError("Unknown field %s", element.name)
		case len(splitArray(element.value)) == 0:
			return newMalformedError("Could not parse the policy: Statement is empty!")
		}
	}
	return checkUniqueNames(members)
}

// parseStatement returns, with an error, a statement that covers every request that value may be meant to cover.
func parseStatement(bucketName string, value json.RawMessage) (parsed policyStatement, err error) {
	members, isObject := splitObject(value)
	if !isObject {
		err = newMalformedError("A statement is not a JSON object")
	}
	var effects, actionPatterns []string
	var conditionBlocks []json.RawMessage
	for _, element := range members {
		var elementErr error
		switch strings.ToLower(element.name) {
		case "sid":
			parsed.id, _ = decodeString(element.value)
		case "effect":
			effect, _ := decodeScalar(element.value)
			if effects = append(effects, effect); effect != "Allow" && effect != "Deny" {
				elementErr = newMalformedError("Invalid effect: %s", effect)
			}
		case "principal":
			elementErr = appendPatterns(&parsed.principals, element.value, parsePrincipals)
		case "action":
			elementErr = appendPatterns(&actionPatterns, element.value, parseActionPatterns)
		case "resource":
			elementErr = appendPatterns(&parsed.resources, element.value, parseResources)
		case "condition":
			conditionBlocks = append(conditionBlocks, element.value)
		default:
			elementErr = newUnsupportedError("The policy element %s is not implemented.", element.name)
		}
		err = cmp.Or(err, elementErr)
	}
	parsed.isDeny = len(effects) == 0 || slices.ContainsFunc(effects, func(effect string) bool { return effect != "Allow" })
	err = cmp.Or(err, checkUniqueNames(members), requireElement("Effect", &effects),
		requireElement("Principal", &parsed.principals), requireElement("Action", &actionPatterns),
		requireElement("Resource", &parsed.resources))
	parsed.actions = expandActions(actionPatterns)
	var conditionErr error
	if len(conditionBlocks) == 1 {
		parsed.conditions, conditionErr = parseConditions(conditionBlocks[0], actionPatterns)
	}
	return parsed, cmp.Or(err, conditionErr, validateResources(bucketName, parsed.resources, actionPatterns))
}

// appendPatterns appends "*" for a value that parseValue refuses.
func appendPatterns(patterns *[]string, value json.RawMessage, parseValue func(json.RawMessage) ([]string, error)) error {
	parsed, err := parseValue(value)
	if err != nil {
		parsed = []string{"*"}
	}
	*patterns = append(*patterns, parsed...)
	return err
}

// requireElement substitutes "*" for a missing element.
func requireElement(name string, patterns *[]string) error {
	if len(*patterns) > 0 {
		return nil
	}
	*patterns = []string{"*"}
	return newMalformedError("Missing required field %s", name)
}

func parsePrincipals(value json.RawMessage) ([]string, error) {
	if members, _ := splitObject(value); len(members) == 1 && strings.EqualFold(members[0].name, "AWS") {
		value = members[0].value
	}
	principals := slices.Compact(decodeStrings(value))
	if len(principals) == 0 || len(principals) > 1 && slices.Contains(principals, "*") {
		return nil, errInvalidPrincipal
	}
	return principals, nil
}

func parseActionPatterns(value json.RawMessage) ([]string, error) {
	patterns := decodeStrings(value)
	if len(patterns) == 0 || slices.ContainsFunc(patterns, func(pattern string) bool { return findActions(pattern) == nil }) {
		return nil, errInvalidAction
	}
	return patterns, nil
}

func parseResources(value json.RawMessage) (patterns []string, err error) {
	for _, resource := range decodeStrings(value) {
		pattern, isARN := strings.CutPrefix(resource, auth.ResourceArnPrefix)
		if !isARN {
			return nil, errInvalidResource
		}
		if err := checkNoVariable(pattern); err != nil {
			return nil, err
		}
		patterns = append(patterns, pattern)
	}
	if len(patterns) == 0 {
		return nil, errInvalidResource
	}
	return patterns, nil
}

func checkNoVariable(text string) error {
	if strings.Contains(text, "${") {
		return newUnsupportedError("A policy variable, as in %q, is not implemented.", text)
	}
	return nil
}

// validateResources refuses a resource of another bucket, and an action that applies to none of resources.
func validateResources(bucketName string, resources, actionPatterns []string) error {
	var applicableActions []auth.Action
	var hasBucket, hasObject bool
	for _, resource := range resources {
		suffix, hasName := strings.CutPrefix(resource, bucketName)
		if !hasName || suffix != "" && !strings.ContainsAny(suffix[:1], "/*?") {
			return errInvalidResource
		}
		hasBucket = hasBucket || strings.Trim(suffix, "*") == ""
		hasObject = hasObject || suffix != ""
	}
	if hasBucket {
		applicableActions = append(applicableActions, bucketActions...)
	}
	if hasObject {
		applicableActions = append(applicableActions, objectActions...)
	}
	isApplicable := func(action auth.Action) bool { return slices.Contains(applicableActions, action) }
	for _, pattern := range actionPatterns {
		if !slices.ContainsFunc(findActions(pattern), isApplicable) {
			return newMalformedError("Action does not apply to any resource(s) in statement")
		}
	}
	return nil
}

// ListAccessKeys returns the principals other than "*", without duplicates.
func (p *Policy) ListAccessKeys() (accessKeyIDs []string) {
	for _, element := range p.statements {
		accessKeyIDs = append(accessKeyIDs, element.principals...)
	}
	slices.Sort(accessKeyIDs)
	return slices.DeleteFunc(slices.Compact(accessKeyIDs), func(id string) bool { return id == "*" })
}

// IsPublic reports whether an Allow names every principal.
func (p *Policy) IsPublic() bool {
	return slices.ContainsFunc(p.statements, func(element policyStatement) bool {
		return !element.isDeny && slices.Contains(element.principals, "*")
	})
}

// CheckIndependentOfConnection returns an error if a condition needs Request.Connection.
func (p *Policy) CheckIndependentOfConnection() error {
	for _, element := range p.statements {
		for _, clause := range element.conditions {
			if clause.key.needsConnection {
				return newUnsupportedError("The condition key %s needs the gateway's setting trusted_proxies, "+
					"without which the gateway cannot distinguish a client from a proxy.", clause.key.name)
			}
		}
	}
	return nil
}

// ValidatePolicy returns an s3err.APIError unless a new policy is valid, and names only existing access keys.
func (a Accounts) ValidatePolicy(bucketName string, document []byte) (*Policy, error) {
	policy, err := ParsePolicy(bucketName, document)
	if policy.compactedBytes > maxPolicyBytes {
		return nil, auth.ErrPolicyTooLarge
	}
	if err != nil {
		return nil, err
	}
	missingIDs, err := a.ResolveAccounts(policy.ListAccessKeys())
	if len(missingIDs) > 0 {
		return policy, errInvalidPrincipal
	}
	return policy, err
}
