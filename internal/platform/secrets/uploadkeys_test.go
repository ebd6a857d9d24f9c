package secrets

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestRotationsEndTheUseOfTheClusterKey(t *testing.T) {
	directory := t.TempDir()
	loadKeys := func(step func(*Authority) error) (keys [][]byte, clusterKeyIndex int) {
		authority, err := LoadAuthority(directory)
		if err != nil {
			t.Fatal(err)
		}
		processDirectory := t.TempDir()
		stepErr := errors.Join(step(authority), authority.IssueCredentials("east-0", processDirectory))
		loaded, err := LoadCredentials(processDirectory)
		if err := errors.Join(stepErr, err); err != nil {
			t.Fatal(err)
		}
		keys = loaded.GetUploadURLKeys()
		return keys, slices.IndexFunc(keys, func(key []byte) bool { return bytes.Equal(key, loaded.GetClusterKey()) })
	}
	if _, err := CreateAuthority(directory); err != nil {
		t.Fatal(err)
	}
	if _, index := loadKeys((*Authority).RotateCallbackKeys); index >= 0 {
		t.Error("a new cluster accepts upload URLs under its cluster key")
	}
	if err := os.Remove(filepath.Join(directory, uploadURLKeysFile)); err != nil {
		t.Fatal(err)
	}
	previousKeys, index := loadKeys((*Authority).RotateCallbackKeys)
	if len(previousKeys) != 1 || index != 0 {
		t.Errorf("keyCount=%d clusterKeyIndex=%d without the file, expected only the cluster key", len(previousKeys), index)
	}
	for rotationIndex, expectedIndex := range []int{0, 2, -1} {
		keys, index := loadKeys((*Authority).RotateUploadURLKeys)
		accepts := func(verifier, signer [][]byte) bool {
			return slices.ContainsFunc(verifier, func(key []byte) bool { return bytes.Equal(key, signer[0]) })
		}
		if index != expectedIndex || !accepts(keys, previousKeys) || !accepts(previousKeys, keys) {
			t.Errorf("rotationIndex=%d clusterKeyIndex=%d expectedIndex=%d, or consecutive rotations refuse each other", rotationIndex, index, expectedIndex)
		}
		previousKeys = keys
	}
}
