package config

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Environment variables of the commands for users. They are not configuration keys.
const (
	EndpointVariable      = "CORALREEL_ENDPOINT"
	AdminEndpointVariable = "CORALREEL_ADMIN_ENDPOINT"
	TokenVariable         = "CORALREEL_TOKEN"
	CAFileVariable        = "CORALREEL_CA_FILE"
	DirectoryVariable     = "CORALREEL_DIR"
)

const variablePrefix = "CORALREEL_"

// serviceVariablePattern matches the variables that Kubernetes adds for a service, such as one named coralreel-admin.
var serviceVariablePattern = regexp.MustCompile(`_(SERVICE_HOST|PORT(_\w+)?)$`)

func getVariableName(key string) string {
	return variablePrefix + strings.ToUpper(strings.ReplaceAll(key, ".", "_"))
}

// ParseEnvironment parses the CORALREEL_SECTION_KEY variables among NAME=VALUE entries.
func ParseEnvironment(environment []string) (Values, error) {
	values, keys := Values{}, ListKeys()
	for _, entry := range environment {
		if !IsSettingVariable(entry) {
			continue
		}
		name, value, _ := strings.Cut(entry, "=")
		index := slices.IndexFunc(keys, func(key string) bool { return strings.EqualFold(name, getVariableName(key)) })
		if index < 0 {
			return nil, fmt.Errorf("unknown environment variable %s: expected %sSECTION_KEY, such as %[2]sHEAT_HALF_LIFE", name, variablePrefix)
		}
		if err := (Values{keys[index]: value}).validate(); err != nil {
			return nil, fmt.Errorf("environment variable %s: %w", name, err)
		}
		values[keys[index]] = value
	}
	return values, nil
}

// IsSettingVariable reports whether Load interprets the NAME=VALUE entry: it names a key, or is in a key's section
// and so probably a misspelling. Other programs may define any other variable with the same prefix.
func IsSettingVariable(entry string) bool {
	name, _, _ := strings.Cut(strings.ToUpper(entry), "=")
	if !strings.HasPrefix(name, variablePrefix) || serviceVariablePattern.MatchString(name) || name == AdminEndpointVariable {
		return false
	}
	return slices.ContainsFunc(ListKeys(), func(key string) bool {
		section, _, hasSection := strings.Cut(key, ".")
		return name == getVariableName(key) || hasSection && strings.HasPrefix(name, getVariableName(section+"."))
	})
}
