package simulation

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// isValueKeptByRollback has a disk store write the value name, and decodes its STATE as release 0.3.0 does, which rewrites only what it has decoded.
func isValueKeptByRollback(t *testing.T, name string) bool {
	options := blobstore.Options{
		ClusterID: "cluster", NodeName: "node", FastDirectories: []string{t.TempDir()}, CapacityDirectories: []string{t.TempDir()}, AllowsAnyFileSystem: true,
	}
	_, err := blobstore.Format(options)
	testsupport.RequireSuccess(t, err)
	store, err := blobstore.Open(options)
	testsupport.RequireSuccess(t, err)
	testsupport.RequireSuccess(t, errors.Join(store.SetValue(name, []byte{1}), store.Close()))
	content, err := os.ReadFile(filepath.Join(options.FastDirectories[0], "STATE"))
	testsupport.RequireSuccess(t, err)
	var state struct {
		Values map[string][]byte `json:"values"`
	}
	testsupport.RequireSuccess(t, json.NewDecoder(bytes.NewReader(content)).Decode(&state))
	return state.Values[name] != nil
}

// Release 0.3.0 ends a pin only in the heat snapshot. The test models that by restoring what it keeps of the earlier value "pins".
func TestPinEndedDuringRollbackStaysEnded(t *testing.T) {
	arePinsKept := isValueKeptByRollback(t, blobstore.PinsValueName)
	simulateWithHalfLife(t, pinTestHalfLife, func(cluster *cluster) {
		subject, pinned, candidates := cluster.createPromotedVideo(), cluster.createPromotedVideo(), cluster.getHolders(0, 1, 2)
		time.Sleep(pinTestReleaseTime)
		pinsByNode := map[*node][]byte{}
		for _, candidate := range candidates {
			value, err := cluster.getDisk(candidate).GetValue(blobstore.PinsValueName)
			cluster.requireSuccess(err)
			if arePinsKept {
				pinsByNode[candidate] = value
			}
		}
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(1), subject))
		time.Sleep(pinTestReleaseTime) // The heat snapshot then lacks the pin.
		cluster.requireReplicaCount(subject, 0)
		for _, candidate := range candidates {
			cluster.requireSuccess(cluster.getDisk(candidate).SetValue(blobstore.PinsValueName, pinsByNode[candidate]))
		}
		cluster.crashNodes(candidates...)
		cluster.startNodes(candidates...)
		time.Sleep(pinTestReleaseTime)
		cluster.requireReplicaCount(subject, 0)
		cluster.requireSuccess(cluster.checkPromotion(pinned))
	})
}
