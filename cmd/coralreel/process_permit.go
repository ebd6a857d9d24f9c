package main

import (
	"fmt"
	"os"
	"strings"
	"time"
)

// maxFormatPermitDuration keeps a permit from becoming permanent, because an empty directory may be an unmounted disk.
const maxFormatPermitDuration = 24 * time.Hour

// checkFormatPermit returns nil if the file at path permits formatting at now. It holds the permit's expiry, as in RFC 3339.
func checkFormatPermit(path string, now time.Time) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	text := strings.TrimSpace(strings.TrimPrefix(string(contents), "\uFEFF"))
	expiry, err := time.Parse(time.RFC3339, strings.ToUpper(text))
	switch {
	case err != nil:
		return fmt.Errorf("path=%q: expected only the time of expiry, such as %s", path, now.Add(time.Hour).UTC().Format(time.RFC3339))
	case !now.Before(expiry):
		return fmt.Errorf("path=%q: it expired at %s", path, text)
	case expiry.Sub(now) > maxFormatPermitDuration:
		return fmt.Errorf("path=%q: expiry=%s is more than %.0f hours ahead", path, text, maxFormatPermitDuration.Hours())
	}
	return nil
}
