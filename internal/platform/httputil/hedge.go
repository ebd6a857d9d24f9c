package httputil

import (
	"bytes"
	"strconv"
	"time"
)

const (
	// HedgedReadField marks a read that duplicates another one in progress, so that the view is counted once.
	HedgedReadField = "Hedged-Read"
	// InterimField asks for one 102 Processing if a read is still waiting after a delay. The field is hop-by-hop, so a
	// proxy that cannot relay an interim response does not forward it, and a browser cannot set it.
	InterimField = "Keep-Alive"

	interimParameter = "processing="
	maxInterimDigits = 5
)

// AppendInterimValue appends the value of InterimField. delay is rounded down to milliseconds, and must be from 1 ms to 99 s.
func AppendInterimValue(text []byte, delay time.Duration) []byte {
	return strconv.AppendInt(append(text, interimParameter...), delay.Milliseconds(), 10)
}

// ParseInterimDelay returns the delay in a value of InterimField, or 0 if there is no valid one.
func ParseInterimDelay(value []byte) time.Duration {
	for parameter := range bytes.SplitSeq(value, []byte(",")) {
		digits, isInterim := bytes.CutPrefix(bytes.TrimSpace(parameter), []byte(interimParameter))
		if isInterim && len(digits) <= maxInterimDigits {
			milliseconds, _ := strconv.ParseUint(string(digits), 10, 32) // 0 after an error
			return time.Duration(milliseconds) * time.Millisecond
		}
	}
	return 0
}
