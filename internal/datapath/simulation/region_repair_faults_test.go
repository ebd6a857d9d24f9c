package simulation

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// simulateFaultyRegionRepair replaces region 0 of a cluster of width 6 with rebuild-region, after addFault. It expects a delegate's
// call, and then each running holder of that region to have the bytes and the heads of the former one within timeout.
func simulateFaultyRegionRepair(t *testing.T, timeout time.Duration, addFault func(*cluster, []*video) func(step)) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.width, settings.machinesPerRegion = 6, 7
	runSimulation(t, settings, func(cluster *cluster) {
		videos := []*video{cluster.createColdVideoOfSize(wire.MaxRangeChunks*videoid.ChunkBytes + 1000)}
		for range settings.width - 1 {
			videos = append(videos, cluster.createColdVideoOfSize(videoid.ChunkBytes+1000))
		}
		expected := map[*video][][]byte{}
		for _, subject := range videos {
			for slot := range settings.width {
				payload, err := cluster.getLocalStore(slot).ReadFragment(subject.id, slot)
				cluster.requireSuccess(err)
				expected[subject] = append(expected[subject], payload)
			}
		}
		cluster.wipeNodes(cluster.listRegionNodes(0)...)
		time.Sleep(2 * downTimeout)
		var delegationCount atomic.Int32
		handleStep := addFault(cluster, videos)
		cluster.setInterceptor(func(current step) error {
			if isRequest(current, wire.RebuildFragments) {
				delegationCount.Add(1)
			}
			handleStep(current)
			return nil
		})
		change := placement.Change{RebuildRegion: cluster.getMap().Regions[0]}
		for index := range settings.machinesPerRegion {
			change.Add = append(change.Add, describeNode(change.RebuildRegion, 1000+index, 1000+index))
		}
		cluster.requireSuccess(cluster.changeMap(change))
		time.Sleep(timeout)
		for slot := range settings.width {
			if cluster.getProcess(cluster.getHolder(slot)) == nil {
				continue
			}
			for _, subject := range videos {
				if actual, err := cluster.getLocalStore(slot).ReadFragment(subject.id, slot); err != nil || !bytes.Equal(actual, expected[subject][slot]) {
					cluster.fail(subject, "slot=%d lacks the encoded fragment after timeout=%v: err=%v", slot, timeout, err)
				}
			}
		}
		if delegationCount.Load() == 0 {
			cluster.fail(nil, "no node has called a delegate")
		}
		cluster.finishScenario()
		for _, subject := range videos {
			cluster.requireHeads(subject)
		}
	})
}

// The fault follows the arrival of the first request, or of the first fragments that a delegate has written.
func TestRegionRepairOutlastsLossOfDelegateOrCaller(t *testing.T) {
	for name, injectFault := range map[string]func(cluster *cluster, delegate, caller *node){
		"delegate crashes":     func(cluster *cluster, delegate, _ *node) { cluster.crashNodes(delegate) },
		"delegate loses power": func(cluster *cluster, delegate, _ *node) { cluster.powerOffNodes(delegate) },
		"caller loses power":   func(cluster *cluster, _, caller *node) { cluster.powerOffNodes(caller) },
		"caller is wiped":      func(cluster *cluster, _, caller *node) { cluster.wipeNodes(caller) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateFaultyRegionRepair(t, 30*time.Second, func(cluster *cluster, _ []*video) func(step) {
				var firstRequest atomic.Pointer[step]
				var once sync.Once
				cluster.t.Cleanup(func() { once.Do(func() { t.Error("the first delegate has sent no fragment") }) })
				return func(current step) {
					if isRequest(current, wire.RebuildFragments) {
						firstRequest.CompareAndSwap(nil, &current)
					} else if first := firstRequest.Load(); first != nil && isRequest(current, wire.PutFragments) && current.caller == first.process {
						once.Do(func() { injectFault(cluster, first.process.node, first.caller.node) })
					}
				}
			})
		})
	}
}

// Each video has a wrong fragment with a valid checksum in one of the other regions.
func TestDelegateSpreadsNoWrongFragment(t *testing.T) {
	simulateFaultyRegionRepair(t, 30*time.Second, func(cluster *cluster, videos []*video) func(step) {
		for index, subject := range videos {
			slot := (1+index%2)*cluster.width + index/2
			local := cluster.getLocalStore(slot)
			payload, err := local.ReadFragment(subject.id, slot)
			cluster.requireSuccess(err)
			record, _ := getFragmentRecord(subject, cluster.width, slot)
			record.Payload, record.Trailer = bytes.Clone(payload), [][]byte{local.ReadHead(subject.id, slot)}
			record.Payload[len(payload)/2]++
			cluster.requireSuccess(local.Blobs.Put([]blobstore.Record{record})[0])
		}
		return func(step) {}
	})
}
