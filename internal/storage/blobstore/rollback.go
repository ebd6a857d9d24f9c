package blobstore

import (
	"encoding/json"
	"maps"
)

const (
	// PinsValueName names a value that releases up to 0.3.0 cannot keep current, and so discard at their first write.
	PinsValueName = "pins"
	// HeatValueName names a value that they discard if the values would exceed maxRollbackValueBytes with it.
	HeatValueName = "heat"
	// maxRollbackValueBytes leaves those releases room below 1 MiB, above which they save no value at all.
	maxRollbackValueBytes = 896 << 10
)

// stateFields is stateDocument without its JSON methods.
type stateFields stateDocument

// encodedState is the stored form of a stateDocument. Releases up to 0.3.0 ignore ExtraValues.
type encodedState struct {
	*stateFields
	ExtraValues map[string][]byte `json:"extra_values,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (document *stateDocument) MarshalJSON() ([]byte, error) {
	encoded := encodedState{(*stateFields)(document.cloneDocument()), map[string][]byte{}}
	encoded.moveToExtraValues(PinsValueName)
	totalBytes := 0
	for name, value := range encoded.Values {
		totalBytes += len(name) + len(value)
	}
	if totalBytes > maxRollbackValueBytes {
		encoded.moveToExtraValues(HeatValueName)
	}
	return json.Marshal(encoded)
}

func (encoded encodedState) moveToExtraValues(name string) {
	if value, exists := encoded.Values[name]; exists {
		encoded.ExtraValues[name] = value
		delete(encoded.Values, name)
	}
}

// UnmarshalJSON implements json.Unmarshaler.
func (document *stateDocument) UnmarshalJSON(data []byte) error {
	encoded := encodedState{stateFields: (*stateFields)(document)}
	if err := json.Unmarshal(data, &encoded); err != nil || len(encoded.ExtraValues) == 0 {
		return err
	}
	maps.Copy(encoded.ExtraValues, document.Values)
	document.Values = encoded.ExtraValues
	return nil
}
