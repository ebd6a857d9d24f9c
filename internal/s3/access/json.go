package access

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
)

// This file reads parts of a valid JSON document. Unlike json.Unmarshal, it keeps the members with a repeated name.

type member struct {
	name  string
	value json.RawMessage
}

func splitObject(value json.RawMessage) (members []member, isObject bool) {
	decoder := json.NewDecoder(bytes.NewReader(value))
	if token, _ := decoder.Token(); token != json.Delim('{') {
		return nil, false
	}
	for decoder.More() {
		token, _ := decoder.Token()
		name, isName := token.(string)
		element := member{name: name}
		if !isName || decoder.Decode(&element.value) != nil {
			return nil, false
		}
		members = append(members, element)
	}
	return members, true
}

// encodeValue is json.Marshal without its six-byte escapes of &, < and >, which would count toward maxPolicyBytes.
func encodeValue(value any) []byte {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // The callers have only values that JSON can express.
	return bytes.TrimSpace(encoded.Bytes())
}

func encodeObject(members []member) []byte {
	fields := make([][]byte, len(members))
	for memberIndex, element := range members {
		fields[memberIndex] = slices.Concat(encodeValue(element.name), []byte(":"), element.value)
	}
	return slices.Concat([]byte("{"), bytes.Join(fields, []byte(",")), []byte("}"))
}

// splitArray takes any other value for an array of one element, as the policy language does.
func splitArray(value json.RawMessage) (elements []json.RawMessage) {
	if !bytes.HasPrefix(value, []byte("[")) || json.Unmarshal(value, &elements) != nil {
		return []json.RawMessage{value}
	}
	return elements
}

func decodeString(value json.RawMessage) (text string, isString bool) {
	isString = bytes.HasPrefix(value, []byte(`"`)) && json.Unmarshal(value, &text) == nil
	return text, isString
}

// decodeStrings returns nil unless value is a string that is not empty, or an array of such strings.
func decodeStrings(value json.RawMessage) (texts []string) {
	for _, element := range splitArray(value) {
		text, _ := decodeString(element)
		if text == "" {
			return nil
		}
		texts = append(texts, text)
	}
	return texts
}

// decodeScalar returns the text of a string, a number or a Boolean.
func decodeScalar(value json.RawMessage) (text string, isScalar bool) {
	if text, isString := decodeString(value); isString {
		return text, true
	}
	return string(value), !strings.ContainsAny(string(value), "{[n")
}

// checkUniqueNames refuses two names that differ at most in their letter case.
func checkUniqueNames(members []member) error {
	lowerNames := map[string]bool{}
	for _, element := range members {
		lowerName := strings.ToLower(element.name)
		if lowerNames[lowerName] {
			return newMalformedError("The name %q occurs twice in one JSON object. Merge its values", element.name)
		}
		lowerNames[lowerName] = true
	}
	return nil
}
