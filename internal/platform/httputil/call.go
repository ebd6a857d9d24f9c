// Package httputil has the HTTP conventions that the servers, the commands and the tools share:
// bearer tokens, problem documents, and single calls to a node's API.
package httputil

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"time"
)

const maxResponseBytes = 64 << 20

// Request describes one call whose response is read whole, without failover. Its errors never
// contain Path, which may hold a video ID.
type Request struct {
	Client   *http.Client // Nil selects http.DefaultClient.
	Method   string       // Empty selects GET.
	Endpoint string       // The scheme and the authority.
	Path     string       // With the query.
	Token    string       // Sent as a bearer token, unless it is empty.
	Header   http.Header
	Body     Body
	Timeout  time.Duration // Of the whole exchange. It is required.
}

// Body is a request body of known length, such as a *bytes.Reader or an *io.SectionReader.
type Body interface {
	io.Reader
	Size() int64
}

// StatusError is a response whose status is not 2xx.
type StatusError struct {
	Endpoint   string
	StatusCode int
	// Detail is the cause that the node named. It is empty if Body is not a problem document.
	Detail string
	Header http.Header
	Body   []byte
}

func (e *StatusError) Error() string {
	cause := cmp.Or(e.Detail, string(bytes.TrimSpace(e.Body)), "no details")
	return fmt.Sprintf("%s answered %d %s: %.500s", e.Endpoint, e.StatusCode, http.StatusText(e.StatusCode), cause)
}

// Send returns the body of a 2xx response. Any other response is a *StatusError.
func Send(ctx context.Context, request Request) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, request.Timeout)
	defer cancel()
	response, err := openResponse(ctx, request)
	if urlError, hasURL := errors.AsType[*url.Error](err); hasURL {
		err = urlError.Err
	}
	if err != nil {
		return nil, fmt.Errorf("endpoint=%s: %w", request.Endpoint, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if response.StatusCode >= http.StatusMultipleChoices {
		var details Problem
		_ = json.Unmarshal(body, &details) // A proxy's error page has no details.
		return nil, &StatusError{
			Endpoint: request.Endpoint, StatusCode: response.StatusCode, Detail: details.Detail,
			Header: response.Header, Body: body,
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read the response of endpoint=%s: %w", request.Endpoint, err)
	}
	return body, nil
}

// SendJSON is Send with input, unless it is nil, as the JSON body. It decodes the response into
// output, unless that is nil.
func SendJSON(ctx context.Context, request Request, input, output any) error {
	if input != nil {
		encoded, err := json.Marshal(input)
		if err != nil {
			return fmt.Errorf("encode the request: type=%T: %w", input, err)
		}
		request.Body, request.Header = bytes.NewReader(encoded), http.Header{"Content-Type": {"application/json"}}
	}
	body, err := Send(ctx, request)
	if err != nil || output == nil {
		return err
	}
	if err := json.Unmarshal(body, output); err != nil {
		return fmt.Errorf("decode the response of endpoint=%s: %w", request.Endpoint, err)
	}
	return nil
}

func openResponse(ctx context.Context, request Request) (*http.Response, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, request.Method, request.Endpoint+request.Path, request.Body)
	if err != nil {
		return nil, err
	}
	if request.Body != nil {
		httpRequest.ContentLength = request.Body.Size()
	}
	maps.Copy(httpRequest.Header, request.Header)
	if request.Token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+request.Token)
	}
	return cmp.Or(request.Client, http.DefaultClient).Do(httpRequest)
}
