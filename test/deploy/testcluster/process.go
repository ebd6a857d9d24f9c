package testcluster

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

const maxReportedLogBytes = 1500

// Process is a node or a controller, running or not.
type Process struct {
	Name, Region string
	// Address, AdminAddress and the URLs are valid for a node.
	Address, AdminAddress, RPCAddress string
	URL, AdminURL                     string
	// ConfigDirectory is the process's part of the output of init. DataDirectory holds its disks.
	ConfigDirectory, DataDirectory string
	// ExtraArguments are appended to the command line at every start.
	ExtraArguments []string
	// Arguments, if set, replace that command line.
	Arguments []string

	cluster *Cluster
	role    string
	port    int
	command *exec.Cmd // nil while stopped
}

func (cluster *Cluster) newProcess(role, name, region string) *Process {
	process := &Process{
		Name: name, Region: region, cluster: cluster, role: role,
		ConfigDirectory: filepath.Join(cluster.Directory, "deployment", role+"s", name),
		DataDirectory:   filepath.Join(cluster.Directory, "data", name),
	}
	process.ChangePorts()
	cluster.t.Cleanup(func() {
		process.Kill()
		if log := process.ReadLog(); cluster.t.Failed() && log != "" {
			cluster.t.Logf("end of the log of %s:\n%s", name, log[max(0, len(log)-maxReportedLogBytes):])
		}
	})
	return process
}

// ChangePorts gives the process unused ports in the next WriteTopology.
func (process *Process) ChangePorts() {
	cluster := process.cluster
	process.port = cluster.nextPort
	var addresses [portsPerProcess]string
	for index := range addresses {
		addresses[index] = cluster.AllocateAddress()
	}
	process.Address, process.AdminAddress, process.RPCAddress = addresses[0], addresses[1], addresses[2]
	if process.role == "controller" {
		process.RPCAddress = addresses[0]
	}
	scheme := "http://"
	if cluster.options.HasTLS {
		scheme = "https://"
	}
	process.URL, process.AdminURL = scheme+process.Address, scheme+process.AdminAddress
}

func (process *Process) formatTopologyEntry() []string {
	dataDirectory := "../../../data/" + process.Name
	lines := []string{
		"[[regions." + process.role + "s]]",
		fmt.Sprintf("name = %q\nhost = %q\nport = %d", process.Name, process.cluster.options.Host, process.port),
		fmt.Sprintf("settings.network.listen_address = %q", process.RPCAddress),
	}
	if process.role == "controller" {
		return append(lines, fmt.Sprintf("settings.controller.peer_listen_address = %q\ndata_directory = %q", process.AdminAddress,
			dataDirectory),
			fmt.Sprintf("settings.controller.metrics_listen_address = \"%s:%d\"", process.cluster.options.Host, process.port+2))
	}
	return append(lines,
		fmt.Sprintf("settings.http.listen_address = %q\nsettings.admin.listen_address = %q", process.Address, process.AdminAddress),
		fmt.Sprintf("machine = %q\nfast_directories = [%q]\ncapacity_directories = [%q]", process.Name, dataDirectory+"/fast",
			dataDirectory+"/capacity"))
}

// GetArguments returns the command line of the process's systemd unit.
func (process *Process) GetArguments() []string {
	if process.Arguments != nil {
		return process.Arguments
	}
	return append([]string{process.role, "--config", filepath.Join(process.ConfigDirectory, "coralreel.toml")}, process.ExtraArguments...)
}

// Format runs the unit that formats with flag, which is --initialize or --replace.
func (process *Process) Format(flag string) {
	process.cluster.t.Helper()
	process.cluster.Run(append(process.GetArguments(), flag, "--format-only")...)
}

// Start starts processes together, and waits until each one listens.
func (cluster *Cluster) Start(processes ...*Process) {
	cluster.t.Helper()
	for _, process := range processes {
		process.command = cluster.NewCommand(process.GetArguments()...)
		StartCommand(cluster.t, process.command, process.getLogPath())
	}
	for _, process := range processes {
		WaitUntil(cluster.t, process.Name+" listens", func() error {
			if process.role == "controller" {
				return CheckListening(process.RPCAddress)
			}
			_, err := cluster.TrySend(Request{Method: http.MethodGet, URL: process.URL + "/healthz"}, http.StatusOK)
			return err
		})
	}
}

// StartCommand starts a command whose output is appended to logPath, and which ends with the test process.
func StartCommand(t *testing.T, command *exec.Cmd, logPath string) {
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	Require(t, err)
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = newProcessAttributes()
	Require(t, command.Start())
}

// CheckListening returns nil if address accepts a TCP connection.
func CheckListening(address string) error {
	connection, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	return connection.Close()
}

// Stop sends SIGTERM to processes together, and requires each to exit with code 0.
func (cluster *Cluster) Stop(processes ...*Process) {
	cluster.t.Helper()
	for _, process := range processes {
		process.SendSignal(syscall.SIGTERM)
	}
	for _, process := range processes {
		err := process.command.Wait()
		if process.command = nil; err != nil {
			cluster.t.Fatalf("stop %s: %v", process.Name, err)
		}
	}
}

// Kill ends the process with SIGKILL, if it is running.
func (process *Process) Kill() {
	if process.command != nil {
		process.SendSignal(syscall.SIGKILL)
		_ = process.command.Wait() // It reports the signal.
		process.command = nil
	}
}

// SendSignal signals the running process.
func (process *Process) SendSignal(signal syscall.Signal) {
	Require(process.cluster.t, process.command.Process.Signal(signal))
	if signal == syscall.SIGSTOP {
		WaitUntilStopped(process.cluster.t, process.command.Process.Pid)
	}
}

// WaitUntilStopped waits for the effect of SIGSTOP. Until the thread that takes the signal runs, the others do.
func WaitUntilStopped(t testing.TB, pid int) {
	WaitUntil(t, "the process has stopped", func() error {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		if err == nil && !strings.Contains(string(status), "(stopped)") {
			return fmt.Errorf("pid=%d runs", pid)
		}
		return err
	})
}

// Reload sends SIGHUP, and waits until the process has logged its success.
func (process *Process) Reload() {
	offset := len(process.ReadLog())
	process.SendSignal(syscall.SIGHUP)
	WaitUntil(process.cluster.t, process.Name+" has reloaded", func() error {
		if log := process.ReadLog()[offset:]; !strings.Contains(log, "reloaded certificates and tokens") {
			return fmt.Errorf("log=%q", log)
		}
		return nil
	})
}

func (process *Process) getLogPath() string {
	return filepath.Join(process.cluster.Directory, process.Name+".log")
}

// ReadLog returns the output of all runs of the process.
func (process *Process) ReadLog() string {
	log, _ := os.ReadFile(process.getLogPath())
	return string(log)
}
