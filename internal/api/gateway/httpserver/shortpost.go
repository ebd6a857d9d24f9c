package httpserver

import "strconv"

// ShortPost is a POST of Options.ShortPostPath that has arrived whole. Its fields alias the connection's input.
type ShortPost struct {
	Authorization []byte
	Body          []byte
}

// parseShortPost is parseReadRequest for a POST of path with a Content-Length, whose body is part of input.
func parseShortPost(input []byte, path string) (post ShortPost, requestBytes int) {
	var ok bool
	remaining := input
	for _, part := range [...]string{"POST ", path, requestLineSuffix} {
		if remaining, ok = cutPrefix(remaining, part); !ok {
			return ShortPost{}, 0
		}
	}
	var lengthText []byte
	var ignored ReadRequest
	remaining, ok = parseFields(remaining, func(name, value []byte) (isHandled bool) {
		switch {
		case isFieldName(name, "content-length"):
			isHandled, lengthText = lengthText == nil && len(value) > 0, value
		case isFieldName(name, "authorization"):
			isHandled, post.Authorization = post.Authorization == nil && len(value) > 0, value
		default:
			isHandled = applyField(name, value, &ignored)
		}
		return isHandled
	})
	bodyBytes, err := strconv.ParseUint(string(lengthText), 10, 16)
	if !ok || err != nil || int(bodyBytes) > len(remaining) {
		return ShortPost{}, 0
	}
	post.Body = remaining[:bodyBytes]
	return post, len(input) - len(remaining) + int(bodyBytes)
}

// servePostOnLoop follows the fast parser's refusal of the current request.
func (connection *connection) servePostOnLoop() ReadOutcome {
	options := &connection.server.options
	if options.ServeShortPost == nil {
		return ReadDeclined
	}
	buffered, _ := connection.reader.Peek(connection.reader.Buffered()) // Buffered bytes need no I/O.
	post, requestBytes := parseShortPost(buffered, options.ShortPostPath)
	if requestBytes == 0 || !options.ServeShortPost(post, &connection.writer) {
		return ReadDeclined
	}
	connection.headerBytes = requestBytes
	return ReadAnswered
}
