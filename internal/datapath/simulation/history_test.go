package simulation

import (
	"flag"
	"fmt"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/tools/checker/visibilityhistory"
)

var traceFlag = flag.Bool("trace", false, "on a failure, print the events of all videos, not only of the affected one")

// history is what has happened in a run, as far as the checks need it.
type history struct {
	videos       []*video // Every video that a disk has seen, in order of appearance.
	videosByID   map[videoid.ID]*video
	acknowledged []*video
	events       []event
	counts       map[string]int
	writeCount   int // Puts and drops of records.
	// connectedSince is when the last cut, pause, message fault or mass outage ended; zero during one.
	connectedSince time.Time
	// hasWrongClocksEverywhere permits a retention to end early. Wrong clocks in one region do not.
	hasWrongClocksEverywhere bool
	violation                string // The first one, with its trace.
}

// video is what the clients have been promised about one video.
type video struct {
	id                videoid.ID
	number            int
	content           []byte    // Nil unless the upload was acknowledged.
	isDeleteRequested bool      // A purge has started, or an expiry has won.
	deletedAt         time.Time // When a delete was first acknowledged.
	isCommitted       bool      // A commit marker has been written.
	// lostRecords holds what injected faults have destroyed on each node, until it is written again.
	lostRecords map[*node]recordSet

	changes          visibilityhistory.History // Without the purges. Its times count from the start of the run.
	hasPlainDelete   bool                      // Unlike a purge, it counts candidates that are catching up, so a later restore can succeed.
	longestRetention time.Duration
	expiredAt        time.Duration // When an expiry first had an effect, or 0.
}

type event struct {
	elapsed      time.Duration
	video        *video // Nil for an event of the whole cluster.
	publishedMap *clustermap.Map
	format       string
	arguments    []any
}

func newHistory() history {
	return history{videosByID: map[videoid.ID]*video{}, counts: map[string]int{}}
}

func (cluster *cluster) getVideoLocked(id videoid.ID) *video {
	if cluster.videosByID[id] == nil {
		added := &video{id: id, number: len(cluster.videos), lostRecords: map[*node]recordSet{}}
		cluster.videos, cluster.videosByID[id] = append(cluster.videos, added), added
	}
	return cluster.videosByID[id]
}

func (cluster *cluster) traceLocked(subject *video, format string, arguments ...any) {
	cluster.events = append(cluster.events, event{elapsed: time.Since(cluster.startedAt), video: subject, format: format, arguments: arguments})
}

func (cluster *cluster) countEvent(name string) { cluster.withLock(func() { cluster.counts[name]++ }) }

// observeWriteLocked checks the promises for each video that a write has touched.
func (cluster *cluster) observeWriteLocked(writer *node, write memorystore.Write) {
	for _, key := range write.Keys {
		subject, kind := cluster.getVideoLocked(key.ID), getKindName(key.Kind)
		cluster.traceLocked(subject, "%s (epoch %d): %s %s %d", writer.name, writer.storedMap.Epoch, write.Operation, kind, key.Fragment)
		cluster.counts[string(write.Operation)+" "+kind]++
		cluster.writeCount++
		if write.Operation == memorystore.OperationDrop && key.Kind == blobstore.KindFragment {
			cluster.checkFragmentRemainsLocked(subject, int(key.Fragment))
		}
		cluster.checkVideoLocked(subject)
	}
}

func getKindName(kind blobstore.Kind) string {
	return [...]string{
		blobstore.KindReplica: "replica", blobstore.KindFragment: "fragment", blobstore.KindCommitMarker: "marker", blobstore.KindTombstone: "tombstone",
	}[kind]
}

// updateConnectivityLocked tracks whether every running node counts as connected, which is the
// condition under which a deletion must be visible within deletionDelay.
func (cluster *cluster) updateConnectivityLocked() {
	isConnected := cluster.cutCounts == [clustermap.RegionCount][clustermap.RegionCount]int{} && cluster.messageFaultCount == 0
	stoppedMachines := map[int]bool{}
	for _, member := range cluster.nodes {
		if member.process != nil {
			isConnected = isConnected && !member.process.isPaused
		} else if cluster.currentMap.Nodes[member.index].State != clustermap.StateRemoved {
			stoppedMachines[member.machine] = true
		}
	}
	if !isConnected || len(stoppedMachines) > 2 {
		cluster.connectedSince = time.Time{}
	} else if cluster.connectedSince.IsZero() {
		cluster.connectedSince = time.Now()
	}
}

// failLocked records a violation. Later ones are usually its consequences, and are ignored.
func (cluster *cluster) failLocked(subject *video, format string, arguments ...any) {
	if cluster.violation != "" {
		return
	}
	var report strings.Builder
	fmt.Fprintf(&report, "VIOLATION at %v: %s\nsettings=%+v\n", time.Since(cluster.startedAt), fmt.Sprintf(format, arguments...), cluster.settings)
	if subject != nil {
		fmt.Fprintf(&report, "video=%d group=%d sizeBytes=%d slots=%s\n", subject.number, subject.id.GetGroup(), subject.id.GetSizeBytes(), formatSlots(cluster.currentMap, subject))
		for _, member := range cluster.nodes {
			fmt.Fprintf(&report, "  %s: intact=%v lost=%v\n", member.name, readRecords(member, subject), subject.lostRecords[member])
		}
	}
	for _, past := range cluster.events {
		switch {
		case past.publishedMap != nil:
			fmt.Fprintf(&report, "%10.4f epoch %d %s\n", past.elapsed.Seconds(), past.publishedMap.Epoch, formatSlots(past.publishedMap, subject))
		case past.video == nil:
			fmt.Fprintf(&report, "%10.4f %s\n", past.elapsed.Seconds(), fmt.Sprintf(past.format, past.arguments...))
		case past.video == subject || *traceFlag:
			fmt.Fprintf(&report, "%10.4f   video %d: %s\n", past.elapsed.Seconds(), past.video.number, fmt.Sprintf(past.format, past.arguments...))
		}
	}
	cluster.violation = report.String()
}

func (cluster *cluster) fail(subject *video, format string, arguments ...any) {
	cluster.withLock(func() { cluster.failLocked(subject, format, arguments...) })
}

func (cluster *cluster) hasViolation() bool {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return cluster.violation != ""
}

func (cluster *cluster) reportViolation() {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if cluster.violation != "" {
		cluster.t.Error(cluster.violation)
	}
}

// formatSlots lists the holders of the video's group, a moving slot as node<previous.
func formatSlots(clusterMap *clustermap.Map, subject *video) string {
	if subject == nil || int(subject.id.GetGroup()) >= len(clusterMap.Groups) {
		return ""
	}
	var names []string
	for _, slot := range clusterMap.Groups[subject.id.GetGroup()].Slots {
		name := clusterMap.Nodes[slot.Node].Name
		if slot.Previous != clustermap.NoNode {
			name += "<" + clusterMap.Nodes[slot.Previous].Name
		}
		names = append(names, name)
	}
	return fmt.Sprint(names)
}
