package httputil

import "testing"

func TestGetToken(t *testing.T) {
	for header, expectedToken := range map[string]string{
		"Bearer aB3": "aB3", "bearer aB3": "aB3", " BEARER \t aB3 \r\n": "aB3",
		"": "", "Bearer": "", "Bearer ": "", "aB3": "", "Basic aB3": "", "Bearer a b": "", "BeareraB3": "",
	} {
		if actualToken := GetBearerToken(header); actualToken != expectedToken {
			t.Errorf("header=%q: actualToken=%q expectedToken=%q", header, actualToken, expectedToken)
		}
	}
}
