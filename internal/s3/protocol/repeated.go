package protocol

import (
	"bytes"
	"iter"
	"strings"

	"github.com/valyala/fasthttp"
)

// The library reads only the first value of a header or a query parameter that is repeated.
var (
	// listHeaders may be split into several lines, which HTTP defines as one list.
	listHeaders = []string{
		cacheControlHeader, contentEncodingHeader, contentLanguageHeader, "If-Match", "If-None-Match",
		"X-Amz-Copy-Source-If-Match", "X-Amz-Copy-Source-If-None-Match",
	}
	// singleHeaders have one value in a change, except for those of repeatableHeaders.
	singleHeaders     = parsePatterns("content-disposition content-md5 content-range expires x-amz-*")
	repeatableHeaders = parsePatterns(metadataPrefix + "* x-amz-cf-* x-amz-sdk-* x-amz-user-agent")
)

// joinListHeaders joins lines as a signature's canonical form does, so the signature remains valid.
func joinListHeaders(header *fasthttp.RequestHeader) {
	for _, name := range listHeaders {
		if values := header.PeekAll(name); len(values) > 1 {
			list := bytes.Join(values, []byte(","))
			header.Del(name)
			header.SetBytesV(name, list)
		}
	}
}

// validateSingleValues refuses a change that has different values for one header or one query parameter.
func validateSingleValues(request *fasthttp.RequestCtx) error {
	isSingleHeader := func(name string) bool {
		return singleHeaders.containsName(name) && !repeatableHeaders.containsName(name)
	}
	if err := validateFields(request.Request.Header.All(), isSingleHeader); err != nil {
		return err
	}
	return validateFields(request.QueryArgs().All(), func(name string) bool { return !isForeignField(name) })
}

func validateFields(fields iter.Seq2[[]byte, []byte], isSingle func(lowerName string) bool) error {
	values := map[string]string{}
	for name, value := range fields {
		lowerName := strings.ToLower(string(name))
		if previous, isRepeated := values[lowerName]; isRepeated && previous != string(value) && isSingle(lowerName) {
			return newArgumentError("The request has different values for %s.", lowerName)
		}
		values[lowerName] = string(value)
	}
	return nil
}
