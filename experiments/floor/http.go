//go:build linux

package main

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash"
	"strconv"
	"strings"
)

// An ID has the length of the product's: the video's index in 4 bytes, its readClass, padding, and a MAC.
const (
	idBytes        = 78
	idClassOffset  = 4
	idMACOffset    = 62
	encodedIDBytes = 104

	requestPrefix = "GET /v1/videos/"
	headerEnd     = "\r\n\r\n"
	// prefixField asks for the first eighth of a video.
	prefixField = "\r\nRange: eighths=0-0"
)

// readClass is the path that a read takes. The generator selects it, so the nodes need no cache policy.
type readClass uint8

const (
	classHit readClass = iota
	classMiss
	classCold
	classCount
)

// responsePrefix has the length of the product's header.
var responsePrefix = "HTTP/1.1 200 OK\r\nX-Padding: " + strings.Repeat("0", 240) + "\r\nContent-Length: "

type request struct {
	videoIndex int
	class      readClass
	isPrefix   bool
}

func newMAC() hash.Hash { return hmac.New(sha256.New, []byte("floor")) }

func (read request) selectBody(content []byte) []byte {
	if read.isPrefix {
		return content[:len(content)/8]
	}
	return content
}

func appendRequest(text []byte, read request, mac hash.Hash) []byte {
	id := make([]byte, idMACOffset, idMACOffset+sha256.Size)
	binary.LittleEndian.PutUint32(id, uint32(read.videoIndex))
	id[idClassOffset] = byte(read.class)
	mac.Reset()
	mac.Write(id)
	text = base64.RawURLEncoding.AppendEncode(append(text, requestPrefix...), mac.Sum(id)[:idBytes])
	text = append(text, " HTTP/1.1\r\nHost: 127.0.0.1"...)
	if read.isPrefix {
		text = append(text, prefixField...)
	}
	return append(text, headerEnd...)
}

func (node *node) parseRequest(text []byte) (request, error) {
	target, hasPrefix := bytes.CutPrefix(text, []byte(requestPrefix))
	if !hasPrefix || len(target) < encodedIDBytes {
		return request{}, fmt.Errorf("request=%q has no video ID", text)
	}
	if _, err := base64.RawURLEncoding.Decode(node.id[:], target[:encodedIDBytes]); err != nil {
		return request{}, fmt.Errorf("request=%q: %w", text, err)
	}
	node.mac.Reset()
	node.mac.Write(node.id[:idMACOffset])
	if !hmac.Equal(node.mac.Sum(node.macSum[:0])[:idBytes-idMACOffset], node.id[idMACOffset:]) {
		return request{}, fmt.Errorf("request=%q has a wrong MAC", text)
	}
	return request{
		videoIndex: int(binary.LittleEndian.Uint32(node.id[:])),
		class:      readClass(node.id[idClassOffset]),
		isPrefix:   bytes.Contains(target[encodedIDBytes:], []byte(prefixField)),
	}, nil
}

func appendResponseHeader(text []byte, bodyBytes int) []byte {
	text = strconv.AppendInt(append(text, responsePrefix...), int64(bodyBytes), 10)
	return append(text, headerEnd...)
}
