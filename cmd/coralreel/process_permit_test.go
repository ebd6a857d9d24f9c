package main

import (
	"fmt"
	"log/slog"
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
	if checkFormatPermit(path, now, time.Time{}) == nil {
		t.Error("a missing file permits formatting")
	}
	for contents, expectedText := range map[string]string{
		"2027-01-01T13:00:00Z":                 "<nil>",
		"\uFEFF 2027-01-01t08:00:01-04:00\r\n": "<nil>",
		"2027-01-01T12:00:00Z":                 "it expired",
		"2027-01-02T12:00:01Z":                 "more than 24 hours ahead",
		"true":                                 "such as 2027-01-01T12:00:00Z/2027-01-01T13:00:00Z",
		"":                                     "expected only the times of issue and expiry",
	} {
		testsupport.RequireSuccess(t, os.WriteFile(path, []byte(contents), 0o600))
		testsupport.RequireSuccess(t, os.Chtimes(path, now, now))
		if err := checkFormatPermit(path, now, time.Time{}); !strings.Contains(fmt.Sprint(err), expectedText) {
			t.Errorf("contents=%q: err=%v, expectedText=%q", contents, err, expectedText)
		}
	}
}

func TestBootVoidsAFormatPermit(t *testing.T) {
	now := time.Now()
	bootTime, err := getBootTime()
	testsupport.RequireSuccess(t, err)
	beforeBoot := bootTime.Add(-time.Minute)
	expiry := now.Add(time.Hour).Format(time.RFC3339)
	for _, testCase := range []struct {
		contents   string
		modifiedAt time.Time
		isValid    bool
	}{
		{formatPermit(now), beforeBoot, true},
		{beforeBoot.Format(time.RFC3339) + " / " + expiry + "\r\n", now, false}, // A new pod gets a new copy of the file.
		{formatPermit(now.Add(time.Hour)), now, false},
		{expiry, now, true},
		{expiry, beforeBoot, false},
	} {
		flags := processFlags{permitPath: filepath.Join(t.TempDir(), "until")}
		testsupport.RequireSuccess(t, os.WriteFile(flags.permitPath, []byte(testCase.contents), 0o600))
		testsupport.RequireSuccess(t, os.Chtimes(flags.permitPath, testCase.modifiedAt, testCase.modifiedAt))
		flags.applyFormatPermit(slog.New(slog.DiscardHandler))
		if flags.format.FormatEmpty != testCase.isValid {
			t.Errorf("%+v: formatEmpty=%t", testCase, flags.format.FormatEmpty)
		}
	}
}
