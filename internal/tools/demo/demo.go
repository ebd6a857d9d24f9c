// Package demo takes a temporary local cluster through the life of a video
// library, and prints what it measures.
//
// It uses only the public client and the admin API, the tiering policy makes
// every move, and every byte that is read is compared with what was uploaded.
package demo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

// halfLife compresses the default of hours into seconds.
const halfLife = 2 * time.Second

// runner holds what the steps share.
type runner struct {
	output io.Writer
	// jsonOutput gets the results instead of output, if it is set.
	jsonOutput *json.Encoder
	stepTitle  string
	basePort   int
	cluster    *devcluster.Cluster
	state      devcluster.State // as of the start
	// One client per node, in the order of state.Nodes.
	clients   []*client.Client
	videos    []video
	readCount int
	readBytes int64
	// Allocated by the nodes before the first upload.
	emptyClusterBytes int64
}

// Run runs the demo, and removes its cluster afterwards. After a failure it keeps the logs.
// A basePort of 0 picks a free range.
func Run(ctx context.Context, output io.Writer, isJSON bool, basePort int) error {
	directory, err := os.MkdirTemp("", "coralreel-demo-")
	if err != nil {
		return err
	}
	r := &runner{output: output, basePort: basePort}
	if isJSON {
		r.output, r.jsonOutput = io.Discard, json.NewEncoder(output)
	}
	err = r.runSteps(ctx, directory)
	for _, nodeClient := range r.clients {
		nodeClient.Close()
	}
	if r.cluster != nil {
		// Wiping first skips the graceful shutdown.
		cleanupContext := context.WithoutCancel(ctx)
		err = errors.Join(err, r.cluster.Wipe(cleanupContext, r.state.Regions...), r.cluster.Down(cleanupContext))
	}
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w\nThe logs are under %s", err, directory)
	}
	return errors.Join(err, os.RemoveAll(directory))
}

func (r *runner) runSteps(ctx context.Context, directory string) error {
	steps := []struct {
		title string
		run   func(context.Context) error
	}{
		{"Start a cluster", func(ctx context.Context) error { return r.startCluster(ctx, directory) }},
		{"Upload a library and play it", r.uploadLibrary},
		{"Let the videos cool", r.waitForDemotions},
		{"Make one cold video go viral", r.runViralRamp},
		{"Lose a region and two more machines", r.wipeMachines},
	}
	startTime := time.Now()
	for index, step := range steps {
		r.stepTitle = step.title
		fmt.Fprintf(r.output, "%d. %s\n", index+1, step.title)
		if err := step.run(ctx); err != nil {
			return fmt.Errorf("step %d failed: %w", index+1, err)
		}
		fmt.Fprintln(r.output)
	}
	r.stepTitle = "Summary"
	r.printLine("", fmt.Sprintf("Every byte of %d reads (%s) matched its upload. The demo took %.0f s.",
		r.readCount, formatBytes(r.readBytes), time.Since(startTime).Seconds()))
	return nil
}

func (r *runner) printResult(format string, arguments ...any) {
	r.printLine("   ", fmt.Sprintf(format, arguments...))
}

func (r *runner) printLine(indent, result string) {
	fmt.Fprintln(r.output, indent+result)
	if r.jsonOutput != nil {
		_ = r.jsonOutput.Encode(map[string]string{"step": r.stepTitle, "result": result}) // Like text, it is best effort.
	}
}

func (r *runner) startCluster(ctx context.Context, directory string) (err error) {
	startTime := time.Now()
	r.cluster, err = devcluster.Up(ctx, devcluster.Options{
		Directory:       directory,
		BasePort:        r.basePort,
		RegionRoundTrip: devcluster.DefaultRegionRoundTrip,
		Settings:        []string{"heat.half_life=" + halfLife.String(), "cache.memory_bytes=16MiB"},
	})
	if err != nil {
		return err
	}
	if r.state, err = r.cluster.GetState(); err != nil {
		return err
	}
	for _, node := range r.state.Nodes {
		nodeClient, err := client.New(client.Options{Endpoints: []string{node.URL}, Token: r.state.Token})
		if err != nil {
			return err
		}
		r.clients = append(r.clients, nodeClient)
	}
	r.printResult("%d node and %d controller processes in %d regions, %s apart: ready in %.1f s",
		len(r.state.Nodes), len(r.state.Controllers), len(r.state.Regions), devcluster.DefaultRegionRoundTrip, time.Since(startTime).Seconds())
	r.emptyClusterBytes, err = r.measureAllocatedBytes()
	return err
}
