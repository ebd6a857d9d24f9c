package httpserver

import (
	"bytes"
	"cmp"

	"github.com/coralreel/coralreel/internal/platform/httputil"
)

const requestLineSuffix = " HTTP/1.1\r\n"

// Classes of bytes in byteClasses.
const (
	nameClass    = 1 << iota // base64url: a field name
	segmentClass             // base64url or a dot: a path segment
	hostClass                // a host name or IP address, with a port
	valueClass               // printable ASCII or a tab: a field value
)

// byteClasses is constant after initialization.
var byteClasses = func() (classes [256]uint8) {
	for character := ' '; character <= '~'; character++ {
		classes[character] = valueClass
	}
	classes['\t'] = valueClass
	for _, character := range "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_" {
		classes[character] |= nameClass | segmentClass | hostClass
	}
	classes['.'] |= segmentClass
	for _, character := range ".:[]" {
		classes[character] |= hostClass
	}
	return classes
}()

// parseReadRequest parses a complete keep-alive HTTP/1.1 GET or HEAD of either prefix plus a name, or of
// HealthPath, with no body and no query but httputil.DirectQuery, and returns its length. It returns 0 for anything else, valid
// or not, which net/http then parses. request.Name aliases input.
func parseReadRequest(input []byte, options *Options, request *ReadRequest) int {
	*request = ReadRequest{}
	remaining, ok := cutPrefix(input, "GET ")
	if !ok {
		if remaining, request.IsHead = cutPrefix(input, "HEAD "); !request.IsHead {
			return 0
		}
	}
	if name, isRead := cutPrefix(remaining, options.ReadPrefix); isRead {
		request.Name, remaining = cutClass(name, segmentClass)
	} else if name, isPrivate := cutPrefix(remaining, options.PrivatePrefix); isPrivate && options.PrivatePrefix != "" {
		request.IsPrivate = true
		request.Name, remaining = cutClass(name, segmentClass)
	} else if remaining, request.IsHealthCheck = cutPrefix(remaining, options.HealthPath); request.IsHealthCheck {
		remaining, request.ChecksRegions = bytes.CutPrefix(remaining, []byte(RegionsSuffix))
	} else {
		return 0
	}
	remaining, request.IsDirect = bytes.CutPrefix(remaining, []byte("?"+httputil.DirectQuery))
	if remaining, ok = cutPrefix(remaining, requestLineSuffix); !ok {
		return 0
	}
	if remaining, ok = parseFields(remaining, func(name, value []byte) bool { return applyField(name, value, request) }); !ok {
		return 0
	}
	return len(input) - len(remaining)
}

// parseFields consumes the header fields and the empty line after them. It fails at a field that visit does not handle.
func parseFields(input []byte, visit func(name, value []byte) (isHandled bool)) (remaining []byte, ok bool) {
	for hostCount := 0; ; {
		if remaining, ok = cutPrefix(input, "\r\n"); ok {
			return remaining, hostCount == 1
		}
		var name, value []byte
		name, input = cutClass(input, nameClass)
		if input, ok = cutPrefix(input, ":"); !ok || len(name) == 0 {
			return nil, false
		}
		value, input = cutClass(input, valueClass)
		if input, ok = cutPrefix(input, "\r\n"); !ok || !visit(name, bytes.TrimSpace(value)) {
			return nil, false
		}
		if isFieldName(name, "host") {
			hostCount++
		}
	}
}

// applyField returns false for a field that the fast parser does not handle.
func applyField(name, value []byte, request *ReadRequest) bool {
	switch {
	case isFieldName(name, "host"):
		_, invalid := cutClass(value, hostClass)
		return len(value) > 0 && len(invalid) == 0
	case isFieldName(name, "connection"):
		return isFieldName(value, "keep-alive")
	case isFieldName(name, "range"):
		return setOnce(&request.Range, value)
	case isFieldName(name, "if-range"):
		return setOnce(&request.IfRange, value)
	case isFieldName(name, "if-match"):
		return setOnce(&request.IfMatch, value)
	case isFieldName(name, "if-none-match"):
		return setOnce(&request.IfNoneMatch, value)
	case isFieldName(name, "x-request-id"):
		return setOnce(&request.RequestID, value)
	case isFieldName(name, "traceparent"):
		return setOnce(&request.TraceParent, value)
	case isFieldName(name, "empty-refusal"):
		request.NeedsEmptyRefusal = true
	case isFieldName(name, "continues-view"):
		request.ContinuesView = true
	case isFieldName(name, "priority"):
		request.IsBatch = request.IsBatch || httputil.IsBatchPriority(string(value))
	case isFieldName(name, "hedged-read"):
		request.IsHedge = true
	case isFieldName(name, "keep-alive"):
		request.InterimDelay = cmp.Or(request.InterimDelay, httputil.ParseInterimDelay(value))
	}
	return !isFieldName(name, "content-length") && !isFieldName(name, "transfer-encoding") && !isFieldName(name, "expect")
}

func setOnce(field *string, value []byte) bool {
	if *field != "" || len(value) == 0 {
		return false
	}
	*field = string(value)
	return true
}

// isFieldName compares printable ASCII text with a name of lower-case letters and hyphens.
func isFieldName(text []byte, lowerCaseName string) bool {
	if len(text) != len(lowerCaseName) {
		return false
	}
	for index, character := range text {
		if character|0x20 != lowerCaseName[index] {
			return false
		}
	}
	return true
}

func cutPrefix(input []byte, prefix string) ([]byte, bool) {
	if len(input) < len(prefix) || string(input[:len(prefix)]) != prefix {
		return nil, false
	}
	return input[len(prefix):], true
}

// cutClass splits input before its first byte that is not in class.
func cutClass(input []byte, class uint8) (matched, remaining []byte) {
	for index, character := range input {
		if byteClasses[character]&class == 0 {
			return input[:index], input[index:]
		}
	}
	return input, nil
}
