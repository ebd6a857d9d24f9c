package endpointurl

import (
	"strings"
	"testing"
)

func TestParse(t *testing.T) {
	for _, testCase := range []struct {
		address     string
		hasCA       bool
		expectedURL string // empty for an error
	}{
		{"east-0.invalid:7000", false, "https://east-0.invalid:7000"},
		{"192.0.2.1:7000/", false, "https://192.0.2.1:7000"},
		{"127.0.0.1.invalid", false, "https://127.0.0.1.invalid"},
		{"localhost.invalid:7000", false, "https://localhost.invalid:7000"},
		{"LocalHost:7000", false, "http://LocalHost:7000"},
		{"127.0.3.1:7000", false, "http://127.0.3.1:7000"},
		{"[::1]:7000", false, "http://[::1]:7000"},
		{"localhost:7000", true, "https://localhost:7000"},
		{"HTTP://east-0.invalid/prefix/", true, "http://east-0.invalid/prefix"},
		{"https://localhost", false, "https://localhost"},
		{"", false, ""},
		{"ftp://east-0.invalid", false, ""},
		{"localhost@east-0.invalid", false, ""},
		{"east-0.invalid?query", false, ""},
	} {
		if actualURL, err := Parse(testCase.address, testCase.hasCA); actualURL != testCase.expectedURL || (err == nil) != (actualURL != "") {
			t.Errorf("%+v: actualURL=%q err=%v", testCase, actualURL, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("localhost:7000/path")
	f.Fuzz(func(t *testing.T, address string) {
		if actualURL, err := Parse(address, true); err == nil && !strings.Contains(address, "://") && !strings.HasPrefix(actualURL, "https://") {
			t.Errorf("address=%q actualURL=%q, expected https", address, actualURL)
		}
	})
}
