package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/coralreel/coralreel/internal/control/provision"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/diskfault"
	"github.com/coralreel/coralreel/internal/tools/devcluster/netsim"
)

// Defaults of `coralreel dev up`.
const (
	DefaultNodesPerRegion       = 10
	DefaultControllersPerRegion = 1
	DefaultBasePort             = 7000
	DefaultRegionRoundTrip      = 80 * time.Millisecond
)

// Longer than the default http.drain_period, so that nodes can stop gracefully.
const shutdownGracePeriod = 6 * time.Second

// errGatewayStart leaves the nodes running, because the remedy may be `coralreel-s3 rebuild`, which needs them.
var errGatewayStart = errors.New("the nodes run until 'coralreel dev down', but the S3 gateways did not start")

// Options describes the cluster that Up starts. The counts, the base port, the
// round trip, the bandwidth, the authority and TLS apply only when the cluster is created.
type Options struct {
	Directory            string           // empty: DefaultDirectory
	Executable           string           // the coralreel binary; empty: this process's
	NodesPerRegion       int              // 0: DefaultNodesPerRegion
	ControllersPerRegion int              // 0: DefaultControllersPerRegion
	CapacityDiskCount    int              // per node; 0: one
	BasePort             int              // 0: any free range
	RegionRoundTrip      time.Duration    // 0: no delay
	RegionBandwidth      netsim.Bandwidth // 0: unlimited
	AuthorityDirectory   string           // reused for its cluster key; empty: a new key
	UsesTLS              bool             // on the public listeners, under the cluster's CA
	Settings             []string         // KEY=VALUE; stored, and layered over those stored before
	S3                   S3Options
}

// Up creates or reopens the cluster in options.Directory, starts or resumes
// every process, ends every cut and disk fault, and returns once uploads succeed in every
// region. If the cluster does not become ready, Up stops it and keeps its logs.
func Up(ctx context.Context, options Options) (*Cluster, error) {
	settings, err := parseSettings(options.Settings)
	if err != nil {
		return nil, err
	}
	c, err := prepareDirectory(options)
	if err != nil {
		return nil, err
	}
	var portReservation []io.Closer
	defer func() { closeAll(portReservation) }()
	err = c.withLock(ctx, clusterLockName, func() (err error) {
		if _, err = c.readManifest(); errors.Is(err, fs.ErrNotExist) {
			portReservation, err = c.createDeployment(options, settings)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	var restoreS3Options func(*manifest) error
	err = c.updateManifest(ctx, func(m *manifest) error {
		restoreS3Options = c.saveS3Options(ctx, m)
		return c.applyS3Options(ctx, m, options.S3)
	})
	if err != nil {
		return nil, err
	}
	if err := c.updateManifest(ctx, func(m *manifest) error { return c.applySettings(ctx, m, settings) }); err != nil {
		return nil, err
	}
	if err := c.startAll(ctx); errors.Is(err, errGatewayStart) && ctx.Err() == nil {
		return nil, errors.Join(err, c.updateManifest(ctx, restoreS3Options))
	} else if err != nil {
		ctx := context.WithoutCancel(ctx)
		return nil, errors.Join(err, c.updateManifest(ctx, func(m *manifest) error { return c.killProcesses(ctx, m.Processes) }))
	}
	return c, nil
}

// parseSettings layers overrides over the environment, and rejects the keys that the local cluster assigns.
func parseSettings(overrides []string) (config.Values, error) {
	environmentValues, err := config.ParseEnvironment(os.Environ())
	if err != nil {
		return nil, err
	}
	overrideValues, err := config.ParseOverrides(overrides)
	if err != nil {
		return nil, err
	}
	settings := config.Merge(environmentValues, overrideValues)
	assignedSuffixes := []string{"name", "_address", "_directory", "_directories", "_file"}
	for key := range settings {
		if slices.ContainsFunc(assignedSuffixes, func(suffix string) bool { return strings.HasSuffix(key, suffix) }) {
			return nil, fmt.Errorf("%s cannot be set: a local cluster assigns the names, addresses and paths of its processes", key)
		}
	}
	return settings, nil
}

func prepareDirectory(options Options) (*Cluster, error) {
	directory, err := filepath.Abs(cmp.Or(options.Directory, DefaultDirectory))
	if err != nil {
		return nil, err
	}
	executable, err := resolveExecutable(options.Executable)
	if err != nil {
		return nil, fmt.Errorf("find the coralreel executable: %w", err)
	}
	c := &Cluster{layout: layout(directory), executable: executable}
	return c, errors.Join(os.MkdirAll(c.layout.getPath("run"), 0o755), os.MkdirAll(c.layout.getPath("logs"), 0o755))
}

func resolveExecutable(name string) (string, error) {
	if name == "" {
		return os.Executable()
	}
	path, err := exec.LookPath(name)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

// createDeployment provisions a new cluster. The caller closes portReservation once the processes listen.
func (c *Cluster) createDeployment(options Options, settings config.Values) (portReservation []io.Closer, err error) {
	options.NodesPerRegion = cmp.Or(options.NodesPerRegion, DefaultNodesPerRegion)
	options.ControllersPerRegion = cmp.Or(options.ControllersPerRegion, DefaultControllersPerRegion)
	if err := validateShape(options, getStripeWidth(settings)); err != nil {
		return nil, err
	}
	if _, err := mergeS3Options(nil, options.S3); err != nil {
		return nil, err
	}
	var descriptorLimit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptorLimit); err != nil {
		return nil, fmt.Errorf("read the file descriptor limit: %w", err)
	}
	basePort, simulatorCount := options.BasePort, countSimulators(options.NodesPerRegion, descriptorLimit.Max)
	processCount := len(regionNames)*(options.NodesPerRegion+options.ControllersPerRegion) + simulatorCount + options.S3.GatewayCount
	if basePort == 0 {
		if basePort, portReservation, err = reserveBasePort(processCount); err != nil {
			return nil, err
		}
	} else if err := checkPortRange(basePort, basePort+processCount*portsPerProcess); err != nil {
		return nil, fmt.Errorf("%w; choose another --base-port", err)
	}
	m := newManifest(options, basePort, simulatorCount)
	m.Executable, m.Settings = c.executable, settings
	if _, err := provision.CreateCluster(m.buildTopology(), c.layout.getDeploymentDirectory(), options.AuthorityDirectory); err != nil {
		return portReservation, err
	}
	if m.UsesTLS {
		if err := c.issueCertificate(); err != nil {
			return portReservation, err
		}
	}
	return portReservation, c.saveManifest(m)
}

func validateShape(options Options, stripeWidth int) error {
	switch {
	case options.NodesPerRegion < stripeWidth:
		return fmt.Errorf("--nodes-per-region=%d is below stripe.width=%d: add nodes, or pass --set stripe.width=N with N of at least 3",
			options.NodesPerRegion, stripeWidth)
	case options.ControllersPerRegion < 1:
		return fmt.Errorf("--controllers-per-region=%d: expected at least 1", options.ControllersPerRegion)
	case options.CapacityDiskCount < 0 || options.CapacityDiskCount >= diskfault.MaxDiskCount:
		return fmt.Errorf("--capacity-disks=%d: expected 1 to %d", options.CapacityDiskCount, diskfault.MaxDiskCount-1)
	case options.RegionRoundTrip < 0:
		return fmt.Errorf("--region-rtt=%s: expected at least 0s", options.RegionRoundTrip)
	default:
		return nil
	}
}

func getStripeWidth(validSettings config.Values) int {
	configuration := config.Default()
	_ = configuration.Apply(validSettings, "")
	return configuration.Stripe.Width
}

// applySettings stores new settings. If they change anything, it stops the processes that run with the old ones.
func (c *Cluster) applySettings(ctx context.Context, m *manifest, settings config.Values) error {
	merged := config.Merge(m.Settings, settings)
	if storedWidth, newWidth := getStripeWidth(m.Settings), getStripeWidth(merged); newWidth != storedWidth {
		return fmt.Errorf("stripe.width=%d differs from %d, with which the cluster in %q was created: "+
			"omit the setting, and raise the width with `coralreel cluster set`", newWidth, storedWidth, c.layout)
	}
	if maps.Equal(merged, m.Settings) {
		return nil
	}
	m.Settings = merged
	return c.stopAll(ctx, m)
}

func (c *Cluster) startAll(ctx context.Context) error {
	var processes []*process
	err := c.updateManifest(ctx, func(m *manifest) error {
		m.Cuts, processes = netsim.Cuts{}, selectMembers(m.Processes)
		if err := c.clearDiskFaults(processes); err != nil {
			return err
		}
		if _, err := c.signalProcesses(processes, syscall.SIGCONT); err != nil {
			return err
		}
		if err := c.applyNetwork(ctx, m); err != nil {
			return err
		}
		// Controllers start first, so that their election overlaps the start of the nodes.
		if err := c.startProcesses(ctx, m, selectKind(processes, kindController)); err != nil {
			return err
		}
		return c.startCells(ctx, m)
	})
	if err != nil {
		return err
	}
	if err := c.waitUntilServing(ctx, selectKind(processes, kindNode, kindController, kindSimulator)); err != nil {
		return err
	}
	if err := c.waitUntilSynced(ctx, selectKind(processes, kindNode)); err != nil {
		return err
	}
	if err := c.probeRegions(ctx, selectKind(processes, kindNode)); err != nil {
		return err
	}
	if err := c.startGateways(ctx, selectKind(processes, kindGateway)); err != nil {
		return fmt.Errorf("%w: %w", errGatewayStart, err)
	}
	return c.updateManifest(ctx, func(*manifest) error { return c.checkRunning(processes) })
}

// Down stops every process, paused ones included, and keeps the data.
func (c *Cluster) Down(ctx context.Context) error {
	return c.updateManifest(ctx, func(m *manifest) error { return c.stopAll(ctx, m) })
}

// stopAll gives the nodes time to shut down gracefully, and then kills what remains.
func (c *Cluster) stopAll(ctx context.Context, m *manifest) error {
	nodes := selectKind(m.Processes, kindNode, kindGateway)
	_, terminateErr := c.signalProcesses(nodes, syscall.SIGTERM)
	_, resumeErr := c.signalProcesses(nodes, syscall.SIGCONT)
	_ = c.waitUntilStopped(ctx, nodes, shutdownGracePeriod)
	return errors.Join(terminateErr, resumeErr, c.killProcesses(context.WithoutCancel(ctx), m.Processes))
}
