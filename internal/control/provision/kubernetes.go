package provision

import (
	"errors"
	"fmt"
	"net"
	"path"
	"regexp"
	"strings"

	"github.com/coralreel/coralreel/internal/platform/config"
)

// Kubernetes is the table of a topology with which every process directory also gets manifests.
type Kubernetes struct {
	Image            string           `toml:"image"`
	FastVolume       KubernetesVolume `toml:"fast_volume"`
	CapacityVolume   KubernetesVolume `toml:"capacity_volume"`
	ControllerVolume KubernetesVolume `toml:"controller_volume"`
	// PublicAccess is how viewers reach a node if the topology has the table public: load_balancer, or host_port.
	PublicAccess string `toml:"public_access"`
}

// KubernetesVolume describes the claim of one directory. An empty StorageClass means the default one.
type KubernetesVolume struct {
	Size         string `toml:"size"`
	StorageClass string `toml:"storage_class"`
}

const (
	regionLabel = "topology.kubernetes.io/region"
	// These requests cover normal use. docs/deployment.md has the bounds.
	nodeMemoryBytes       = 2 << 30 // beside the cache
	controllerMemoryBytes = 512 << 20
)

var (
	// The name of a StatefulSet has at most 52 characters, because Kubernetes appends a hash to it in a label.
	serviceHostPattern = regexp.MustCompile(`^([a-z](?:[a-z0-9-]{0,50}[a-z0-9])?)\.(([a-z0-9](?:[a-z0-9-]{0,61}[a-z0-9])?)\.svc(?:\..*)?)$`)
	// A size without a unit would be in bytes, and one with "m" in thousandths of a byte.
	volumeSizePattern = regexp.MustCompile(`^[1-9]\d*(\.\d+)?[MGTP]i?$`)
)

// workload is the input of the templates for one process.
type workload struct {
	Role, Region       string
	Service, Namespace string // from the host of the process
	Image              string
	NodeSelector       map[string]string
	MemoryBytes        int64
	HasTLS             bool // on the port of the health check
	Ports              []workloadPort
	Volumes            []workloadVolume
	Public             *workloadPublic // nil unless viewers reach the process

	regionHost string // of the Service that balances over the region's nodes
}

type workloadPublic struct {
	Host, Port, CertificateDirectory string
	UsesHostPort                     bool
}

type workloadPort struct{ Name, Number string }

type workloadVolume struct {
	KubernetesVolume
	Name, Path string
}

// planWorkload completes the last process of the plan, if the topology has the table kubernetes.
func (p *plan) planWorkload(role, host string, region Region, configuration config.Config) error {
	if p.kubernetes == nil {
		return nil
	}
	planned, err := newWorkload(role, host, region, strings.TrimSpace(p.kubernetes.Image))
	if err != nil {
		return err
	}
	process := &p.processes[len(p.processes)-1]
	process.workload = planned
	if err := p.claimResource(fmt.Sprintf("service %q of namespace %q", planned.Service, planned.Namespace), process.name); err != nil {
		return err
	}
	planned.addPort("rpc", configuration.Network.ListenAddress)
	if role == "controller" {
		planned.MemoryBytes = controllerMemoryBytes
		planned.addPort("etcd", configuration.Controller.PeerListenAddress)
		planned.addPort("metrics", configuration.Controller.MetricsListenAddress)
		return planned.addVolumes("controller", p.kubernetes.ControllerVolume, configuration.Controller.DataDirectory)
	}
	if len(process.listener.hosts) > 0 {
		process.listener.hosts = append(process.listener.hosts, planned.regionHost)
	}
	planned.MemoryBytes = nodeMemoryBytes + configuration.Cache.MemoryBytes
	planned.HasTLS = len(process.listener.hosts) > 0 || configuration.HTTP.TLSCertificateFile != ""
	planned.addPort("public", configuration.HTTP.ListenAddress)
	planned.addPort("admin", configuration.Admin.ListenAddress)
	return errors.Join(
		planned.addPublicAccess(process, normalizeName(p.kubernetes.PublicAccess)),
		planned.addVolumes("fast", p.kubernetes.FastVolume, configuration.Storage.FastDirectories...),
		planned.addVolumes("capacity", p.kubernetes.CapacityVolume, configuration.Storage.CapacityDirectories...))
}

func newWorkload(role, host string, region Region, image string) (*workload, error) {
	hostParts := serviceHostPattern.FindStringSubmatch(host)
	if hostParts == nil {
		return nil, errors.New("on Kubernetes, a host is SERVICE.NAMESPACE.svc.DOMAIN, such as east-0.coralreel-east.svc.cluster.local, " +
			"and SERVICE starts with a letter and has at most 52 letters, digits or hyphens")
	}
	regionName := normalizeName(region.Name)
	planned := &workload{
		Role: role, Region: regionName, Service: hostParts[1], Namespace: hostParts[3], Image: image, NodeSelector: region.NodeSelector,
		regionHost: "coralreel-" + regionName + "." + hostParts[2],
	}
	if planned.NodeSelector == nil {
		planned.NodeSelector = map[string]string{regionLabel: regionName}
	}
	switch {
	case image == "":
		return nil, errors.New("kubernetes.image is empty")
	case !serviceHostPattern.MatchString(planned.regionHost):
		return nil, errors.New("on Kubernetes, the name of a region has at most 42 letters, digits or hyphens")
	case host == planned.regionHost:
		return nil, errors.New("that host is reserved for the service of the whole region")
	}
	return planned, nil
}

func (w *workload) addPort(name, listenAddress string) {
	_, number, _ := net.SplitHostPort(listenAddress) // Package config has validated it.
	w.Ports = append(w.Ports, workloadPort{Name: name, Number: number})
}

func (w *workload) addPublicAccess(process *processPlan, access string) error {
	if access != "" && access != "load_balancer" && access != "host_port" {
		return fmt.Errorf(`kubernetes.public_access=%q: expected "load_balancer" or "host_port"`, access)
	}
	if process.publicHost != "" {
		w.Public = &workloadPublic{
			Host: process.publicHost, Port: process.publicPort, CertificateDirectory: publicCertificateDirectory, UsesHostPort: access == "host_port",
		}
	}
	return nil
}

// addVolumes gives each of directories a claim of its own.
func (w *workload) addVolumes(class string, claim KubernetesVolume, directories ...string) error {
	claim = KubernetesVolume{Size: strings.TrimSpace(claim.Size), StorageClass: normalizeName(claim.StorageClass)}
	if !volumeSizePattern.MatchString(claim.Size) {
		return fmt.Errorf("kubernetes.%s_volume has size=%q, expected a Kubernetes quantity such as 500Gi or 16T", class, claim.Size)
	}
	for index, directory := range directories {
		if !path.IsAbs(directory) {
			return fmt.Errorf("on Kubernetes, a directory is a mount point, so directory=%q must be absolute", directory)
		}
		w.Volumes = append(w.Volumes, workloadVolume{KubernetesVolume: claim, Name: fmt.Sprintf("%s-%d", class, index), Path: directory})
	}
	return nil
}
