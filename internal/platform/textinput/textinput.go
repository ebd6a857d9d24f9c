// Package textinput normalizes text that a user has copied.
package textinput

import "strings"

// TrimText removes surrounding white space and a leading byte order mark from text.
func TrimText(text string) string {
	return strings.TrimSpace(strings.TrimPrefix(strings.TrimSpace(text), "\uFEFF"))
}
