//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/congestion"
	"github.com/coralreel/coralreel/internal/platform/secrets"
)

const (
	regionCount     = 3
	regionNodeCount = 10
	nodeCount       = regionCount * regionNodeCount

	// identityVariable makes a process a node. Its value is an identity in JSON.
	identityVariable = "FLOOR_NODE"
	// listenerDescriptor is the first of exec.Cmd.ExtraFiles.
	listenerDescriptor = 3
	certificateName    = "floor"
)

type identity struct {
	Index                int
	Addresses            []string // Of the nodes before Index.
	CredentialsDirectory string
}

// cluster is the node processes, as the generator's process sees them.
type cluster struct {
	addresses   []string
	processes   []*exec.Cmd
	credentials *secrets.Credentials
}

// avoidPacing selects the congestion control that the product uses inside a region.
func avoidPacing(_, _ string, socket syscall.RawConn) error {
	congestion.AvoidPacing(socket)
	return nil
}

func (cluster *cluster) startNodes(directory, cores string, arguments []string) error {
	authority, err := secrets.CreateAuthority(filepath.Join(directory, "authority"))
	if err != nil {
		return err
	}
	credentialsDirectory := filepath.Join(directory, "credentials")
	if err := authority.IssueCredentials(certificateName, credentialsDirectory); err != nil {
		return err
	}
	cluster.credentials, err = secrets.LoadCredentials(credentialsDirectory)
	if err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	commandLine := append([]string{executable}, arguments...)
	if os.Getenv("SCHED_BATCH") != "" {
		commandLine = append([]string{"chrt", "-b", "0"}, commandLine...)
	}
	if cores != "" {
		commandLine = append([]string{"taskset", "-c", cores}, commandLine...)
	}
	for index := range nodeCount {
		self := identity{Index: index, Addresses: cluster.addresses, CredentialsDirectory: credentialsDirectory}
		if err := cluster.startNode(self, commandLine); err != nil {
			return fmt.Errorf("start node: index=%d: %w", index, err)
		}
	}
	return nil
}

func (cluster *cluster) startNode(self identity, commandLine []string) error {
	encodedIdentity, err := json.Marshal(self)
	if err != nil {
		return err
	}
	listenConfig := net.ListenConfig{Control: avoidPacing}
	listenConfig.SetMultipathTCP(false)
	listener, err := listenConfig.Listen(context.Background(), "tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	listenerFile, err := listener.(*net.TCPListener).File()
	if err != nil {
		return err
	}
	defer listenerFile.Close()
	process := exec.Command(commandLine[0], commandLine[1:]...)
	process.Env = append(os.Environ(), identityVariable+"="+string(encodedIdentity))
	process.ExtraFiles = []*os.File{listenerFile}
	process.Stderr = os.Stderr
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := process.Start(); err != nil {
		return err
	}
	cluster.processes = append(cluster.processes, process)
	cluster.addresses = append(cluster.addresses, listener.Addr().String())
	return nil
}

func (cluster *cluster) stopNodes() {
	for _, process := range cluster.processes {
		_ = process.Process.Kill() // It fails only if the process has exited.
	}
	for _, process := range cluster.processes {
		_ = process.Wait() // It reports the signal.
	}
}

// readCPUTime returns the sum of the nodes' user and system time.
func (cluster *cluster) readCPUTime() (total time.Duration, err error) {
	for _, process := range cluster.processes {
		clockID := int32(^process.Process.Pid<<3 | 2) // As clock_getcpuclockid(3) computes it.
		var used unix.Timespec
		if err := unix.ClockGettime(clockID, &used); err != nil {
			return 0, fmt.Errorf("read CPU time: pid=%d: %w", process.Process.Pid, err)
		}
		total += time.Duration(used.Nano())
	}
	return total, nil
}
