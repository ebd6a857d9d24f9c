package policysim

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

type eventKind uint8

const (
	eventRead eventKind = iota
	eventUpload
	eventDelete
	eventIgnored
)

const (
	minLogYear = 1990
	maxLogYear = 2200
	// maxLogByteCount times maxVideoCount and six replicas fits an int64.
	maxLogByteCount = 256 << 30
)

// parseEventKind treats a row without a method as a read, and ignores a request whose status is not 2xx.
func parseEventKind(method, status string) (eventKind, error) {
	if status != "" {
		code, err := strconv.ParseFloat(status, 64)
		if err != nil {
			return 0, fmt.Errorf("status=%q: expected an HTTP status code", status)
		}
		if !(code >= 200 && code < 300) {
			return eventIgnored, nil
		}
	}
	switch strings.ToUpper(method) {
	case "", "GET", "READ", "VIEW":
		return eventRead, nil
	case "POST", "PUT", "UPLOAD":
		return eventUpload, nil
	case "DELETE":
		return eventDelete, nil
	case "HEAD", "OPTIONS":
		return eventIgnored, nil
	}
	return 0, fmt.Errorf("method=%q: expected GET, POST, PUT, DELETE, HEAD or OPTIONS", method)
}

// parseTime accepts Unix time and dates whose field order is unambiguous. A time without a zone is UTC.
func parseTime(text string) (time.Time, error) {
	parsed, ok := parseUnixTime(text)
	if !ok {
		parsed, ok = parseCalendarTime(strings.Trim(text, "[]"))
	}
	if !ok || parsed.Year() < minLogYear || parsed.Year() > maxLogYear {
		return time.Time{}, fmt.Errorf("expected a time from %d to %d, as Unix time or with the year first, such as 2027-01-31T18:30:00Z",
			minLogYear, maxLogYear)
	}
	return parsed, nil
}

// parseUnixTime infers seconds, milliseconds, microseconds or nanoseconds from the magnitude.
func parseUnixTime(text string) (time.Time, bool) {
	seconds, err := strconv.ParseFloat(text, 64)
	// A spreadsheet writes 1.79E+12, which has lost the time of day.
	if err != nil || strings.ContainsAny(text, "eE") || !(seconds > 0 && seconds < 1e19) {
		return time.Time{}, false
	}
	for seconds >= 1e10 {
		seconds /= 1000
	}
	return time.UnixMicro(int64(math.Round(seconds * 1e6))).UTC(), true
}

func parseCalendarTime(text string) (time.Time, bool) {
	text = strings.TrimSuffix(strings.TrimSuffix(strings.ToUpper(text), " UTC"), " GMT")
	for _, date := range [...]string{"2006-1-2T", "2006-1-2 ", "2006/1/2 ", "2/Jan/2006:", "2-Jan-2006 ", "2 Jan 2006 ", "Mon, 2 Jan 2006 "} {
		for _, clock := range [...]string{"15:04:05Z07:00", "15:04:05", "15:04:05Z0700", "15:04:05Z07", "15:04:05 Z0700", "15:04:05 Z07:00", "15:04", "3:04:05 PM"} {
			if parsed, err := time.Parse(date+clock, text); err == nil {
				return parsed, true
			}
		}
	}
	parsed, err := time.Parse(time.DateOnly, text)
	return parsed, err == nil
}

var (
	// A byte count is whole, so a separator before three digits groups thousands.
	groupedDigitsPattern = regexp.MustCompile(`^[1-9]\d{0,2}([,.'’_ \x{a0}\x{202f}]\d{3})+$`)
	nonDigitPattern      = regexp.MustCompile(`\D`)
	byteUnitPattern      = regexp.MustCompile(`(?i)^\d+(\.\d+)? *([kmg]i?)?b$`)
)

// parseByteCount accepts 8300000, 8300000.0, 8.3e6, 8,300,000 and 8.3 MB.
func parseByteCount(text string) (int64, error) {
	count, err := strconv.ParseUint(text, 10, 64)
	switch {
	case err == nil:
	case groupedDigitsPattern.MatchString(text):
		count, err = strconv.ParseUint(nonDigitPattern.ReplaceAllString(text, ""), 10, 64)
	case byteUnitPattern.MatchString(text):
		count, err = humanize.ParseBytes(text)
	default:
		if value, floatErr := strconv.ParseFloat(text, 64); floatErr == nil && value >= 0 && value <= maxLogByteCount &&
			value == math.Trunc(value) {
			count, err = uint64(value), nil
		}
	}
	if err != nil || count > maxLogByteCount {
		return 0, errors.New("expected a whole number of bytes up to 256 GiB, such as 8300000 or 8.3 MB")
	}
	return int64(count), nil
}
