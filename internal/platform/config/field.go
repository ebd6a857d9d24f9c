package config

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"net/url"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// field binds a key to one field of a Config. A value is a string, or whatever the TOML decoder produces.
type field struct {
	set     func(value any, baseDirectory string) error
	isEmpty func() bool
	format  func() string
}

func bindField[T comparable](target *T, parse func(text string) (T, error)) field {
	return field{
		set: func(value any, _ string) error {
			text, err := formatScalar(value)
			if err != nil {
				return err
			}
			*target, err = parse(text)
			return err
		},
		isEmpty: func() bool { return *target == *new(T) },
		format:  func() string { return formatValue(*target) },
	}
}

// autoRate is the text of the rate 0.
const autoRate = "auto"

func bindRate(target *int64) field {
	bound := bindField(target, parseRate)
	bound.format = func() string {
		if *target == 0 {
			return autoRate
		}
		return FormatSize(*target)
	}
	return bound
}

// bindNative also accepts a TOML float or boolean, whichever T is. Other fields refuse both.
func bindNative[T float64 | bool](target *T, parse func(text string) (T, error)) field {
	bound := bindField(target, parse)
	setScalar := bound.set
	bound.set = func(value any, baseDirectory string) error {
		if native, isNative := value.(T); isNative {
			value = fmt.Sprint(native)
		}
		return setScalar(value, baseDirectory)
	}
	return bound
}

func bindPath(target *string) field {
	return field{
		set: func(value any, baseDirectory string) error {
			text, err := formatScalar(value)
			*target = resolvePath(text, baseDirectory)
			return err
		},
		isEmpty: func() bool { return *target == "" },
		format:  func() string { return *target },
	}
}

// bindPaths accepts an array, or one string of comma-separated paths.
func bindPaths(target *[]string) field {
	return field{
		set: func(value any, baseDirectory string) error {
			elements, err := splitList(value)
			*target = nil
			for _, element := range elements {
				if path := resolvePath(strings.TrimSpace(element), baseDirectory); path != "" {
					*target = append(*target, path)
				}
			}
			return err
		},
		isEmpty: func() bool { return len(*target) == 0 },
		format:  func() string { return strings.Join(*target, ",") },
	}
}

func formatScalar(value any) (string, error) {
	switch typedValue := value.(type) {
	case string:
		return strings.TrimSpace(typedValue), nil
	case int, int64:
		return fmt.Sprint(typedValue), nil
	default:
		return "", errors.New("expected a string or an integer")
	}
}

func splitList(value any) ([]string, error) {
	switch typedValue := value.(type) {
	case string:
		return strings.Split(typedValue, ","), nil
	case []string:
		return typedValue, nil
	case []any:
		elements := make([]string, len(typedValue))
		for index, element := range typedValue {
			text, isString := element.(string)
			if !isString {
				return nil, fmt.Errorf("expected a string at index %d", index)
			}
			elements[index] = text
		}
		return elements, nil
	default:
		return nil, errors.New("expected an array of strings")
	}
}

func resolvePath(path, baseDirectory string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(baseDirectory, path)
}

func parseText(text string) (string, error) { return text, nil }

func parseListenAddress(text string) (string, error) {
	_, port, err := net.SplitHostPort(text)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return "", errors.New(`expected HOST:PORT or :PORT with a port of at most 65535, such as ":7000"`)
	}
	return text, nil
}

func parseIPAddress(text string) (string, error) {
	if _, err := netip.ParseAddr(text); err != nil && text != "" {
		return "", errors.New("expected an IP address without a port")
	}
	return text, nil
}

// parseCallbackURL refuses a user and a password, because no setting is a secret.
func parseCallbackURL(text string) (string, error) {
	parsed, err := url.Parse(text)
	if text != "" && (err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" || parsed.User != nil) {
		return "", errors.New("expected an http or https URL without a user or a password")
	}
	return text, nil
}

func parseBoolean(text string) (bool, error) {
	value, err := strconv.ParseBool(text)
	if err != nil {
		return false, errors.New("expected true or false")
	}
	return value, nil
}

func parseLogLevel(text string) (slog.Level, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(text)) != nil {
		return 0, errors.New("expected debug, info, warn or error")
	}
	return level, nil
}

func newIntegerParser(minimum, maximum int) func(string) (int, error) {
	return func(text string) (int, error) {
		number, err := strconv.Atoi(text)
		if err != nil || number < minimum || number > maximum {
			return 0, fmt.Errorf("expected an integer from %d to %d", minimum, maximum)
		}
		return number, nil
	}
}

// parseRate accepts a size, with or without "/s". It refuses the "b" of "100Mb/s", which humanize would read as bytes.
func parseRate(text string) (int64, error) {
	if strings.EqualFold(text, autoRate) {
		return 0, nil
	}
	size, period, hasPeriod := strings.Cut(strings.ReplaceAll(text, " ", ""), "/")
	if hasPeriod && (!strings.EqualFold(period, "s") || strings.HasSuffix(size, "b")) {
		return 0, errors.New(`expected bytes per second, such as "100MB/s", or "auto"`)
	}
	return newSizeParser(1, math.MaxInt64)(size)
}

// parseCacheSize refuses a size that holds no video, which is probably a number whose unit was omitted.
func parseCacheSize(text string) (int64, error) {
	const minCacheBytes = 4 << 10
	sizeBytes, err := newSizeParser(0, math.MaxInt64)(text)
	if sizeBytes > 0 && sizeBytes < minCacheBytes {
		return 0, errors.New(`expected 0 or at least 4 KiB; a number without a unit, unlike "4GiB", counts bytes`)
	}
	return sizeBytes, err
}

func newSizeParser(minimumBytes, maximumBytes int64) func(string) (int64, error) {
	return func(text string) (int64, error) {
		// humanize drops commas, which would read the decimal "1,5GiB" as 15 GiB.
		sizeBytes, err := humanize.ParseBytes(text)
		if err != nil || strings.Contains(text, ",") {
			return 0, errors.New(`expected a size without commas, such as 1048576, "256MiB" or "1.5GB"`)
		}
		if sizeBytes < uint64(minimumBytes) || sizeBytes > uint64(maximumBytes) {
			return 0, fmt.Errorf("expected a size from %s to %s", humanize.IBytes(uint64(minimumBytes)), humanize.IBytes(uint64(maximumBytes)))
		}
		return int64(sizeBytes), nil
	}
}
