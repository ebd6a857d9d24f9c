//go:build linux

// Command floor measures a lower bound on the CPU time of the small mix's reads.
//
// Each of its 30 node processes runs one event loop, which performs only the unavoidable work of hits, misses and cold
// reads: system calls, TLS, checksums, decoding and digests. It has no uploads, demotions, heat, hedges, timeouts,
// admission or metrics. bench/README.md describes its use, and journal/event-loop.md has its results.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"time"
)

type options struct {
	serverCores          string
	readsPerSecond       float64
	missShare, coldShare float64
	warmUp, duration     time.Duration
	pollInterval         time.Duration
	batchInterval        time.Duration
	coldPath             string
	hasViewerTLS         bool
	contentCount         int
	viewerCount          int
}

func parseOptions(arguments []string) (parsed options, err error) {
	flags := flag.NewFlagSet("floor", flag.ExitOnError)
	flags.StringVar(&parsed.serverCores, "server-cores", "", "the cores of the nodes, as for taskset (default all)")
	flags.Float64Var(&parsed.readsPerSecond, "rate", 80_000, "reads per second")
	flags.Float64Var(&parsed.missShare, "miss", 0.074, "the share of reads that a replica serves")
	flags.Float64Var(&parsed.coldShare, "cold", 0.049, "the share of reads that rebuild")
	flags.DurationVar(&parsed.warmUp, "warm-up", time.Second, "the load before the measured interval")
	flags.DurationVar(&parsed.duration, "duration", 5*time.Second, "the measured interval")
	flags.DurationVar(&parsed.pollInterval, "poll", 5*time.Millisecond, "the interval between a node's polls")
	flags.DurationVar(&parsed.batchInterval, "batch", 36*time.Millisecond, "the interval between shard requests")
	flags.StringVar(&parsed.coldPath, "cold-path", pathCandidate, "who rebuilds: owner, candidate or rotation")
	flags.BoolVar(&parsed.hasViewerTLS, "tls", false, "use TLS to viewers too")
	flags.IntVar(&parsed.contentCount, "hot-videos", 3000, "the number of cached videos, and of distinct contents")
	flags.IntVar(&parsed.viewerCount, "connections", 192, "viewer connections per node")
	if err := flags.Parse(arguments); err != nil {
		return parsed, err
	}
	switch {
	case flags.NArg() > 0:
		err = fmt.Errorf("unexpected argument=%q", flags.Arg(0))
	case parsed.coldPath != pathOwner && parsed.coldPath != pathCandidate && parsed.coldPath != pathRotation:
		err = fmt.Errorf("--cold-path=%q: expected owner, candidate or rotation", parsed.coldPath)
	case min(parsed.missShare, parsed.coldShare) < 0 || parsed.missShare+parsed.coldShare > 1:
		err = fmt.Errorf("--miss=%v --cold=%v: expected shares that sum to at most 1", parsed.missShare, parsed.coldShare)
	case parsed.readsPerSecond <= 0 || min(parsed.duration, parsed.pollInterval) <= 0:
		err = errors.New("--rate, --duration and --poll must be positive")
	case min(parsed.contentCount, parsed.viewerCount) <= 0:
		err = errors.New("--hot-videos and --connections must be positive")
	}
	return parsed, err
}

func main() {
	if err := runCommand(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func runCommand(arguments []string) error {
	parsed, err := parseOptions(arguments)
	if err != nil {
		return err
	}
	if encodedIdentity := os.Getenv(identityVariable); encodedIdentity != "" {
		return runNode(parsed, encodedIdentity)
	}
	measured, err := measureFloor(parsed, arguments)
	if err != nil {
		return err
	}
	_, err = fmt.Println(measured)
	return err
}

// measureFloor starts the nodes with arguments, and sends them the load that parsed describes.
func measureFloor(parsed options, arguments []string) (*report, error) {
	directory, err := os.MkdirTemp("", "floor")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	nodes := &cluster{}
	defer nodes.stopNodes()
	if err := nodes.startNodes(directory, parsed.serverCores, arguments); err != nil {
		return nil, err
	}
	load := newGenerator(parsed)
	defer load.closeViewers()
	if err := load.connectViewers(nodes); err != nil {
		return nil, err
	}
	if _, err := load.sendLoad(parsed.warmUp); err != nil {
		return nil, err
	}
	initialTime, initialErr := nodes.readCPUTime()
	measured, loadErr := load.sendLoad(parsed.duration)
	finalTime, finalErr := nodes.readCPUTime()
	if err := errors.Join(initialErr, loadErr, finalErr); err != nil {
		return nil, err
	}
	measured.cpuTime = finalTime - initialTime
	return measured, nil
}
