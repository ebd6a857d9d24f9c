package access

import (
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/versity/versitygw/auth"
)

// Connection describes the connection of the client itself, and never that of a proxy.
type Connection struct {
	Address     netip.Addr
	IsEncrypted bool
}

// Request has the values of the condition keys. A nil field is an absent key, and an empty string is a value.
type Request struct {
	Time time.Time
	// Connection is nil if the gateway cannot know it.
	Connection *Connection
	// Signature is nil for an anonymous request.
	Signature *auth.Signature
	// IsBucketListing marks ListBuckets, which asks whether any listing of the bucket may be allowed.
	IsBucketListing bool

	Referer, UserAgent         *string
	Prefix, Delimiter, MaxKeys *string
	ACL, IfMatch, IfNoneMatch  *string
}

// conditionKey is a condition key that the gateway evaluates. No key has more than one value.
type conditionKey struct {
	name string
	// operandTypes are those of the operators that can compare the key.
	operandTypes operandType
	// stringOperands, if not nil, matches the operands that are permitted with a string operator.
	stringOperands *regexp.Regexp
	// actions are those for which S3 defines the key, or nil for all.
	actions []auth.Action
	// needsConnection keys are unknown without Request.Connection.
	needsConnection bool
	// variesByListing keys are not determined by a request with IsBucketListing.
	variesByListing bool
	getValue        func(*Request) *string
}

func (k *conditionKey) isDefinedFor(action auth.Action) bool {
	return k.actions == nil || slices.Contains(k.actions, action)
}

var (
	listingActions = parseActionNames("ListBucket ListBucketVersions")
	integerPattern = regexp.MustCompile(`^(0|[1-9]\d*)$`)
	booleanPattern = regexp.MustCompile(`^(true|false)$`)
)

var conditionKeys = []*conditionKey{
	{
		name: "aws:CurrentTime", operandTypes: dateOperand,
		getValue: func(r *Request) *string { return new(r.Time.UTC().Format(time.RFC3339)) },
	},
	{
		name: "aws:EpochTime", operandTypes: dateOperand | numericOperand,
		getValue: func(r *Request) *string { return new(strconv.FormatInt(r.Time.Unix(), 10)) },
	},
	{
		name: "aws:SourceIp", operandTypes: addressOperand, needsConnection: true,
		getValue: func(r *Request) *string { return new(r.Connection.Address.String()) },
	},
	{
		name: "aws:SecureTransport", operandTypes: booleanOperand | stringOperand, stringOperands: booleanPattern,
		needsConnection: true,
		getValue:        func(r *Request) *string { return new(strconv.FormatBool(r.Connection.IsEncrypted)) },
	},
	{name: "aws:Referer", operandTypes: stringOperand, getValue: func(r *Request) *string { return r.Referer }},
	{name: "aws:UserAgent", operandTypes: stringOperand, getValue: func(r *Request) *string { return r.UserAgent }},
	{name: "s3:authType", operandTypes: stringOperand, variesByListing: true, getValue: getAuthType},
	{name: "s3:signatureAge", operandTypes: numericOperand, variesByListing: true, getValue: getSignatureAge},
	{
		name: "s3:prefix", operandTypes: stringOperand, actions: listingActions, variesByListing: true,
		getValue: func(r *Request) *string { return r.Prefix },
	},
	{
		name: "s3:delimiter", operandTypes: stringOperand, actions: listingActions, variesByListing: true,
		getValue: func(r *Request) *string { return r.Delimiter },
	},
	{
		name: "s3:max-keys", operandTypes: numericOperand | stringOperand, stringOperands: integerPattern,
		actions: listingActions, variesByListing: true, getValue: getMaxKeys,
	},
	{
		name: "s3:x-amz-acl", operandTypes: stringOperand, actions: parseActionNames("PutObject PutObjectAcl PutBucketAcl"),
		getValue: func(r *Request) *string { return r.ACL },
	},
	{
		// A request for any other version fails after its authorization.
		name: "s3:VersionId", operandTypes: stringOperand, actions: findActions("s3:*ObjectVersion*"),
		getValue: func(*Request) *string { return new("null") },
	},
	{
		name: "s3:if-match", operandTypes: stringOperand, actions: parseActionNames("PutObject DeleteObject"),
		getValue: func(r *Request) *string { return r.IfMatch },
	},
	{
		name: "s3:if-none-match", operandTypes: stringOperand, actions: parseActionNames("PutObject"),
		getValue: func(r *Request) *string { return r.IfNoneMatch },
	},
}

func findConditionKey(name string) (*conditionKey, error) {
	names := make([]string, len(conditionKeys))
	for keyIndex, key := range conditionKeys {
		if strings.EqualFold(key.name, name) {
			return key, nil
		}
		names[keyIndex] = key.name
	}
	return nil, newUnsupportedError("The condition key %s is not implemented. The gateway has %s.", name, strings.Join(names, ", "))
}

func getAuthType(r *Request) *string {
	if r.Signature == nil {
		return nil
	}
	return new(string(r.Signature.AuthType))
}

// getSignatureAge returns milliseconds. S3 defines no age for a signature in a header.
func getSignatureAge(r *Request) *string {
	if r.Signature == nil || r.Signature.AuthType == auth.AuthTypeHeader {
		return nil
	}
	return new(strconv.FormatInt(r.Time.Sub(r.Signature.SigningTime).Milliseconds(), 10))
}

// getMaxKeys gives "010" and "+10" the value "10", which is how a listing reads them.
func getMaxKeys(r *Request) *string {
	if r.MaxKeys != nil {
		if keyCount, err := strconv.Atoi(*r.MaxKeys); err == nil {
			return new(strconv.Itoa(keyCount))
		}
	}
	return r.MaxKeys
}
