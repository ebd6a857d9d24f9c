package config

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Values holds settings as they were written, by lower-case dotted key.
// The Parse functions return only known keys with valid values.
type Values map[string]any

// Merge returns the union of layers; a later layer takes precedence.
func Merge(layers ...Values) Values {
	merged := Values{}
	for _, layer := range layers {
		maps.Copy(merged, layer)
	}
	return merged
}

// Apply sets the fields that values names, resolving relative paths against baseDirectory.
func (c *Config) Apply(values Values, baseDirectory string) error {
	fields := c.getFields()
	var failures []error
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if keyField, isKnown := fields[key]; !isKnown {
			failures = append(failures, CheckKey(key))
		} else if err := keyField.set(values[key], baseDirectory); err != nil {
			failures = append(failures, fmt.Errorf("invalid value %q for %s: %w", fmt.Sprint(values[key]), key, err))
		}
	}
	return errors.Join(failures...)
}

func (values Values) validate() error {
	return new(Config).Apply(values, "")
}

// CheckKey fails if key is not one of ListKeys.
func CheckKey(key string) error {
	if !slices.Contains(ListKeys(), key) {
		return fmt.Errorf("unknown key %q; %s", key, suggestKeys(key))
	}
	return nil
}

// suggestKeys names the keys in the section of unknownKey, or else the sections.
func suggestKeys(unknownKey string) string {
	unknownSection, _, _ := strings.Cut(unknownKey, ".")
	var sectionKeys, sections []string
	for _, key := range ListKeys() {
		section, _, hasSection := strings.Cut(key, ".")
		if section == unknownSection {
			sectionKeys = append(sectionKeys, key)
		}
		if hasSection {
			section += ".*"
		}
		sections = append(sections, section)
	}
	if len(sectionKeys) == 0 {
		sectionKeys = slices.Compact(sections)
	}
	return "expected one of " + strings.Join(sectionKeys, ", ")
}

// NormalizeKey returns the spelling of key that Values has.
func NormalizeKey(key string) string {
	return strings.ToLower(strings.TrimSpace(key))
}

// ParseOverrides parses KEY=VALUE arguments. The last value of a key takes precedence.
func ParseOverrides(overrides []string) (Values, error) { return ParseAssignments("--set", overrides) }

// ParseAssignments parses assignments of the form KEY=VALUE. Its errors begin with sourceName.
func ParseAssignments(sourceName string, assignments []string) (Values, error) {
	values := Values{}
	for _, assignment := range assignments {
		key, value, hasValue := strings.Cut(assignment, "=")
		if !hasValue {
			return nil, fmt.Errorf("%s %q: expected KEY=VALUE", sourceName, assignment)
		}
		values[NormalizeKey(key)] = strings.TrimSpace(value)
	}
	if err := values.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", sourceName, err)
	}
	return values, nil
}

// ParseTable flattens a decoded TOML table into dotted keys.
func ParseTable(table map[string]any) (Values, error) {
	values := Values{}
	if err := values.addTable("", table); err != nil {
		return nil, err
	}
	if err := values.validate(); err != nil {
		return nil, err
	}
	return values, nil
}

func (values Values) addTable(prefix string, table map[string]any) error {
	for name, value := range table {
		key := prefix + NormalizeKey(name)
		if subtable, isTable := value.(map[string]any); isTable {
			if err := values.addTable(key+".", subtable); err != nil {
				return err
			}
			continue
		}
		if _, isDuplicate := values[key]; isDuplicate {
			return fmt.Errorf("key %q is set twice", key)
		}
		values[key] = value
	}
	return nil
}
