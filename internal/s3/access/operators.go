package access

import (
	"cmp"
	"errors"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// operandType is a set of the types that condition operators compare.
type operandType uint8

const (
	stringOperand operandType = 1 << iota
	numericOperand
	dateOperand
	booleanOperand
	addressOperand
)

// valueMatcher compares the value of a request with a condition's operands. It fails for a value of another type.
type valueMatcher func(value string) (matchesAnyOperand bool, err error)

type operator struct {
	operandType   operandType
	isNegated     bool
	parseOperands func(operands []string) (valueMatcher, error)
}

// operators has no entry for Null, which compares no value. No condition key is an ARN or binary.
var operators = buildOperators()

func buildOperators() map[string]operator {
	table := map[string]operator{}
	addPair := func(name, negatedName string, element operator) {
		table[name] = element
		element.isNegated = true
		table[negatedName] = element
	}
	addPair("StringEquals", "StringNotEquals", newOperator(stringOperand, parseString, isEqual))
	addPair("StringEqualsIgnoreCase", "StringNotEqualsIgnoreCase", newOperator(stringOperand, parseString, strings.EqualFold))
	addPair("StringLike", "StringNotLike", newOperator(stringOperand, parseString, matchesPattern))
	addPair("IpAddress", "NotIpAddress", newOperator(addressOperand, ParseAddressRange, netip.Prefix.Overlaps))
	table["Bool"] = newOperator(booleanOperand, parseBoolean, isEqual)
	for suffix, orders := range map[string][]int{
		"Equals": {0}, "NotEquals": {0},
		"LessThan": {-1}, "LessThanEquals": {-1, 0}, "GreaterThan": {1}, "GreaterThanEquals": {0, 1},
	} {
		for prefix, element := range map[string]operator{
			"Numeric": newOrderOperator(numericOperand, parseNumber, cmp.Compare, orders),
			"Date":    newOrderOperator(dateOperand, parseDate, time.Time.Compare, orders),
		} {
			element.isNegated = suffix == "NotEquals"
			table[prefix+suffix] = element
		}
	}
	return table
}

// newOperator uses parseText for the operands of a policy and for the value of a request.
func newOperator[T any](kind operandType, parseText func(string) (T, error), isMatch func(operand, value T) bool) operator {
	return operator{operandType: kind, parseOperands: func(texts []string) (matcher valueMatcher, err error) {
		operands := make([]T, len(texts))
		for operandIndex, text := range texts {
			if operands[operandIndex], err = parseText(text); err != nil {
				return nil, newMalformedError("The condition value %q is invalid: %v", text, err)
			}
		}
		return func(text string) (bool, error) {
			value, err := parseText(text)
			return slices.ContainsFunc(operands, func(operand T) bool { return isMatch(operand, value) }), err
		}, nil
	}}
}

// newOrderOperator matches if compareValues(value, operand) is one of orders.
func newOrderOperator[T any](kind operandType, parseText func(string) (T, error), compareValues func(T, T) int, orders []int) operator {
	return newOperator(kind, parseText, func(operand, value T) bool { return slices.Contains(orders, compareValues(value, operand)) })
}

func isEqual[T comparable](operand, value T) bool { return operand == value }

func parseString(text string) (string, error) { return text, nil }

func parseBoolean(text string) (bool, error) {
	if text = strings.ToLower(text); !booleanPattern.MatchString(text) {
		return false, errors.New("expected true or false")
	}
	return text == "true", nil
}

var numberPattern = regexp.MustCompile(`^[+-]?\d+(\.\d+)?([eE][+-]?\d+)?$`)

func parseNumber(text string) (float64, error) {
	number, err := strconv.ParseFloat(text, 64)
	if err != nil || !numberPattern.MatchString(text) {
		return 0, errors.New("expected a decimal number")
	}
	return number, nil
}

var (
	// dateLayouts are the W3C profile of ISO 8601, and its offsets without a colon. Seconds may have a fraction.
	dateLayouts = []string{
		time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04Z07:00", "2006-01-02T15:04Z0700", time.DateOnly, "2006-01",
	}
	// unixTimePattern excludes what more probably is a year, a date without hyphens, or a time in milliseconds.
	unixTimePattern = regexp.MustCompile(`^(\d{1,3}|\d{9,11})(\.\d+)?$`)
)

func parseDate(text string) (time.Time, error) {
	if unixTimePattern.MatchString(text) {
		seconds, err := strconv.ParseFloat(text, 64)
		return time.UnixMilli(int64(seconds * 1000)), err
	}
	for _, layout := range dateLayouts {
		if date, err := time.Parse(layout, text); err == nil {
			return date, nil
		}
	}
	return time.Time{}, errors.New("expected a date such as 2030-01-31 or 2030-01-31T12:00:00Z, or a Unix time in seconds")
}

// ParseAddressRange reads a CIDR range or a single address. It converts an IPv4-mapped IPv6 range to IPv4.
func ParseAddressRange(text string) (netip.Prefix, error) {
	addressRange, err := netip.ParsePrefix(text)
	if address, addressErr := netip.ParseAddr(text); addressErr == nil && address.Zone() == "" {
		addressRange, err = address.Prefix(address.BitLen())
	}
	if err != nil {
		return netip.Prefix{}, errors.New("expected an IP address or a CIDR range")
	}
	const mappingBits = 96
	if addressRange.Addr().Is4In6() && addressRange.Bits() >= mappingBits {
		return netip.PrefixFrom(addressRange.Addr().Unmap(), addressRange.Bits()-mappingBits), nil
	}
	return addressRange, nil
}
