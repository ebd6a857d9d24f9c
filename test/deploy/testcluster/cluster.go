// Package testcluster deploys a cluster for a test as docs/deployment.md does: `coralreel init` on a
// topology file, a format step, and one `coralreel node` or `coralreel controller` process each.
// The cluster has no delay between its regions. It needs Linux.
package testcluster

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

const (
	portsPerProcess    = 3
	defaultStripeWidth = 3
	waitTimeout        = 90 * time.Second
	pollInterval       = 50 * time.Millisecond
)

// Options describe a cluster. The zero value is valid.
type Options struct {
	// Settings are TOML lines for the [settings] table.
	Settings []string
	// StripeWidth is also the number of nodes per region. The default is 3.
	StripeWidth int
	// HasTLS keeps the default of init, TLS under the cluster's CA. Otherwise the topology says plaintext = true.
	HasTLS bool
	// SuppliesCertificate, with HasTLS, gives the public listeners a certificate of the PrivateCA.
	SuppliesCertificate bool
	// Host and BasePort fix the addresses. By default they are 127.0.0.1 and a free block.
	Host     string
	BasePort int
	// Executable is the initial value of Cluster.Executable.
	Executable string
	// PredatesTLS is for release 0.1.0, which rejects the plaintext key and CORALREEL_CA_FILE.
	PredatesTLS bool
	// InitArguments are further arguments of `coralreel init`.
	InitArguments []string
}

// Cluster is a deployment in a temporary directory, whose processes end with the test.
type Cluster struct {
	// Directory holds topology.toml, deployment/ (the output of init), data/NAME/ and NAME.log.
	Directory          string
	Nodes, Controllers []*Process
	PrivateCA          *PrivateCA
	Client             *http.Client
	// Executable runs the later commands and processes. Empty means this tree's.
	Executable string

	t        *testing.T
	options  Options
	nextPort int
}

// RunTests is the body of TestMain. It keeps the executable, which the first test builds, until the last one ends.
func RunTests(m *testing.M) {
	defer os.RemoveAll(filepath.Dir(getExecutablePath()))
	m.Run()
}

func getExecutablePath() string {
	return filepath.Join(os.TempDir(), "coralreel-testcluster-"+strconv.Itoa(os.Getpid()), "coralreel")
}

// GetSourcePath returns the absolute form of a path in the repository.
func GetSourcePath(relativePath string) string {
	_, thisFile, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(thisFile), "..", "..", "..", relativePath)
}

var buildMutex sync.Mutex // Parallel tests share the executable.

func buildExecutable(t *testing.T) {
	buildMutex.Lock()
	defer buildMutex.Unlock()
	if _, err := os.Stat(getExecutablePath()); err == nil {
		return
	}
	// Listing the sources makes `go test` discard its cached result when one of them changes.
	for _, directory := range []string{"client", "cmd", "internal"} {
		Require(t, filepath.WalkDir(GetSourcePath(directory), func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", getExecutablePath(),
		GetSourcePath("cmd/coralreel")).CombinedOutput(); err != nil {
		t.Fatalf("build coralreel: %v\n%s", err, output)
	}
}

// New describes a cluster with 3 controllers, and neither provisions nor starts it.
func New(t *testing.T, options Options) *Cluster {
	buildExecutable(t)
	options.Host, options.StripeWidth = cmp.Or(options.Host, loopbackHost), cmp.Or(options.StripeWidth, defaultStripeWidth)
	cluster := &Cluster{Directory: t.TempDir(), t: t, options: options, nextPort: reservePorts(t, options.Host, options.BasePort, portsPerBlock)}
	cluster.Executable = options.Executable
	cluster.PrivateCA = newPrivateCA(t, t.TempDir())
	cluster.Client = cluster.NewClient()
	for _, region := range getRegions() {
		cluster.AppendController(region+"-controller", region)
		for index := range options.StripeWidth {
			cluster.AppendNode(fmt.Sprintf("%s-%d", region, index), region)
		}
	}
	return cluster
}

// Deploy returns a new cluster that accepts uploads and has a controller quorum.
func Deploy(t *testing.T, options Options) *Cluster {
	cluster := New(t, options)
	cluster.WriteTopology()
	cluster.Run(append([]string{"init", "topology.toml"}, options.InitArguments...)...)
	for _, process := range cluster.GetProcesses() {
		process.Format("--initialize")
	}
	cluster.Start(cluster.GetProcesses()...)
	cluster.WaitUntilHealthy()
	return cluster
}

func getRegions() []string { return []string{"east", "central", "west"} }

// AllocateAddress returns an unused address in the cluster's block of ports.
func (cluster *Cluster) AllocateAddress() string {
	cluster.nextPort++
	return net.JoinHostPort(cluster.options.Host, strconv.Itoa(cluster.nextPort-1))
}

// AppendNode adds a node to Nodes, and so to the next WriteTopology.
func (cluster *Cluster) AppendNode(name, region string) *Process {
	node := cluster.newProcess("node", name, region)
	cluster.Nodes = append(cluster.Nodes, node)
	return node
}

// AppendController adds a controller to Controllers, and so to the next WriteTopology.
func (cluster *Cluster) AppendController(name, region string) *Process {
	controller := cluster.newProcess("controller", name, region)
	cluster.Controllers = append(cluster.Controllers, controller)
	return controller
}

// GetProcesses returns the controllers and the nodes.
func (cluster *Cluster) GetProcesses() []*Process {
	return slices.Concat(cluster.Controllers, cluster.Nodes)
}

// WriteTopology writes topology.toml. Its data directories are relative, so Directory can be moved.
func (cluster *Cluster) WriteTopology() {
	lines := append([]string{"[settings]", fmt.Sprint("stripe.width = ", cluster.options.StripeWidth)}, cluster.options.Settings...)
	if !cluster.options.HasTLS && !cluster.options.PredatesTLS {
		lines = slices.Insert(lines, 0, "plaintext = true")
	}
	if cluster.options.SuppliesCertificate {
		for _, key := range []string{"http.tls_certificate_file", "http.tls_key_file"} {
			lines = append(lines, fmt.Sprintf("%s = %q", key, cluster.PrivateCA.ServerPath))
		}
	}
	for _, region := range getRegions() {
		lines = append(lines, "[[regions]]", fmt.Sprintf("name = %q", region))
		for _, process := range cluster.GetProcesses() {
			if process.Region == region {
				lines = append(lines, process.formatTopologyEntry()...)
			}
		}
	}
	Require(cluster.t, os.WriteFile(filepath.Join(cluster.Directory, "topology.toml"), []byte(strings.Join(lines, "\n")+"\n"), 0o600))
}

// GetToken returns the current "admin" or "upload" token, or nothing before init.
func (cluster *Cluster) GetToken(kind string) string {
	tokens, _ := os.ReadFile(filepath.Join(cluster.Directory, "deployment", "authority", kind+".tokens"))
	token, _, _ := strings.Cut(string(tokens), "\n")
	return token
}

// GetCAPath returns the file with the certificates of the cluster's CA.
func (cluster *Cluster) GetCAPath() string {
	return filepath.Join(cluster.Directory, "deployment", "authority", "ca.crt")
}

// NewCommand returns a coralreel command in an operator's environment, which addresses this cluster.
func (cluster *Cluster) NewCommand(arguments ...string) *exec.Cmd {
	var endpoints []string
	for _, node := range cluster.Nodes {
		endpoints = append(endpoints, node.URL)
	}
	command := exec.Command(cmp.Or(cluster.Executable, getExecutablePath()), arguments...)
	command.Dir = cluster.Directory
	command.Env = []string{
		"CORALREEL_ENDPOINT=" + strings.Join(endpoints, ","), "CORALREEL_TOKEN=" + cluster.GetToken("admin"),
		"SSL_CERT_DIR=" + filepath.Dir(cluster.PrivateCA.CertificatePath), // The PrivateCA stands for a CA of the system.
	}
	if !cluster.options.PredatesTLS {
		command.Env = append(command.Env, "CORALREEL_CA_FILE="+cluster.GetCAPath())
	}
	return command
}

// TryRun runs a coralreel command and returns its stdout. The error includes its stderr.
func (cluster *Cluster) TryRun(arguments ...string) (string, error) {
	var stderr bytes.Buffer
	command := cluster.NewCommand(arguments...)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("coralreel %s: %w: %s", strings.Join(arguments, " "), err, &stderr)
	}
	return strings.TrimSpace(string(output)), err
}

// Run is TryRun for a command that must succeed.
func (cluster *Cluster) Run(arguments ...string) string {
	cluster.t.Helper()
	output, err := cluster.TryRun(arguments...)
	Require(cluster.t, err)
	return output
}

// Require ends the test if err is not nil.
func Require(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// WaitUntil polls check until it returns nil, and ends the test after waitTimeout.
func WaitUntil(t testing.TB, condition string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("timeout=%v while waiting until %s: %v", waitTimeout, condition, err)
		}
		time.Sleep(pollInterval)
	}
}
