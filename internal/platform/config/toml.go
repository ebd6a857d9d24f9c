package config

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// DecodeFile decodes the TOML file at path into target. It honours a byte order
// mark, and a key that matches no field of a struct is an error with its line.
func DecodeFile(path string, target any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	err = toml.NewDecoder(transform.NewReader(file, unicode.BOMOverride(transform.Nop))).DisallowUnknownFields().Decode(target)
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if syntax, isSyntax := errors.AsType[*toml.DecodeError](err); isSyntax {
		// syntax.String would quote the surrounding lines, which may have a password.
		line, column := syntax.Position()
		return fmt.Errorf("line %d, column %d: %w", line, column, err)
	}
	return err
}

// Encode returns values as a configuration file.
func (values Values) Encode() ([]byte, error) {
	document := map[string]any{}
	for key, value := range values {
		section, name, hasSection := strings.Cut(key, ".")
		if !hasSection {
			document[key] = value
			continue
		}
		table, hasTable := document[section].(map[string]any)
		if !hasTable {
			table = map[string]any{}
			document[section] = table
		}
		table[name] = value
	}
	return toml.Marshal(document)
}
