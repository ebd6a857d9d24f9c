package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestFormatPermitIsValidOnlyShortlyBeforeItsExpiry(t *testing.T) {
	now := time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	path := filepath.Join(t.TempDir(), "until")
	if checkFormatPermit(path, now) == nil {
		t.Error("a missing file permits formatting")
	}
	for contents, expectedText := range map[string]string{
		"2027-01-01T13:00:00Z":                 "<nil>",
		"\uFEFF 2027-01-01t08:00:01-04:00\r\n": "<nil>",
		"2027-01-01T12:00:00Z":                 "it expired",
		"2027-01-02T12:00:01Z":                 "more than 24 hours ahead",
		"true":                                 "such as 2027-01-01T13:00:00Z",
		"":                                     "expected only the time of expiry",
	} {
		testsupport.RequireSuccess(t, os.WriteFile(path, []byte(contents), 0o600))
		if err := checkFormatPermit(path, now); !strings.Contains(fmt.Sprint(err), expectedText) {
			t.Errorf("contents=%q: err=%v, expectedText=%q", contents, err, expectedText)
		}
	}
}
