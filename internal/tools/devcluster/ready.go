package devcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/tools/devcluster/netsim"
)

const (
	startTimeout          = 3 * time.Minute
	maxConcurrentRequests = 32
	// maxConcurrentScrapes is low, because a scrape takes milliseconds from the nodes that it waits for.
	maxConcurrentScrapes = 2
	logExcerptLineCount  = 5
	maxReportedExitCount = 3
)

// ErrExited marks a process that ended while it was expected to start.
var ErrExited = errors.New("process exited")

// waitUntilServing waits for all of processes, even if some exit.
func (c *Cluster) waitUntilServing(ctx context.Context, processes []*process) error {
	var mutex sync.Mutex
	var exited []*process
	err := forEachProcess(ctx, processes, maxConcurrentRequests, func(ctx context.Context, p *process) error {
		return retryUntilSuccess(ctx, startTimeout, func(ctx context.Context) error {
			if !c.isRunning(p) {
				mutex.Lock()
				defer mutex.Unlock()
				exited = append(exited, p)
			} else if err := c.checkServing(ctx, p); err != nil {
				return fmt.Errorf("%s is not serving (log: %s): %w", p.Name, c.layout.getLogPath(p), err)
			}
			return nil
		})
	})
	return errors.Join(err, c.describeExits(exited))
}

// waitUntilSynced waits until each of nodes serves all its groups, for which it must have reached its peers.
func (c *Cluster) waitUntilSynced(ctx context.Context, nodes []*process) error {
	return forEachProcess(ctx, nodes, maxConcurrentScrapes, func(ctx context.Context, node *process) error {
		return retryUntilSuccess(ctx, startTimeout, func(ctx context.Context) error {
			if err := c.checkRunning([]*process{node}); err != nil {
				return permanentError{err}
			}
			metrics, err := sendRequest(ctx, httputil.Request{Endpoint: node.getAdminURL(), Path: "/metrics"})
			if err == nil && !strings.Contains(string(metrics), "\ncoralreel_unready_groups 0\n") {
				return fmt.Errorf("%s has groups that it does not serve yet (log: %s)", node.Name, c.layout.getLogPath(node))
			}
			return err
		})
	})
}

func (c *Cluster) checkServing(ctx context.Context, p *process) error {
	switch p.Kind {
	case kindNode, kindGateway:
		_, err := sendRequest(ctx, httputil.Request{Endpoint: p.getAdminURL(), Path: "/metrics"})
		return err
	case kindController:
		// A controller listens before it formats, and its FormatFlag must be cleared when the command returns.
		if isEmptyDirectory(c.layout.getDataDirectories(p)[0]) {
			return errors.New("its data directory is empty")
		}
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", p.getAddress(controllerRPCOffset))
		if err != nil {
			return err
		}
		return connection.Close()
	default:
		err := netsim.Reload(ctx, p.getAddress(simulatorControlOffset))
		if errors.Is(err, netsim.ErrRejected) {
			return permanentError{err}
		}
		return err
	}
}

func (c *Cluster) checkRunning(processes []*process) error {
	return c.describeExits(c.selectStopped(processes))
}

// describeExits returns an error with the last log lines of the first few processes, or nil for none.
func (c *Cluster) describeExits(processes []*process) error {
	var failures []error
	for index, p := range processes {
		if index == maxReportedExitCount {
			failures = append(failures, fmt.Errorf("%d more processes exited", len(processes)-index))
			break
		}
		log, _ := os.ReadFile(c.layout.getLogPath(p))
		lines := strings.Split(strings.TrimSpace(string(log)), "\n")
		excerpt := strings.Join(lines[max(0, len(lines)-logExcerptLineCount):], "\n    ")
		failures = append(failures, fmt.Errorf("%s: %w; %s ends with:\n    %s", p.Name, ErrExited, c.layout.getLogPath(p), excerpt))
	}
	return errors.Join(failures...)
}
