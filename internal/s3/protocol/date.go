package protocol

import (
	"time"
	_ "unsafe" // for go:linkname
)

// maxDateLag exceeds the period in which fasthttp renews the Date that all its responses share.
const maxDateLag = 2 * time.Second

// fasthttp ignores a Date that a handler sets. If a release renames this function, the gateway fails to link.
//
//go:linkname refreshServerDate github.com/valyala/fasthttp.refreshServerDate
func refreshServerDate()

// advanceDate keeps the Date of later responses from preceding modifiedAt (RFC 9110, section 8.8.2.1).
func advanceDate(modifiedAt time.Time) {
	if time.Since(modifiedAt) < maxDateLag {
		refreshServerDate()
	}
}
