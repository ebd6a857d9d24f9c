//go:build !race

package datapath

import (
	"bytes"
	"maps"
	"runtime"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// The race detector makes sync.Pool discard items, so it would count allocations.

// readCost maps a unit to its amount, summed over all nodes that take part in a read. It leaves out HTTP.
type readCost map[string]float64

// readClass is a kind of cache miss. A round reads all of its videos at once.
type readClass struct {
	name                  string
	sizeBytes, videoCount int
	isCold                bool
	budget                readCost
}

// listReadClasses has budgets of allocated bytes that one unpooled copy of a real-size video exceeds twentyfold.
// At that size 500 allocations are those of crypto/tls, one per record.
// A real-size cold read asks a candidate and a head, and rebuilds three ranges from 15 holders.
func listReadClasses() []readClass {
	return []readClass{
		{"small miss", 8300, 1, false, readCost{"calls": 1, "allocs": 30, "B": 4000}},
		{"small cold read", 8300, 48, true, readCost{"calls": 3, "allocs": 90, "B": 20_000}},
		{"real-size miss", 8_300_000, 1, false, readCost{"calls": 9, "allocs": 1000, "B": 400_000}},
		{"real-size cold read", 8_300_000, 1, true, readCost{"calls": 47, "allocs": 2500, "B": 400_000}},
	}
}

// prepareRound stores the videos of class, and returns the function that reads them through a node without a slot.
func (cluster *loopbackCluster) prepareRound(t testing.TB, class readClass) (runRound func()) {
	gateway := cluster.nodes[slices.IndexFunc(cluster.nodes, func(node *Node) bool {
		return !node.Network.GetView().HoldsSlotIn(0, cluster.clusterMap.GetAllSlots(0))
	})]
	ids := make([]videoid.ID, class.videoCount)
	forEachVideo := func(action func(index int) error) {
		var actions errgroup.Group
		for index := range ids[1:] {
			actions.Go(func() error { return action(index + 1) })
		}
		testsupport.RequireSuccess(t, action(0))
		testsupport.RequireSuccess(t, actions.Wait())
	}
	forEachVideo(func(index int) (err error) {
		_, content := videotest.GenerateVideo(uint64(index), 0, class.sizeBytes)
		ids[index], err = gateway.Upload(t.Context(), bytes.NewReader(content), 0)
		return err
	})
	for slot := range cluster.clusterMap.GetPrimarySlots(0).All() {
		testsupport.WaitUntil(t, 2*time.Minute, "a primary has its replicas", func() bool {
			return !slices.ContainsFunc(ids, func(id videoid.ID) bool { return !cluster.getHolder(slot).Local.HasReplica(id) })
		})
	}
	if class.isCold {
		forEachVideo(func(index int) error { return gateway.Demoter.Demote(t.Context(), ids[index]) })
	}
	readVideo := func(index int) error {
		stream := gateway.OpenStream(ids[index], ids[index].GetChunkCount()-1, false)
		defer stream.Close()
		for chunkIndex := range ids[index].GetChunkCount() {
			chunk, err := stream.ReadChunk(t.Context(), chunkIndex)
			if err != nil {
				return err
			}
			chunk.Release()
		}
		return nil
	}
	return func() {
		if forEachVideo(readVideo); class.isCold {
			for _, node := range cluster.nodes[:len(cluster.nodes)/3] {
				node.dropRebuilt(ids)
			}
		}
	}
}

// measureCost returns the cost of action, per read.
func (cluster *loopbackCluster) measureCost(t testing.TB, action func() (readCount int)) readCost {
	var memory [2]runtime.MemStats
	before := cluster.readCounters(t)
	runtime.ReadMemStats(&memory[0])
	readCount := action()
	runtime.ReadMemStats(&memory[1])
	cost := cluster.readCounters(t)
	cost["allocs"], cost["B"] = float64(memory[1].Mallocs-memory[0].Mallocs), float64(memory[1].TotalAlloc-memory[0].TotalAlloc)
	for unit := range cost {
		cost[unit] = (cost[unit] - before[unit]) / float64(readCount)
	}
	return cost
}

func (cluster *loopbackCluster) readCounters(t testing.TB) readCost {
	process, err := procfs.Self()
	testsupport.RequireSuccess(t, err)
	transfers, err := process.IO()
	testsupport.RequireSuccess(t, err)
	var cpuTime unix.Timespec
	testsupport.RequireSuccess(t, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime))
	counters := readCost{
		"calls": float64(cluster.readCallCount.Load()), "syscalls": float64(transfers.SyscR + transfers.SyscW),
		"kernel-copied-B": float64(transfers.RChar + transfers.WChar), "CPU-µs": float64(cpuTime.Nano()) / 1000,
	}
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	for _, count := range samples[0].Value.Float64Histogram().Counts {
		counters["switches"] += 8 * float64(count) // The runtime samples every eighth run of a goroutine.
	}
	return counters
}

// Background work, hedges and garbage collections only add to a round, so any round may meet the budget.
func TestReadsStayWithinTheirBudgets(t *testing.T) {
	cluster := startLoopbackCluster(t)
	for _, class := range listReadClasses() {
		runRound, exceeded := cluster.prepareRound(t, class), maps.Clone(class.budget)
		for deadline := time.Now().Add(2 * time.Minute); len(exceeded) > 0; {
			cost := cluster.measureCost(t, func() int { runRound(); return class.videoCount })
			maps.DeleteFunc(exceeded, func(unit string, limit float64) bool { return cost[unit] <= limit })
			if time.Now().After(deadline) {
				t.Fatalf("%s: no round met budget=%v; the last had cost=%v", class.name, exceeded, cost)
			}
		}
	}
}

func BenchmarkRead(b *testing.B) {
	cluster := startLoopbackCluster(b)
	for _, class := range listReadClasses() {
		b.Run(class.name, func(b *testing.B) {
			runRound := cluster.prepareRound(b, class)
			runRound()
			for unit, amount := range cluster.measureCost(b, func() int {
				for b.Loop() {
					runRound()
				}
				return b.N * class.videoCount
			}) {
				b.ReportMetric(amount, unit+"/read")
			}
		})
	}
}
