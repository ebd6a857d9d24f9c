package main

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// maxFormatPermitDuration keeps a permit from becoming permanent, because an empty directory may be an unmounted disk.
const maxFormatPermitDuration = 24 * time.Hour

// maxPermitClockOffset allows for the clock of the operator's machine. A later time of issue would outlast a boot.
const maxPermitClockOffset = time.Minute

// getBootTime returns when this machine started, by its present clock.
func getBootTime() (time.Time, error) {
	var system unix.Sysinfo_t
	err := unix.Sysinfo(&system)
	// Uptime is rounded up to seconds, so the result is not later than the boot.
	return time.Now().Add(-time.Duration(system.Uptime) * time.Second), err
}

// checkFormatPermit returns nil if the file at path permits formatting at now. It holds ISSUED/EXPIRY in RFC 3339 form,
// or only EXPIRY, and was then issued when it was modified.
//
// A permit states that each empty directory is new or lost. A later boot voids that, because a disk may have failed to mount.
func checkFormatPermit(path string, now, bootTime time.Time) error {
	contents, readErr := os.ReadFile(path)
	file, statErr := os.Stat(path)
	if err := cmp.Or(readErr, statErr); err != nil {
		return err
	}
	text := strings.TrimPrefix(string(contents), "\uFEFF")
	issueText, expiryText, hasIssueTime := strings.Cut(text, "/")
	if !hasIssueTime {
		issueText, expiryText = file.ModTime().UTC().Format(time.RFC3339), text
	}
	parseTime := func(text string) (time.Time, error) {
		return time.Parse(time.RFC3339, strings.ToUpper(strings.TrimSpace(text)))
	}
	issuedAt, issueErr := parseTime(issueText)
	expiry, expiryErr := parseTime(expiryText)
	switch {
	case issueErr != nil || expiryErr != nil:
		return fmt.Errorf("path=%q: expected only the times of issue and expiry, such as %s", path, formatPermit(now))
	case !now.Before(expiry):
		return fmt.Errorf("path=%q: it expired at %s", path, expiry.Format(time.RFC3339))
	case expiry.Sub(now) > maxFormatPermitDuration:
		return fmt.Errorf("path=%q: expiry=%s is more than %.0f hours ahead", path, expiry.Format(time.RFC3339), maxFormatPermitDuration.Hours())
	case issuedAt.Sub(now) > maxPermitClockOffset:
		return fmt.Errorf("path=%q: issuedAt=%s is in the future by this machine's clock", path, issuedAt.Format(time.RFC3339))
	case issuedAt.Before(bootTime.Truncate(time.Second)):
		return fmt.Errorf("path=%q: this machine has booted since the permit was issued: bootTime=%s issuedAt=%s: "+
			"check that its disks are mounted, and issue a new one", path, bootTime.UTC().Format(time.RFC3339), issuedAt.Format(time.RFC3339))
	}
	return nil
}

// formatPermit returns a permit for the hour after now.
func formatPermit(now time.Time) string {
	return now.UTC().Format(time.RFC3339) + "/" + now.Add(time.Hour).UTC().Format(time.RFC3339)
}
