package config

import (
	"strings"
	"testing"
)

func TestAmbiguousDurationIsRefused(t *testing.T) {
	for text, expectedText := range map[string]string{
		"1M": "months", "1 M": "months", "+1.5M": "months", "1M15d": "months", "1 30m": "two numbers", "1. 5h": "two numbers",
	} {
		_, err := ParseOverrides([]string{"scrub.interval=" + text})
		if err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("text=%q err=%v expectedText=%q", text, err, expectedText)
		}
	}
}
