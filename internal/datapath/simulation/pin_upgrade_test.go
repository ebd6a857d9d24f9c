package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/pin"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// loadPinRecords returns the records in a stored value of the holder of slot.
func (cluster *cluster) loadPinRecords(slot int, valueName string) []pin.Record {
	data, err := cluster.getDisk(cluster.getHolder(slot)).GetValue(valueName)
	cluster.requireSuccess(err)
	list, err := pin.DecodeList(data, 0)
	cluster.requireSuccess(err)
	return list.Records
}

// loadPinEntry returns the entry of region 0 that loadPinRecords has for a video.
func (cluster *cluster) loadPinEntry(slot int, valueName string, subject *video) pin.Entry {
	for _, record := range cluster.loadPinRecords(slot, valueName) {
		if record.Key == pin.GetKey(subject.id) {
			return record.Regions[0]
		}
	}
	return pin.Entry{}
}

// Release 0.4.0 stores a region's pins only on the three candidates of that region.
func TestStoredRegionalPinReachesEveryCandidate(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.halfLife = pinTestHalfLife
	runSimulation(t, settings, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		entry := pin.Entry{Version: time.Now().UnixNano(), UntilUnixMillis: time.Now().Add(time.Hour).UnixMilli()}
		record := pin.NewRecord(pin.GetKey(subject.id), []int{0}, entry, time.Now())
		for slot := range 3 {
			cluster.requireSuccess(cluster.getLocalStore(slot).SetValue(blobstore.PinsValueName, pin.EncodeRegionalList([]pin.Record{record}, 0)))
		}
		cluster.crashNodes(cluster.listNodes()...)
		cluster.startNodes(cluster.listNodes()...)
		time.Sleep(pinTestReleaseTime)
		for slot := range 9 {
			converted := cluster.loadPinEntry(slot, blobstore.PinLevelValuePrefix+"2", subject)
			if remaining := cluster.loadPinRecords(slot, blobstore.PinsValueName); converted != entry || len(remaining) > 0 {
				t.Errorf("slot=%d convertedEntry=%v remainingRecords=%v, expected only entry=%v", slot, converted, remaining, entry)
			}
		}
		cluster.wipeNodes(cluster.getHolders(0, 1, 2)...)
		cluster.restoreNodes()
		time.Sleep(pinTestReleaseTime)
		cluster.requirePinOnCandidates(t, subject)
	})
}
