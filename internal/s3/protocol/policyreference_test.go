package protocol

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// This file compares the gateway with a reference evaluator of the policy language, which shares no code with it.

type referenceCondition struct {
	qualifier, operator, suffix, key string
	operands                         []string
}

type referenceStatement struct {
	effect, principal  string
	actions, resources []string
	conditions         []referenceCondition
}

// referenceAccess is one right that a request needs. A statement covers it by naming any of actions.
type referenceAccess struct {
	actions  []string
	resource string
	values   map[string]string
}

// referenceDates has the Unix time of each date in a policy or a request. None is near the present.
var referenceDates = map[string]float64{
	"2020-01-01": 1577836800, "2020-01-01T00:00Z": 1577836800, "1577836800": 1577836800, "now": 2e9,
	"2099-01": 4070908800, "2099-01-01T01:00:00+0100": 4070908800, "2099-01-01T00:00:00.5Z": 4070908800.5,
}

func matchesWildcards(pattern, text string) bool {
	expression := strings.NewReplacer(`\*`, ".*", `\?`, ".").Replace(regexp.QuoteMeta(pattern))
	return regexp.MustCompile("^" + expression + "$").MatchString(text)
}

func compareReferenceOperand(operator, operand, value string) bool {
	left, _ := strconv.ParseFloat(value, 64)
	right, _ := strconv.ParseFloat(operand, 64)
	if strings.HasPrefix(operator, "Date") {
		left, right = referenceDates[value], referenceDates[operand]
	}
	switch strings.NewReplacer("Numeric", "", "Date", "").Replace(operator) {
	case "StringEquals", "Bool":
		return value == operand
	case "StringEqualsIgnoreCase":
		return strings.EqualFold(value, operand)
	case "StringLike":
		return matchesWildcards(operand, value)
	case "IpAddress":
		return strings.HasPrefix(value, strings.TrimSuffix(operand, "0/24"))
	case "Equals":
		return left == right
	case "LessThan":
		return left < right
	case "LessThanEquals":
		return left <= right
	case "GreaterThan":
		return left > right
	default:
		return left >= right
	}
}

func (c referenceCondition) holdsFor(values map[string]string, isDeny bool) bool {
	value, isPresent := values[c.key]
	isNegated := strings.Contains(c.operator, "Not")
	switch {
	case c.operator == "Null":
		return slices.Contains(c.operands, strconv.FormatBool(!isPresent))
	case isPresent:
		return isNegated != slices.ContainsFunc(c.operands, func(operand string) bool {
			return compareReferenceOperand(strings.Replace(c.operator, "Not", "", 1), operand, value)
		})
	case c.suffix == "IfExists":
		return true
	case c.qualifier != "":
		return c.qualifier == "ForAllValues:" || isNegated && isDeny
	default:
		return isNegated
	}
}

func isAllowedByReference(statements []referenceStatement, principal string, needed referenceAccess) (isAllowed bool) {
	for _, element := range statements {
		coversAction := slices.ContainsFunc(element.actions, func(pattern string) bool {
			return slices.ContainsFunc(needed.actions, func(action string) bool {
				return matchesWildcards(strings.ToLower(pattern), strings.ToLower("s3:"+action))
			})
		})
		coversResource := slices.ContainsFunc(element.resources, func(pattern string) bool {
			return matchesWildcards(pattern, "arn:aws:s3:::"+needed.resource)
		})
		hasFalseCondition := slices.ContainsFunc(element.conditions, func(c referenceCondition) bool {
			return !c.holdsFor(needed.values, element.effect == "Deny")
		})
		if (element.principal == "*" || element.principal == principal) && coversAction && coversResource && !hasFalseCondition {
			if element.effect == "Deny" {
				return false
			}
			isAllowed = true
		}
	}
	return isAllowed
}

func drawOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawSeveral(random *rand.Rand, choices ...string) []string {
	return []string{drawOne(random, choices...), drawOne(random, choices...)}[:1+random.IntN(2)]
}

func generateCondition(random *rand.Rand, hasWildcardActions bool) referenceCondition {
	stringOperator := "String" + drawOne(random, "", "Not") + drawOne(random, "Equals", "EqualsIgnoreCase", "Like")
	order := drawOne(random, "Equals", "NotEquals", "LessThan", "LessThanEquals", "GreaterThan", "GreaterThanEquals")
	dates := slices.DeleteFunc(slices.Sorted(maps.Keys(referenceDates)), func(date string) bool { return date == "now" })
	choices := []referenceCondition{
		{operator: stringOperator, key: "aws:Referer", operands: drawSeveral(random, "", "page-é", "PAGE-É", "page-?", "*")},
		{operator: stringOperator, key: "s3:authType", operands: drawSeveral(random, "REST-HEADER", "REST-*", "POST")},
		{operator: "Date" + order, key: "aws:CurrentTime", operands: drawSeveral(random, dates...)},
		{operator: drawOne(random, "IpAddress", "NotIpAddress"), key: "aws:SourceIp", operands: drawSeveral(random, "192.0.2.0/24", "198.51.100.9")},
		{operator: "Bool", key: "aws:SecureTransport", operands: drawSeveral(random, "true", "false")},
	}
	if hasWildcardActions {
		choices = append(choices[:random.IntN(len(choices))], []referenceCondition{
			{operator: stringOperator, key: "s3:prefix", operands: drawSeveral(random, "", "a/", "a/*", "?/", "*")},
			{operator: stringOperator, key: "s3:delimiter", operands: drawSeveral(random, "", "/")},
			{operator: "Numeric" + order, key: "s3:max-keys", operands: drawSeveral(random, "5", "10", "10.5")},
			{operator: stringOperator, key: "s3:x-amz-acl", operands: drawSeveral(random, "private", "bucket-*")},
			{operator: stringOperator, key: "s3:VersionId", operands: drawSeveral(random, "null", "7")},
			{operator: stringOperator, key: "s3:if-none-match", operands: []string{"*"}},
		}...)
	}
	chosen := drawOne(random, choices...)
	if random.IntN(8) == 0 {
		return referenceCondition{operator: "Null", key: chosen.key, operands: drawSeveral(random, "true", "false")}
	}
	chosen.qualifier = drawOne(random, "", "", "", "ForAllValues:", "ForAnyValue:")
	chosen.suffix = drawOne(random, "", "", "IfExists")
	return chosen
}

func generateStatement(random *rand.Rand) referenceStatement {
	element := referenceStatement{
		effect:    drawOne(random, "Allow", "Allow", "Deny"),
		principal: drawOne(random, "*", "*", "USER"),
		actions:   drawSeveral(random, "*", "s3:*", "S3:get*", "s3:List*", "s3:*Object"),
		resources: []string{"arn:aws:s3:::videos", "arn:aws:s3:::videos" + drawOne(random, "/*", "*", "/a/*", "/?/clip", "/é/*")},
	}
	hasWildcardActions := random.IntN(3) > 0
	if !hasWildcardActions {
		element.actions = drawSeveral(random,
			"s3:GetObject", "s3:getobjectversion", "s3:PutObject", "s3:DeleteObject", "s3:ListBucket", "s3:ListBucketVersions")
	}
	for range random.IntN(3) {
		added := generateCondition(random, hasWildcardActions)
		if len(element.conditions) == 0 || element.conditions[0].key != added.key {
			element.conditions = append(element.conditions, added)
		}
	}
	return element
}

// encodePolicy writes a list of one element in either of its forms.
func encodePolicy(random *rand.Rand, statements []referenceStatement) string {
	encodeList := func(elements []string) any {
		if len(elements) == 1 && random.IntN(2) == 0 {
			return elements[0]
		}
		return elements
	}
	var encodedStatements []any
	for _, element := range statements {
		block := map[string]map[string]any{}
		for _, clause := range element.conditions {
			name := clause.qualifier + clause.operator + clause.suffix
			if block[name] == nil {
				block[name] = map[string]any{}
			}
			block[name][drawOne(random, clause.key, strings.ToUpper(clause.key))] = encodeList(clause.operands)
		}
		encodedStatements = append(encodedStatements, map[string]any{
			"Effect": element.effect, "Principal": map[string]any{"AWS": encodeList([]string{element.principal})},
			"Action": encodeList(element.actions), "Resource": element.resources, "Condition": block,
		})
	}
	document, _ := json.Marshal(map[string]any{"Version": "2012-10-17", "Statement": encodedStatements})
	return string(document)
}

type referenceRequest struct {
	principal, method, path, body string
	query                         url.Values
	header                        http.Header
	accesses                      []referenceAccess
}

// generateRequest adds parameters and headers also to the operations for which they define no condition key.
func generateRequest(random *rand.Rand) *referenceRequest {
	r := &referenceRequest{principal: drawOne(random, "", "USER", "OTHER"), query: url.Values{}, header: http.Header{}}
	commonValues := map[string]string{
		"aws:CurrentTime": "now", "aws:SourceIp": drawOne(random, "192.0.2.7", "198.51.100.9"),
		"aws:SecureTransport": drawOne(random, "true", "false"),
	}
	r.header.Set("X-Forwarded-For", commonValues["aws:SourceIp"])
	r.header.Set("X-Forwarded-Proto", map[string]string{"true": "https", "false": "http"}[commonValues["aws:SecureTransport"]])
	if r.principal != "" {
		commonValues["s3:authType"] = "REST-HEADER"
	}
	drawOption := func(values map[string]string, key string, setValue func(name, value string), name string, choices ...string) {
		if random.IntN(2) == 0 {
			values[key] = drawOne(random, choices...)
			setValue(name, values[key])
		}
	}
	listValues, putValues := map[string]string{}, map[string]string{}
	drawOption(commonValues, "aws:Referer", r.header.Set, "Referer", "", "page-é", "page-*", "page-10")
	drawOption(listValues, "s3:prefix", r.query.Set, "prefix", "", "a/", "a/*b", "é/")
	drawOption(listValues, "s3:delimiter", r.query.Set, "delimiter", "", "/")
	drawOption(listValues, "s3:max-keys", r.query.Set, "max-keys", "5", "010", "11")
	drawOption(putValues, "s3:x-amz-acl", r.header.Set, "X-Amz-Acl", "private", "bucket-owner-full-control")
	drawOption(putValues, "s3:if-none-match", r.header.Set, "If-None-Match", "*")
	addAccess := func(resource string, values map[string]string, actions ...string) {
		allValues := maps.Clone(commonValues)
		maps.Copy(allValues, values)
		r.accesses = append(r.accesses, referenceAccess{actions, resource, allValues})
	}
	key, hasVersion := drawOne(random, "a/clip", "é/clip", "ab/clip", "*/clip"), random.IntN(3) == 0
	addVersionedAccess := func(key, action string) {
		if hasVersion {
			addAccess("videos/"+key, map[string]string{"s3:VersionId": "null"}, action, action+"Version")
		} else {
			addAccess("videos/"+key, nil, action)
		}
	}
	operation := drawOne(random, "GET", "HEAD", "DELETE", "PUT", "copy", "batch", "list", "list", "versions", "uploads", "headBucket")
	if r.principal == "" && (operation == "copy" || operation == "batch") {
		operation = "GET" // S3 has no anonymous form of these.
	}
	r.method, r.path = http.MethodGet, "/videos"
	switch operation {
	case "GET", "HEAD", "DELETE":
		r.method, r.path = operation, "/videos/"+key
		addVersionedAccess(key, map[bool]string{true: "DeleteObject", false: "GetObject"}[operation == "DELETE"])
		if hasVersion {
			r.query.Set("versionId", "null")
		}
	case "PUT", "copy":
		r.method, r.path = http.MethodPut, "/videos/"+key
		addAccess("videos/"+key, putValues, "PutObject")
		if operation == "copy" {
			r.header.Set("X-Amz-Copy-Source", "videos/a/source"+map[bool]string{true: "?versionId=null"}[hasVersion])
			addVersionedAccess("a/source", "GetObject")
		}
	case "batch":
		r.method = http.MethodPost
		r.query.Set("delete", "")
		r.body = "<Delete><Object><Key>" + key + "</Key>" + map[bool]string{true: "<VersionId>null</VersionId>"}[hasVersion] + "</Object></Delete>"
		addVersionedAccess(key, "DeleteObject")
	case "list":
		r.query.Set("list-type", drawOne(random, "1", "2"))
		addAccess("videos", listValues, "ListBucket")
	case "versions":
		r.query.Set("versions", "")
		addAccess("videos", listValues, "ListBucket", "ListBucketVersions")
	case "uploads":
		r.query.Set("uploads", "")
		addAccess("videos", nil, "ListBucketMultipartUploads")
	default:
		r.method = http.MethodHead
		addAccess("videos", nil, "ListBucket")
	}
	return r
}

func (f *fixture) isAllowedByGateway(transport *http.Transport, r *referenceRequest) bool {
	path := strings.NewReplacer("é", "%C3%A9", "*", "%2A").Replace(r.path)
	request, err := http.NewRequest(r.method, "http://"+f.address+path+"?"+r.query.Encode(), strings.NewReader(r.body))
	f.requireSuccess(err)
	if r.body != "" {
		digest := md5.Sum([]byte(r.body))
		request.Header.Set("Content-MD5", base64.StdEncoding.EncodeToString(digest[:]))
	}
	maps.Copy(request.Header, r.header)
	if r.principal != "" {
		digest := sha256.Sum256([]byte(r.body))
		request.Header.Set("X-Amz-Content-Sha256", hex.EncodeToString(digest[:]))
		signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
		f.requireSuccess(signer.SignHTTP(f.Context(), aws.Credentials{AccessKeyID: r.principal, SecretAccessKey: "secret-of-" + r.principal},
			request, hex.EncodeToString(digest[:]), "s3", Region, time.Now()))
	}
	actual := f.readReply(transport.RoundTrip(request))
	return actual.status != http.StatusForbidden && !strings.Contains(actual.body, "AccessDenied")
}

func TestGatewayAgreesWithReferenceEvaluator(t *testing.T) {
	const policyCount, requestsPerPolicy = 150, 40
	f := startFixture(t, trustProxies("127.0.0.1/32"))
	f.createAccessKey("USER")
	f.createAccessKey("OTHER")
	transport := &http.Transport{}
	defer transport.CloseIdleConnections()
	decisionCounts := map[bool]int{}
	for seed := range uint64(policyCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		statements := make([]referenceStatement, 1+random.IntN(5))
		for statementIndex := range statements {
			statements[statementIndex] = generateStatement(random)
		}
		document := encodePolicy(random, statements)
		if err := f.putDocument(document); err != nil {
			t.Fatalf("seed=%d policy=%s: %v", seed, document, err)
		}
		for range requestsPerPolicy {
			request := generateRequest(random)
			expected := !slices.ContainsFunc(request.accesses, func(needed referenceAccess) bool {
				return !isAllowedByReference(statements, request.principal, needed)
			})
			if f.isAllowedByGateway(transport, request) != expected {
				t.Fatalf("seed=%d expected=%t policy=%s request=%+v", seed, expected, document, request)
			}
			decisionCounts[expected]++
		}
	}
	if min(decisionCounts[true], decisionCounts[false]) < policyCount*requestsPerPolicy/8 {
		t.Errorf("one decision is too rare: decisionCounts=%v", decisionCounts)
	}
}
