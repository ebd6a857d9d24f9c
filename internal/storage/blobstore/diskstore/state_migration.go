package diskstore

import (
	"encoding/json"
	"maps"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// Releases up to 0.4.0 keep every value in the state file, and ignore value files. A snapshot in the state file
// is therefore newer than its own files, and replaces them.

// UnmarshalJSON implements json.Unmarshaler. Release 0.4.0 stores the pins and a large heat snapshot as extra_values.
func (document *stateDocument) UnmarshalJSON(data []byte) error {
	type stateFields stateDocument // It lacks this method.
	encoded := struct {
		*stateFields
		ExtraValues map[string][]byte `json:"extra_values"`
	}{stateFields: (*stateFields)(document)}
	if err := json.Unmarshal(data, &encoded); err != nil || len(encoded.ExtraValues) == 0 {
		return err
	}
	maps.Copy(encoded.ExtraValues, document.Values)
	document.Values = encoded.ExtraValues
	return nil
}

// moveSnapshotsToFiles takes the snapshots out of the state file.
func (store *DiskStore) moveSnapshotsToFiles() {
	for _, name := range blobstore.ListSnapshotNames() {
		unlock := store.fileValues.lockValue(name)
		if value := store.state.document.Load().Values[name]; value != nil {
			_ = store.setFileValueLocked(name, value) // After an error it stays valid where it is, until it is next set.
		}
		unlock()
	}
}
