package protocol

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// documentSchema maps each XML element that has children to their names, and "" to the root. Every other element has
// only text. A name has the suffix "*" if it may be repeated, and "!" if S3 defines it but the gateway does not apply it.
type documentSchema map[string]string

var (
	deletionSchema = documentSchema{
		"":       "Delete",
		"Delete": "Object* Quiet",
		"Object": "Key VersionId ETag LastModifiedTime Size",
	}
	completionSchema = documentSchema{
		"":                        "CompleteMultipartUpload",
		"CompleteMultipartUpload": "Part*",
		// Some clients repeat the parts of ListParts. The ETag already identifies the bytes of a part.
		"Part": "PartNumber ETag Size LastModified" + listChecksumElements(),
	}
	bucketSchema = documentSchema{
		"":                          "CreateBucketConfiguration",
		"CreateBucketConfiguration": "LocationConstraint Tags Bucket! Location!",
		"Tags":                      "Tag!",
	}
	corsSchema = documentSchema{
		"":                  "CORSConfiguration",
		"CORSConfiguration": "CORSRule*",
		"CORSRule":          "ID AllowedHeader* AllowedMethod* AllowedOrigin* ExposeHeader* MaxAgeSeconds",
	}
	lifecycleSchema = documentSchema{
		"":                       "LifecycleConfiguration",
		"LifecycleConfiguration": "Rule*",
		"Rule": `ID Status Prefix* Filter Expiration AbortIncompleteMultipartUpload
			Transition! NoncurrentVersionExpiration! NoncurrentVersionTransition!`,
		"Filter":                         "Prefix* And! Tag! ObjectSizeGreaterThan! ObjectSizeLessThan!",
		"Expiration":                     "Days Date! ExpiredObjectDeleteMarker!",
		"AbortIncompleteMultipartUpload": "DaysAfterInitiation",
	}
)

func listChecksumElements() (names string) {
	for _, algorithm := range types.ChecksumAlgorithm("").Values() {
		names += " Checksum" + string(algorithm)
	}
	return names
}

func newDocumentError(format string, arguments ...any) error {
	return newError(http.StatusBadRequest, "MalformedXML", format, arguments...)
}

// validateDocument refuses everything that xml.Unmarshal would skip or overwrite: unknown and repeated elements,
// attributes, text beside elements, and whatever follows the root. Any of those may be meant as a filter or a condition.
func (schema documentSchema) validateDocument(document []byte) error {
	return schema.validateChildren(xml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(document, []byte("\ufeff")))), "")
}

// validateChildren consumes the content and the end of the element parent. The schema bounds its recursion.
func (schema documentSchema) validateChildren(decoder *xml.Decoder, parent string) error {
	children := strings.Fields(schema[parent])
	var seenNames []string
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) { // Within an element, the decoder returns a syntax error.
			return nil
		}
		if err != nil {
			return newDocumentError("The XML is not well-formed: %v.", err)
		}
		switch token := token.(type) {
		case xml.EndElement:
			return nil
		case xml.Directive:
			return newDocumentError("The XML must have no DOCTYPE or other directive.")
		case xml.CharData:
			if len(children) > 0 && len(bytes.TrimSpace(token)) > 0 {
				return newDocumentError("The XML has text in <%s>, where only elements are allowed.", parent)
			}
		case xml.StartElement:
			name := token.Name.Local
			switch {
			case slices.ContainsFunc(token.Attr, isContentAttribute):
				return newDocumentError("The XML element <%s> must have no attribute but xmlns.", name)
			case slices.Contains(children, name+"!"):
				return newNotImplementedError("The XML element <" + name + ">")
			case slices.Contains(children, name+"*"):
			case !slices.Contains(children, name) || slices.Contains(seenNames, name):
				return newDocumentError("The XML element <%s> is unknown or repeated in <%s>.", name, parent)
			default:
				seenNames = append(seenNames, name)
			}
			if err := schema.validateChildren(decoder, name); err != nil {
				return err
			}
		}
	}
}

func isContentAttribute(attribute xml.Attr) bool {
	return attribute.Name.Space != "xmlns" && attribute.Name != xml.Name{Local: "xmlns"}
}
