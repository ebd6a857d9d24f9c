package checker

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

const (
	// faultFreePeriod precedes each round, so that tier moves also run on a cluster without faults.
	faultFreePeriod = 3 * time.Second
	repairTimeout   = 5 * time.Minute
	retryInterval   = 250 * time.Millisecond
	// An audit retries failed requests until auditTimeout has passed since the first attempt of each.
	auditTimeout     = 30 * time.Second
	auditSampleCount = 256
	auditConcurrency = 64
)

// Options describes a run.
type Options struct {
	Cluster       *devcluster.Cluster
	Seed          uint64        // Determines the fault schedule and the content of the videos.
	Duration      time.Duration // No round of faults starts after it, once MinRoundCount have run.
	MinRoundCount int
	Rate          int       // Operations per second; positive.
	Output        io.Writer // Receives the record.
	Progress      io.Writer // Receives one line per step of the schedule.
}

// recorder serializes events. It keeps the first error.
type recorder struct {
	mutex   sync.Mutex
	encoder *json.Encoder
	err     error
}

func (r *recorder) add(line any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.err = cmp.Or(r.err, r.encoder.Encode(line))
}

type runner struct {
	Options
	client    *client
	recorder  *recorder
	library   *library
	retention time.Duration
	regions   map[string]string // Of the members, by node name. Only the schedule uses it.
	// lastingFaults are the disk faults that are in place at present. Only the schedule uses it.
	lastingFaults []step
	// healthChecks ask the removed nodes for /healthz.
	healthChecks sync.WaitGroup
}

func (r *runner) listMembers() []string { return slices.Sorted(maps.Keys(r.regions)) }

// Run loads a healthy cluster, injects faults, reads every video back and writes the record.
// An error means that the run could not be completed; violations are for Check to find.
func Run(ctx context.Context, options Options) error {
	state, err := options.Cluster.GetState()
	if err != nil {
		return err
	}
	output := bufio.NewWriter(options.Output)
	r := &runner{
		Options: options, client: newClient(state), recorder: &recorder{encoder: json.NewEncoder(output)},
		library: &library{indexByID: map[string]int{}}, regions: map[string]string{},
	}
	defer r.client.httpClient.CloseIdleConnections()
	for _, node := range state.Nodes {
		if node.IsRemoved {
			continue
		}
		if node.PID == 0 {
			return fmt.Errorf("node=%s is not running: start the cluster with 'coralreel dev up'", node.Name)
		}
		r.regions[node.Name] = node.Region
	}
	if r.retention, err = r.client.getRetention(ctx, r.listMembers()[0]); err != nil {
		return err
	}
	r.recorder.add(Header{Version: formatVersion, Seed: options.Seed, Regions: r.regions, Retention: r.retention})

	stop := make(chan struct{})
	var load sync.WaitGroup
	clients := &workload{runner: r, random: rand.New(rand.NewPCG(options.Seed, 1))}
	load.Go(func() { clients.run(ctx, stop) })
	err = r.runSchedule(ctx)
	r.healthChecks.Wait()
	close(stop)
	load.Wait()
	if err == nil {
		r.revealVideos(ctx, clients.changed)
		wait.Sleep(ctx, deleteTimeout)
		videos, _ := r.library.getVideos()
		fmt.Fprintf(r.Progress, "%8v read back %d videos\n", r.client.getTime().Round(time.Second), len(videos))
		r.auditVideos(ctx, videos, r.listMembers())
	}
	return errors.Join(cmp.Or(ctx.Err(), err), r.recorder.err, output.Flush())
}

// runSchedule stops early if repair does not finish, because further faults would exceed the promise.
func (r *runner) runSchedule(ctx context.Context) error {
	// The openings and the restarts of survivors have their own generator, so a change to them keeps a seed's other faults.
	schedule := &schedule{runner: r, random: rand.New(rand.NewPCG(r.Seed, 0)), budgetRandom: rand.New(rand.NewPCG(r.Seed, 2))}
	err := r.waitForRepair(ctx)
	for err == nil && schedule.hasNextRound() {
		err = schedule.runCycle(ctx)
	}
	if errors.Is(err, errNotRepaired) {
		return nil // It is in the record.
	}
	return err
}

// sampleVideos returns the newest videos, which the faults interrupted, and a random sample of the rest.
func sampleVideos(videos []video) []video {
	if len(videos) <= auditSampleCount {
		return videos
	}
	sample := slices.Clone(videos[len(videos)-auditSampleCount/2:])
	for len(sample) < auditSampleCount {
		sample = append(sample, videos[rand.IntN(len(videos))])
	}
	return sample
}

// auditVideos lists the library and reads each of videos, through random ones of nodes.
func (r *runner) auditVideos(ctx context.Context, videos []video, nodes []string) {
	requests := []auditRequest{func(node string) Event { return r.listVideos(ctx, node) }}
	for _, target := range videos {
		requests = append(requests, func(node string) Event {
			return r.client.requestVideo(ctx, Event{Operation: OperationGet, Node: node, Video: target.index}, target.id)
		})
	}
	r.runAudits(ctx, requests, nodes)
}

// auditRequest performs one attempt of a request at node.
type auditRequest func(node string) Event

// runAudits repeats each of requests through random ones of nodes, until it succeeds or auditTimeout has passed.
func (r *runner) runAudits(ctx context.Context, requests []auditRequest, nodes []string) {
	var audits errgroup.Group
	audits.SetLimit(auditConcurrency)
	for _, perform := range requests {
		audits.Go(func() error {
			for deadline := time.Now().Add(auditTimeout); ; {
				event := perform(nodes[rand.IntN(len(nodes))])
				event.IsAudit = event.Error == "" || event.isRefused() || time.Now().After(deadline)
				if r.recorder.add(event); event.IsAudit || !wait.Sleep(ctx, retryInterval) {
					return nil
				}
			}
		})
	}
	_ = audits.Wait() // The audits return no errors.
}

func (r *runner) listVideos(ctx context.Context, node string) Event {
	event, ids := r.client.list(ctx, node)
	event.Listed = r.library.findIndexes(ids)
	return event
}
