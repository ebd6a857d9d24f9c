package httputil

import (
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// bodyRule lists the values of one header field with which a body is still one whole, unencoded file.
type bodyRule struct {
	field string
	// isAllowed receives a trimmed value in lower case.
	isAllowed func(value string) bool
}

// FindBodyProblem returns the refusal of a request that declares its body to be a part of a file
// (400) or an encoding of it (415), and nil for any other. A server that ignored the declaration would
// store those bytes as the file. sizeBytes is the size of the body, or -1 while it is unknown.
// Call it again at the end of the body, when the size and the trailer are known.
func FindBodyProblem(request *http.Request, sizeBytes int64) *Problem {
	const partialDetail = "%s is not accepted: partial and resumable uploads are not supported at this path; send the whole video as the raw body of one request"
	const encodedDetail = "%s is not accepted: send the video as the raw body, as in curl --data-binary @FILE"
	if cause := findViolation(request, listPartialBodyRules(sizeBytes)); cause != "" {
		return newProblem(http.StatusBadRequest, fmt.Sprintf(partialDetail, cause))
	}
	if cause := findPartDeclaration(request); cause != "" {
		return newProblem(http.StatusBadRequest, fmt.Sprintf(partialDetail, cause))
	}
	if cause := findViolation(request, listEncodedBodyRules()); cause != "" {
		return newProblem(http.StatusUnsupportedMediaType, fmt.Sprintf(encodedDetail, cause))
	}
	return nil
}

// listPartialBodyRules allows the values that say that a body of sizeBytes is complete. iOS
// sends those with ordinary uploads. While the size is unknown (-1), the declared one stands for it.
func listPartialBodyRules(sizeBytes int64) []bodyRule {
	isWholeSize := func(value string) bool {
		declaredBytes, err := strconv.ParseUint(value, 10, 63)
		return err == nil && (sizeBytes < 0 || int64(declaredBytes) == sizeBytes)
	}
	isWholeRange := func(value string) bool {
		_, declaredSize, _ := strings.Cut(value, "/")
		declaredBytes, _ := strconv.ParseInt(declaredSize, 10, 64) // isWholeSize refuses a malformed size.
		return isWholeSize(declaredSize) && value == fmt.Sprintf("bytes 0-%d/%d", declaredBytes-1, declaredBytes)
	}
	return []bodyRule{
		{"Content-Range", isWholeRange},
		{"X-Content-Range", isWholeRange},
		{"Range", allowValues()},
		// tus
		{"Tus-Resumable", allowValues()},
		{"Upload-Concat", allowValues()},
		{"Upload-Defer-Length", allowValues()},
		// The drafts of "Resumable Uploads for HTTP"
		{"Upload-Complete", allowValues("?1")},
		{"Upload-Incomplete", allowValues("?0")},
		{"Upload-Offset", allowValues("0")},
		{"Upload-Length", isWholeSize},
		// Google Cloud and Azure
		{"X-Goog-Resumable", allowValues()},
		{"X-Goog-Upload-Command", allowValues()},
		{"X-Goog-Upload-Offset", allowValues("0")},
		{"X-Upload-Content-Length", isWholeSize},
		{"X-Ms-Range", allowValues()},
		{"Content-Type", refusePrefixes("application/offset+octet-stream", "application/partial-upload", "application/byteranges", "message/byterange")},
	}
}

func listEncodedBodyRules() []bodyRule {
	return []bodyRule{
		{"Content-Type", refusePrefixes("multipart/")},
		{"Content-Encoding", allowValues("", "identity")},
		{"Content-Transfer-Encoding", allowValues("binary", "8bit", "7bit")},
		// Some S3 clients send aws-chunked framing without a Content-Encoding.
		{"X-Amz-Content-Sha256", refusePrefixes("streaming-")},
		{"X-Amz-Decoded-Content-Length", allowValues()},
		{"X-Ms-Structured-Body", allowValues()},
	}
}

func allowValues(allowedValues ...string) func(string) bool {
	return func(value string) bool { return slices.Contains(allowedValues, value) }
}

func refusePrefixes(prefixes ...string) func(string) bool {
	return func(value string) bool {
		return !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(value, prefix) })
	}
}

// findViolation returns the first field that rules do not allow, as NAME="VALUE".
func findViolation(request *http.Request, rules []bodyRule) string {
	for _, rule := range rules {
		for _, value := range slices.Concat(request.Header[rule.field], request.Trailer[rule.field]) {
			if !rule.isAllowed(strings.ToLower(strings.TrimSpace(value))) {
				return fmt.Sprintf("%s=%.100q", rule.field, value)
			}
		}
	}
	return ""
}

// These match the names, in lower case and without separators, that count or number the parts of a file. Any prefix
// counts, because a wrong refusal is visible and a stored part is not. Only hardware has a "part number" in another sense.
var (
	partCountPattern    = regexp.MustCompile(`(` + partNoun + `(count|total)|(total|num|numberof)` + partNoun + `|^x?(chunk|part)s)$`)
	partNumberPattern   = regexp.MustCompile(`(` + partNoun + `(index|idx|offset|id|seq|sequence|(seq|sequence)?(number|num|no|nr))|^x?(file|upload)?(chunk|part))$`)
	hardwarePartPattern = regexp.MustCompile(`(device|hardware|camera|sensor|lens|model|product|manufacturer|oem)part(number|num|no|nr|id)$`)
	separatorRemover    = strings.NewReplacer("-", "", "_", "", ".", "", "[", "", "]", "")
)

// partNouns omits segments and fragments, which in HLS and DASH are whole files.
var (
	partNouns = []string{"chunk", "part", "piece", "slice", "block"}
	partNoun  = `(` + strings.Join(partNouns, "|") + `)s?`
)

// containsPartNoun is far cheaper than the patterns, which match no other name.
func containsPartNoun(name string) bool {
	return slices.ContainsFunc(partNouns, func(noun string) bool { return strings.Contains(name, noun) })
}

// findPartDeclaration returns the query parameter that selects an upload in parts at Google Cloud or Azure,
// or else the first query parameter or field that counts or numbers parts. The first part of one is a whole file.
func findPartDeclaration(request *http.Request) string {
	query := request.URL.Query()
	for _, parameter := range []string{"uploadType=resumable", "comp=block", "comp=blocklist", "comp=appendblock", "comp=page", "comp=range"} {
		if name, value, _ := strings.Cut(parameter, "="); strings.EqualFold(query.Get(name), value) {
			return parameter
		}
	}
	var firstPartCause string
	hasOnePart := false
	for _, fields := range []map[string][]string{query, request.Header, request.Trailer} {
		for _, name := range slices.Sorted(maps.Keys(fields)) {
			normalizedName := separatorRemover.Replace(strings.ToLower(name))
			if !containsPartNoun(normalizedName) {
				continue
			}
			isCount, isNumber := partCountPattern.MatchString(normalizedName), partNumberPattern.MatchString(normalizedName)
			if !isCount && !isNumber || hardwarePartPattern.MatchString(normalizedName) {
				continue
			}
			cause := fmt.Sprintf("the part number %.100q", name)
			for _, value := range fields[name] {
				switch {
				case isCount && value == "1":
					hasOnePart = true
				case isNumber && (value == "0" || value == "1"):
					firstPartCause = cause
				default:
					return cause
				}
			}
		}
	}
	if hasOnePart {
		return ""
	}
	return firstPartCause
}

func newProblem(status int, detail string) *Problem {
	return &Problem{Title: http.StatusText(status), Status: status, Detail: detail}
}
