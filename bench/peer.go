//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/tools/loadgen"
	"github.com/coralreel/coralreel/internal/tools/loadgen/affinity"
)

// The peers' ports, as offsets from the base port. Coralreel takes those below.
const (
	portSendfile = 980 + iota
	portNginx
	portMinIO
	portSeaweedVolume
	portSeaweedMaster
	portSeaweedMasterRPC
	portSeaweedVolumeRPC
	// A volume server reads the shards for a decode through gRPC, which works only at this default offset.
	portSeaweedDecodingRPC = portSeaweedVolume + 10_000
)

const (
	startTimeout          = time.Minute
	startPollInterval     = 100 * time.Millisecond
	stopTimeout           = 10 * time.Second
	peerUploadConcurrency = 16
)

// peer is another system, running as one node with one copy of each video.
type peer struct {
	*comparison
	entry
	usesTLS   bool
	directory string
	library   *loadgen.Library
	target    loadgen.Target
	processes []*exec.Cmd
}

// pathProtocol stores and serves a video at a path that the client chooses.
type pathProtocol struct {
	prefix, suffix, uploadQuery string
}

// AppendReadPath uses the index plus one, because SeaweedFS reserves key 0.
func (protocol pathProtocol) AppendReadPath(buffer []byte, video *loadgen.Video) []byte {
	return fmt.Appendf(buffer, "%s%016x%s", protocol.prefix, video.Index+1, protocol.suffix)
}

func (protocol pathProtocol) GetUploadRequest(video *loadgen.Video) (method, path string) {
	return http.MethodPut, string(protocol.AppendReadPath(nil, video)) + protocol.uploadQuery
}

func (pathProtocol) ParseUploadResponse([]byte) (videoid.ID, error) { return videoid.ID{}, nil }

func (p *peer) getPort(offset int) string {
	if p.systemName == systemSeaweedFSDegraded { // It runs beside the healthy one.
		offset += 10
	}
	return strconv.Itoa(p.basePort + offset)
}

func (p *peer) getAddress(offset int) string { return "127.0.0.1:" + p.getPort(offset) }

func (p *peer) getURL(offset int) string {
	if p.usesTLS && offset != portSeaweedMaster {
		return "https://" + p.getAddress(offset)
	}
	return "http://" + p.getAddress(offset)
}

func (p *peer) setTarget(portOffset int, protocol pathProtocol) {
	p.target = loadgen.Target{Nodes: []loadgen.Node{{Name: "peer", Region: "local", URL: p.getURL(portOffset)}}, Protocol: protocol}
}

// startProcess starts a program on the server cores, so that it sizes its thread pools for them.
// It first checks that its ports are free, so that no request can reach another program.
func (p *peer) startProcess(portOffsets []int, environment []string, arguments ...string) error {
	for _, offset := range portOffsets {
		listener, err := net.Listen("tcp", p.getAddress(offset))
		if err != nil {
			return fmt.Errorf("%w; choose another --base-port", err)
		}
		_ = listener.Close()
	}
	logFile, err := os.OpenFile(filepath.Join(p.directory, "output.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	process := exec.Command("taskset", slices.Concat([]string{"--cpu-list", affinity.FormatCores(p.serverCores)}, arguments)...)
	process.Dir, process.Stdout, process.Stderr = p.directory, logFile, logFile
	process.Env = append([]string{"PATH=" + os.Getenv("PATH"), "HOME=" + p.directory}, environment...)
	if err := process.Start(); err != nil {
		return err
	}
	p.processes = append(p.processes, process)
	return nil
}

// waitUntilOK polls url until it answers 200.
func waitUntilOK(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	for {
		response, err := http.DefaultClient.Do(request)
		if err == nil {
			if _ = response.Body.Close(); response.StatusCode == http.StatusOK {
				return nil
			}
			err = fmt.Errorf("status=%d", response.StatusCode)
		}
		select {
		case <-time.After(startPollInterval):
		case <-ctx.Done():
			return fmt.Errorf("wait for url=%s: %w", url, err)
		}
	}
}

// waitUntilReadable waits until the library's first video is served.
func (p *peer) waitUntilReadable(ctx context.Context) error {
	return waitUntilOK(ctx, string(p.target.Protocol.AppendReadPath([]byte(p.target.Nodes[0].URL), &p.library.Videos[0])))
}

func (p *peer) uploadLibrary(ctx context.Context) error {
	return loadgen.Batch{Target: p.target, Library: p.library, Concurrency: peerUploadConcurrency, Logger: p.logger}.UploadVideos(ctx)
}

// listProcessIDs includes children, such as nginx's workers.
func (p *peer) listProcessIDs() (map[string]int, error) {
	allProcesses, err := procfs.AllProcs()
	if err != nil {
		return nil, err
	}
	processIDs := map[string]int{}
	for _, candidate := range allProcesses {
		stat, err := candidate.Stat() // fails for a process that has just exited
		if err == nil && slices.ContainsFunc(p.processes, func(started *exec.Cmd) bool {
			return stat.PID == started.Process.Pid || stat.PPID == started.Process.Pid
		}) {
			processIDs[fmt.Sprintf("%s-%d", stat.Comm, stat.PID)] = stat.PID
		}
	}
	return processIDs, nil
}

func (p *peer) pinProcesses(cores []int) error {
	processIDs, err := p.listProcessIDs()
	for _, processID := range processIDs {
		err = errors.Join(err, affinity.SetCores(processID, cores))
	}
	return err
}

// runWorkload fails no node: a peer has only one.
func (p *peer) runWorkload(ctx context.Context, options loadgen.Options, _ bool) (result *loadgen.Result, err error) {
	options.Target = p.target
	if options.Target.ProcessIDs, err = p.listProcessIDs(); err != nil {
		return nil, err
	}
	if err := p.pinProcesses(p.serverCores); err != nil {
		return nil, err
	}
	result, err = loadgen.Run(ctx, options)
	return result, errors.Join(err, p.pinProcesses(p.clientCores))
}

func (p *peer) stopLastProcess() {
	process := p.processes[len(p.processes)-1]
	p.processes = p.processes[:len(p.processes)-1]
	_ = process.Process.Signal(syscall.SIGTERM) // fails if it has exited
	killTimer := time.AfterFunc(stopTimeout, func() { _ = process.Process.Kill() })
	defer killTimer.Stop()
	_ = process.Wait() // reports the signal
}

func (p *peer) stopServer() error {
	for len(p.processes) > 0 {
		p.stopLastProcess()
	}
	return nil
}
