package blobstore

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestOlderReleasesSeeNeitherPinsNorOversizedHeat(t *testing.T) {
	for heatBytes, expectedNames := range map[int][]string{500_000: {"groups", "heat"}, 1 << 20: {"groups"}} {
		values := map[string][]byte{"groups": {1}, "pins": {2}, "heat": make([]byte, heatBytes)}
		data, err := json.Marshal(&stateDocument{Values: values, MemberCount: 2})
		testsupport.RequireSuccess(t, err)
		var older struct {
			Values map[string][]byte `json:"values"`
		}
		testsupport.RequireSuccess(t, json.Unmarshal(data, &older))
		if names := slices.Sorted(maps.Keys(older.Values)); !slices.Equal(names, expectedNames) {
			t.Errorf("heatBytes=%d names=%v expectedNames=%v", heatBytes, names, expectedNames)
		}
		var current stateDocument
		testsupport.RequireSuccess(t, json.Unmarshal(data, &current))
		if !maps.EqualFunc(current.Values, values, bytes.Equal) || current.MemberCount != 2 {
			t.Errorf("heatBytes=%d: the decoded document differs", heatBytes)
		}
	}
}
