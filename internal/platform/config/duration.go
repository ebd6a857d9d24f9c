package config

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var (
	longUnitPattern = regexp.MustCompile(`(\d)(?:(s)ec(?:ond)?|(m)in(?:ute)?|(h)(?:ou)?r|(d)ay)s?`)
	daysPattern     = regexp.MustCompile(`[\d.]+d`)
	// monthsPattern matches an "M" that follows no larger unit. In "1H 30M" it can only mean minutes.
	monthsPattern = regexp.MustCompile(`^\+? *[\d.]+ *M($|[^a-zA-Z])`)
	// splitNumberPattern matches two numbers that the removal of spaces would join.
	splitNumberPattern = regexp.MustCompile(`[\d.] +[\d.]`)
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

// DurationFlag is a command-line flag with the syntax of a setting's duration.
type DurationFlag time.Duration

// Set implements pflag.Value.
func (flag *DurationFlag) Set(text string) error {
	duration, err := newDurationParser(math.MinInt64)(strings.TrimSpace(text))
	*flag = DurationFlag(duration)
	return err
}

// String implements pflag.Value. The help omits a default of "0".
func (flag *DurationFlag) String() string {
	if *flag == 0 {
		return "0"
	}
	return time.Duration(*flag).String()
}

// Type implements pflag.Value.
func (*DurationFlag) Type() string { return "duration" }

func newDurationParser(minimum time.Duration) func(string) (time.Duration, error) {
	return func(text string) (time.Duration, error) {
		if monthsPattern.MatchString(text) {
			return 0, errors.New(`the unit M can mean minutes or months: write min or d, such as "1min" or "30d"`)
		}
		if splitNumberPattern.MatchString(text) {
			return 0, errors.New(`expected a unit between two numbers, as in "1h 30min"`)
		}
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
