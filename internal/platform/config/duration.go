package config

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var (
	longUnitPattern = regexp.MustCompile(`(\d)(?:(s)ec(?:ond)?|(m)in(?:ute)?|(h)(?:ou)?r|(d)ay)s?`)
	daysPattern     = regexp.MustCompile(`[\d.]+d`)
)

// parseDuration extends the syntax of time.ParseDuration by days, spelled-out units, spaces and upper case.
func parseDuration(text string) (time.Duration, error) {
	text = longUnitPattern.ReplaceAllString(strings.ToLower(strings.ReplaceAll(text, " ", "")), "$1$2$3$4$5")
	return time.ParseDuration(daysPattern.ReplaceAllStringFunc(text, func(days string) string {
		dayCount, err := strconv.ParseFloat(strings.TrimSuffix(days, "d"), 64)
		if err != nil {
			return days
		}
		return strconv.FormatFloat(24*dayCount, 'f', -1, 64) + "h"
	}))
}

func newDurationParser(minimum time.Duration) func(string) (time.Duration, error) {
	return func(text string) (time.Duration, error) {
		duration, err := parseDuration(text)
		if err != nil {
			return 0, errors.New(`expected a duration in ms, s, min, h or d, such as "90s" or "2h"`)
		}
		if duration < minimum {
			return 0, fmt.Errorf("expected at least %s", minimum)
		}
		return duration, nil
	}
}
