package protocol

import (
	"bytes"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"

	"github.com/coralreel/coralreel/internal/s3/access"
)

const (
	forwardedForHeader   = "X-Forwarded-For"
	forwardedProtoHeader = "X-Forwarded-Proto"
	// signatureContextKey names the library's auth.Signature of a request. It does not export the name.
	signatureContextKey = "signature"
)

// describeRequest returns the values of a policy's condition keys.
func (b *objectBackend) describeRequest(request *fasthttp.RequestCtx) *access.Request {
	header, query := &request.Request.Header, request.QueryArgs()
	described := &access.Request{
		Time:            time.Now(),
		Connection:      describeConnection(request, b.TrustedProxies),
		IsBucketListing: isBucketListing(request),
		Referer:         findHeader(header, "Referer"),
		UserAgent:       findHeader(header, "User-Agent"),
	}
	if signature, isSigned := request.UserValue(signatureContextKey).(auth.Signature); isSigned {
		described.Signature = &signature
	}
	if request.IsGet() { // HeadBucket has the action of a listing, but none of its parameters.
		described.Prefix = findParameter(query, "prefix")
		described.Delimiter = findParameter(query, "delimiter")
		described.MaxKeys = findParameter(query, "max-keys")
	}
	for name, value := range listOptions(request, getFormFields(request)) {
		if name == "x-amz-acl" || name == "acl" && request.IsPost() {
			described.ACL = &value
		}
	}
	// A precondition counts only in the requests that apply it: a PUT or DELETE of an object, and a completion.
	if request.IsPost() == query.Has("uploadId") {
		described.IfMatch = findPrecondition(header, "If-Match")
		described.IfNoneMatch = findPrecondition(header, "If-None-Match")
	}
	return described
}

func isBucketListing(request *fasthttp.RequestCtx) bool {
	return len(bytes.Trim(request.URI().PathOriginal(), "/")) == 0
}

func findParameter(query *fasthttp.Args, name string) *string {
	if !query.Has(name) {
		return nil
	}
	return new(string(query.Peek(name)))
}

// findHeader returns nil for an absent header. Only the raw text distinguishes that from an empty User-Agent.
func findHeader(header *fasthttp.RequestHeader, name string) *string {
	value := header.Peek(name)
	if len(value) == 0 && !bytes.Contains(appendLowerCase([]byte("\n"), header.RawHeaders()), []byte("\n"+strings.ToLower(name)+":")) {
		return nil
	}
	return new(string(value))
}

// findPrecondition returns an ETag without its quotes, or "*". An empty header is no precondition.
func findPrecondition(header *fasthttp.RequestHeader, name string) *string {
	if value := strings.Trim(string(header.Peek(name)), `"`); value != "" {
		return &value
	}
	return nil
}

// describeConnection returns nil unless it knows the client's own address and transport.
// trustedProxies is Options.TrustedProxies.
func describeConnection(request *fasthttp.RequestCtx, trustedProxies []netip.Prefix) *access.Connection {
	if trustedProxies == nil {
		return nil
	}
	header := &request.Request.Header
	peer, isValid := netip.AddrFromSlice(request.RemoteIP())
	isProxy := func(address netip.Addr) bool {
		return slices.ContainsFunc(trustedProxies, func(proxies netip.Prefix) bool { return proxies.Contains(address.Unmap()) })
	}
	if !isProxy(peer) {
		// These headers reveal a proxy that the setting omits.
		hasHeader := func(name string) bool { return len(header.PeekAll(name)) > 0 }
		if !isValid || slices.ContainsFunc([]string{forwardedForHeader, forwardedProtoHeader, "Forwarded", "Via"}, hasHeader) {
			return nil
		}
		return &access.Connection{Address: peer.Unmap(), IsEncrypted: request.IsTLS()}
	}
	// The proxy replaces both headers, so a list of values did not come from it alone.
	getValue := func(name string) string { return string(bytes.Join(header.PeekAll(name), []byte(","))) }
	client, err := netip.ParseAddr(getValue(forwardedForHeader))
	scheme := strings.ToLower(getValue(forwardedProtoHeader))
	if err != nil || scheme != "http" && scheme != "https" {
		return nil
	}
	return &access.Connection{Address: client.Unmap(), IsEncrypted: scheme == "https"}
}
