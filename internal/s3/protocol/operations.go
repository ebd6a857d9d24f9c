package protocol

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3err"
)

// operation lists what the gateway applies in one S3 operation. The library ignores everything else, even a
// subresource: it takes DELETE /bucket/key?versioning for DeleteObject. So each method of objectBackend first calls
// validateRequest, at which point the library has chosen the operation and reported S3's own errors.
type operation struct {
	// parameters are names in the query. Those that start with "x-amz-" are in lower case.
	parameters namePatterns
	// headers are those of guardedHeaders that the operation applies, and in a change those with "x-amz-" that are
	// not also parameters.
	headers namePatterns
	// isRead permits parameters and headers that S3 does not define, which players and CDNs add. In a change, such a
	// name could be a subresource or an option that is newer than this list.
	isRead bool
	// schema is that of the XML in the body, if the operation has any.
	schema documentSchema
}

// namePatterns is a set of names and of prefixes.
type namePatterns struct {
	names    map[string]bool
	prefixes []string
}

// parsePatterns splits text at white space. A prefix ends in "*".
func parsePatterns(text string) namePatterns {
	patterns := namePatterns{names: map[string]bool{}}
	for pattern := range strings.FieldsSeq(text) {
		if prefix, isPrefix := strings.CutSuffix(pattern, "*"); isPrefix {
			patterns.prefixes = append(patterns.prefixes, prefix)
		} else {
			patterns.names[pattern] = true
		}
	}
	return patterns
}

func (patterns namePatterns) containsName(name string) bool {
	isPrefix := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
	return patterns.names[name] || slices.ContainsFunc(patterns.prefixes, isPrefix)
}

const (
	checksumParameters = ` x-amz-checksum-crc* x-amz-checksum-md5 x-amz-checksum-sha* x-amz-checksum-xxhash*
		x-amz-sdk-checksum-algorithm `
	objectParameters = " x-amz-acl x-amz-meta-* x-amz-storage-class "
	listParameters   = " delimiter encoding-type prefix x-amz-optional-object-attributes "
	conditionHeaders = " if-match if-none-match "
	digestHeaders    = " content-digest repr-digest "
	copyHeaders      = ` x-amz-copy-source x-amz-copy-source-if-match x-amz-copy-source-if-modified-since
		x-amz-copy-source-if-none-match x-amz-copy-source-if-unmodified-since x-amz-source-expected-bucket-owner `
)

var (
	// An object has no policy, so S3 defines no other operation with that parameter.
	getObject           = newRead("partNumber policy* response-* versionId x-amz-checksum-mode", "if-*")
	getObjectAttributes = newRead("attributes versionId", "")
	getObjectTagging    = newRead("tagging versionId", "")
	listObjects         = newRead(listParameters+"list-type marker max-keys", "")
	listObjectsV2       = newRead(listParameters+"continuation-token fetch-owner list-type max-keys start-after", "")
	listObjectVersions  = newRead(listParameters+"key-marker max-keys version-id-marker versions", "")
	listUploads         = newRead(listParameters+"key-marker max-uploads upload-id-marker uploads", "")
	listParts           = newRead("encoding-type max-parts part-number-marker uploadId", "")
	listBuckets         = newRead("bucket-region continuation-token max-buckets prefix", "")
	headBucket          = newRead("", "")

	putObject      = newChange(objectParameters+checksumParameters, conditionHeaders+digestHeaders)
	postObject     = newChange("", "")
	copyObject     = newChange(objectParameters, conditionHeaders+copyHeaders)
	deleteObject   = newChange("versionId", "if-match x-amz-if-match-last-modified-time x-amz-if-match-size")
	deleteObjects  = newChange("delete", checksumParameters).withSchema(deletionSchema)
	createUpload   = newChange(objectParameters+"uploads", conditionHeaders)
	uploadPart     = newChange(objectParameters+checksumParameters+"partNumber uploadId", digestHeaders)
	uploadPartCopy = newChange("partNumber uploadId", objectParameters+copyHeaders+"x-amz-copy-source-range")
	completeUpload = newChange(checksumParameters+"uploadId", objectParameters+conditionHeaders+"x-amz-mp-object-size").
			withSchema(completionSchema)
	abortUpload = newChange("uploadId", "x-amz-if-match-initiated-time")

	createBucket    = newChange("x-amz-acl", "").withSchema(bucketSchema)
	deleteBucket    = newChange("", "")
	changePolicy    = newChange("policy", checksumParameters)
	changeCORS      = newChange("cors", checksumParameters).withSchema(corsSchema)
	accessLifecycle = newChange("lifecycle withUpdatedAt", checksumParameters) // minio-go asks for an optional header.
)

var (
	// commonParameters apply to every operation. No bucket charges its requesters.
	commonParameters = parsePatterns(`x-amz-algorithm x-amz-credential x-amz-date x-amz-expires
		x-amz-signature x-amz-signedheaders x-amz-content-sha256 x-amz-expected-bucket-owner x-amz-request-payer
		x-amz-security-token x-amz-te x-amz-user-agent`)
	// commonHeaders frame a body, or are added by SDKs and CDNs to operations on which they have no effect in S3.
	commonHeaders = parsePatterns(`x-amz-api-version x-amz-bypass-governance-retention x-amz-cf-*
		x-amz-checksum-algorithm x-amz-checksum-mode x-amz-checksum-type x-amz-decoded-content-length
		x-amz-metadata-directive x-amz-object-annotation-directive x-amz-sdk-* x-amz-source-account x-amz-source-arn
		x-amz-tagging-directive x-amz-trailer x-amz-transition-default-minimum-object-size`)
	// subresources select another operation than the read that the library has chosen.
	subresources = parsePatterns(`abac accelerate acl analytics annotation* attributes cors
		default-storage-class delete encryption intelligent-tiering inventory legal-hold lifecycle location logging
		metadataAnnotationTable metadataConfiguration metadataInventoryTable metadataJournalTable metadataTable metrics
		notification object-lock ownershipControls part partNumber policy policyStatus publicAccessBlock renameObject
		replication requestPayment restore retention select session tagging torrent uploadId uploads versionId
		versioning versions website`)
	// guardedHeaders are refused unless the operation lists them. restrictedOptions has those that none applies.
	guardedHeaders = parsePatterns(conditionHeaders + digestHeaders + "if-unmodified-since digest")
)

func newRead(parameters, headers string) operation {
	// A complete response is always a correct answer to If-None-Match.
	return operation{parameters: parsePatterns(parameters), headers: parsePatterns(headers + " if-none-match"), isRead: true}
}

func newChange(parameters, headers string) operation {
	return operation{parameters: parsePatterns(parameters), headers: parsePatterns(headers)}
}

func (o operation) withSchema(schema documentSchema) operation {
	o.schema = schema
	return o
}

// configurationNames are the subresources of a bucket that the library can read.
var configurationNames = strings.Fields("acl cors location object-lock ownershipControls policy policyStatus tagging versioning")

// validateConfigurationRead is validateRequest for the reads of configurationNames. Their methods cannot call it: the
// library has none for some, and calls the others in every operation. No player or CDN sends such a read, so it is
// as strict as a change.
func validateConfigurationRead(request *fasthttp.RequestCtx) error {
	nameIndex := slices.IndexFunc(configurationNames, request.QueryArgs().Has)
	if nameIndex < 0 || !isBucketGet(request) {
		return nil
	}
	read := newChange(configurationNames[nameIndex], "if-modified-since")
	return read.validateRequest(request)
}

func isBucketGet(request *fasthttp.RequestCtx) bool {
	_, key := splitPath(string(request.URI().PathOriginal())) // The library has decoded it.
	return request.IsGet() && key == ""
}

// validateRequest returns NotImplemented if the request has a query parameter or a header that o would ignore.
// It also validates the XML in the body.
func (o *operation) validateRequest(ctx context.Context) error {
	request := getRequest(ctx)
	var buffer [64]byte
	for name := range request.QueryArgs().All() {
		if !o.allowsParameter(string(name), string(appendLowerCase(buffer[:0], name))) {
			return newNotImplementedError("This " + string(request.Method()) + " with ?" + string(name))
		}
	}
	if err := o.validateHeader(&request.Request.Header); err != nil {
		return err
	}
	if err := validatePartNumber(request); err != nil || o.isRead {
		return err
	}
	if err := validateSingleValues(request); err != nil {
		return err
	}
	if o.schema == nil || request.IsDelete() {
		return nil
	}
	document := request.Request.Body() // The library has read it, within a limit.
	if _, err := io.Copy(io.Discard, verifyHeaderDigests(request, bytes.NewReader(document))); err != nil {
		return err
	}
	return o.schema.validateDocument(document)
}

func (o *operation) allowsParameter(name, lowerName string) bool {
	switch {
	case strings.HasPrefix(lowerName, "x-amz-"):
		return commonParameters.containsName(lowerName) || o.parameters.containsName(lowerName)
	case strings.HasPrefix(lowerName, "x-") || name == "": // S3 reserves these names for access logs.
		return true
	default:
		return o.parameters.containsName(name) || o.isRead && !subresources.containsName(name)
	}
}

func (o *operation) validateHeader(header *fasthttp.RequestHeader) error {
	var buffer [64]byte
	for name, value := range header.All() {
		lowerName := string(appendLowerCase(buffer[:0], name))
		switch {
		case len(value) > 0 && guardedHeaders.containsName(lowerName) && !o.headers.containsName(lowerName):
			return newNotImplementedError("This " + string(header.Method()) + " with " + string(name))
		case o.isRead:
		case len(value) > 0 && (o.ignoresOption(lowerName) || o.ignoresCondition(lowerName)):
			return newNotImplementedError("This " + string(header.Method()) + " with " + string(name))
		case !isOptionAllowed(lowerName, string(value)), requiresValue(lowerName) && len(bytes.Trim(value, `"`)) == 0:
			return newNotImplementedError("This value of " + string(name))
		}
	}
	return nil
}

// requiresValue reports whether the library would drop an empty header that protects the object, or supplies its bytes.
func requiresValue(lowerName string) bool {
	return strings.HasSuffix(lowerName, "if-match") || lowerName == "x-amz-copy-source"
}

// validatePartNumber refuses a number that the library has truncated to 32 bits.
func validatePartNumber(request *fasthttp.RequestCtx) error {
	if value := request.QueryArgs().Peek("partNumber"); len(value) > 0 {
		if _, err := strconv.ParseInt(string(value), 10, 32); err != nil {
			return s3err.GetInvalidArgumentErr(s3err.InvalidArgPartNumber, string(value))
		}
	}
	return nil
}

func (o *operation) ignoresCondition(lowerName string) bool {
	return strings.HasPrefix(lowerName, "if-") && !o.headers.containsName(lowerName)
}

// ignoresOption reports whether lowerName is an x-amz-* header or form field that o neither applies nor validates.
func (o *operation) ignoresOption(lowerName string) bool {
	if !strings.HasPrefix(lowerName, "x-amz-") {
		return false
	}
	for _, patterns := range []namePatterns{commonParameters, commonHeaders, o.parameters, o.headers} {
		if patterns.containsName(lowerName) {
			return false
		}
	}
	_, isRestricted := findAllowedValues(lowerName)
	return !isRestricted
}

// appendLowerCase converts only ASCII letters. Unlike bytes.ToLower, it need not allocate.
func appendLowerCase(destination, name []byte) []byte {
	for _, character := range name {
		if 'A' <= character && character <= 'Z' {
			character += 'a' - 'A'
		}
		destination = append(destination, character)
	}
	return destination
}
