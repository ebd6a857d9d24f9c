package provision

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path"
	"regexp"
	"strconv"
	"strings"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/endpointurl"
)

const (
	defaultNodePort       = 7000
	defaultControllerPort = 7003
	defaultWeight         = 100
	defaultDataRoot       = "/var/lib/coralreel"
)

var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)

// plan is a validated topology with every default filled in.
type plan struct {
	cluster   placement.ClusterSpec // without a ClusterID
	processes []processPlan

	isPlaintext bool
	public      *Public     // may be nil
	kubernetes  *Kubernetes // may be nil
	shared      config.Values
	owners      map[string]string // of each name, address and directory, to detect a second use
}

// processPlan is the directory of one process.
type processPlan struct {
	name, host string
	directory  string        // relative to the output directory
	settings   config.Values // without those of listener
	listener   listenerPlan
	workload   *workload // nil without Kubernetes

	publicHost, publicPort string // of a node, if the topology has the table public
}

func buildPlan(topology Topology) (*plan, error) {
	if len(topology.Regions) != clustermap.RegionCount {
		return nil, fmt.Errorf("the topology has %d regions, expected %d", len(topology.Regions), clustermap.RegionCount)
	}
	if err := topology.validatePublic(); err != nil {
		return nil, err
	}
	shared, err := parseSettings(topology.Settings)
	if err != nil {
		return nil, err
	}
	sharedConfig := config.Default()
	if err := sharedConfig.Apply(shared, ""); err != nil {
		return nil, err
	}
	result := &plan{
		isPlaintext: topology.IsPlaintext, public: topology.Public, kubernetes: topology.Kubernetes, shared: shared, owners: map[string]string{},
	}
	for regionIndex, region := range topology.Regions {
		if err := result.addRegion(regionIndex, region); err != nil {
			return nil, fmt.Errorf("region %q: %w", region.Name, err)
		}
	}
	result.cluster.Width = sharedConfig.Stripe.Width
	if _, hasWidth := shared["stripe.width"]; !hasWidth {
		result.cluster.Width = placement.ChooseWidth(countMachinesOfSmallestRegion(result.cluster))
	}
	return result, nil
}

func (p *plan) addRegion(regionIndex int, region Region) error {
	name := normalizeName(region.Name)
	if err := p.claimName("region name", name); err != nil {
		return err
	}
	p.cluster.Regions[regionIndex] = name
	if region.NodeSelector != nil && p.kubernetes == nil {
		return errors.New("node_selector needs the table [kubernetes]")
	}
	if len(region.Controllers) == 0 {
		return errors.New("expected at least one controller")
	}
	for index, controller := range region.Controllers {
		if err := p.addController(regionIndex, region, controller); err != nil {
			return fmt.Errorf("controllers[%d] (host %q): %w", index, controller.Host, err)
		}
	}
	for index, node := range region.Nodes {
		if err := p.addNode(region, node); err != nil {
			return fmt.Errorf("nodes[%d] (host %q): %w", index, node.Host, err)
		}
	}
	return checkDefaultMachines(region.Nodes)
}

func (p *plan) addNode(region Region, node Node) error {
	process, err := completeProcess(node.Process, "", defaultNodePort)
	if err != nil {
		return err
	}
	weight := *cmp.Or(node.Weight, new(uint32(defaultWeight)))
	if weight == 0 {
		return errors.New("weight must be positive")
	}
	defaults := config.Values{
		"http.listen_address":          joinAddress("", process.Port),
		"admin.listen_address":         joinAddress("", process.Port+1),
		"network.listen_address":       joinAddress("", process.Port+2),
		"storage.fast_directories":     []string{path.Join(defaultDataRoot, process.Name, "fast")},
		"storage.capacity_directories": []string{path.Join(defaultDataRoot, process.Name, "capacity")},
	}
	explicit := config.Values{}
	if len(node.FastDirectories) > 0 {
		explicit["storage.fast_directories"] = node.FastDirectories
	}
	if len(node.CapacityDirectories) > 0 {
		explicit["storage.capacity_directories"] = node.CapacityDirectories
	}
	effective, err := p.addProcess(process, GetNodeDirectory("", process.Name), defaults, explicit)
	if err != nil {
		return err
	}
	added := &p.processes[len(p.processes)-1]
	if node.URL, err = p.planPublicURL(added, region.Name, node.URL, effective.HTTP.ListenAddress); err != nil {
		return err
	}
	publicURL, publicErr := p.planListener(added, listenerSpec{"http", "url", node.URL, process.Host, process.Port})
	adminURL, adminErr := p.planListener(added, listenerSpec{"admin", "admin_url", node.AdminURL, process.Host, process.Port + 1})
	spec := placement.NodeSpec{
		Name:     process.Name,
		Region:   normalizeName(region.Name),
		Machine:  node.getMachineName(),
		Weight:   weight,
		Endpoint: process.getEndpoint(process.Port + 2),
		URL:      publicURL,
		AdminURL: adminURL,
	}
	p.cluster.Nodes = append(p.cluster.Nodes, spec)
	return errors.Join(
		p.claimEndpoint(process, spec.Endpoint),
		p.claimOnHost(process, effective.HTTP.ListenAddress, effective.Admin.ListenAddress, effective.Network.ListenAddress),
		p.claimOnHost(process, effective.Storage.FastDirectories...),
		p.claimOnHost(process, effective.Storage.CapacityDirectories...),
		publicErr, adminErr,
		p.planWorkload("node", process.Host, region, effective))
}

func (p *plan) addController(regionIndex int, region Region, controller Controller) error {
	process, err := completeProcess(controller.Process, "-controller", defaultControllerPort)
	if err != nil {
		return err
	}
	defaults := config.Values{
		"network.listen_address":            joinAddress("", process.Port),
		"controller.peer_listen_address":    joinAddress("", process.Port+1),
		"controller.metrics_listen_address": joinAddress("", process.Port+2),
		"controller.data_directory":         path.Join(defaultDataRoot, process.Name),
	}
	explicit := config.Values{}
	if controller.DataDirectory != "" {
		explicit["controller.data_directory"] = controller.DataDirectory
	}
	effective, err := p.addProcess(process, GetControllerDirectory("", process.Name), defaults, explicit)
	if err != nil {
		return err
	}
	spec := clustermap.Controller{
		Name:     process.Name,
		Region:   regionIndex,
		Endpoint: process.getEndpoint(process.Port),
		PeerURL:  chooseURL(controller.PeerURL, true, process.Host, process.Port+1),
	}
	p.cluster.Controllers = append(p.cluster.Controllers, spec)
	return errors.Join(
		p.claimEndpoint(process, spec.Endpoint),
		p.claimOnHost(process, effective.Network.ListenAddress, effective.Controller.PeerListenAddress,
			effective.Controller.MetricsListenAddress),
		p.claimOnHost(process, effective.Controller.DataDirectory),
		endpointurl.Validate("peer_url", spec.PeerURL),
		p.planWorkload("controller", process.Host, region, effective))
}

// addProcess layers the settings of a process and returns the configuration that it will load.
func (p *plan) addProcess(process Process, directory string, defaults, explicit config.Values) (config.Config, error) {
	if err := p.claimName("name", process.Name); err != nil {
		return config.Config{}, err
	}
	own, err := parseSettings(process.Settings)
	if err != nil {
		return config.Config{}, err
	}
	if _, hasWidth := own["stripe.width"]; hasWidth {
		return config.Config{}, errors.New("stripe.width applies to the whole cluster: set it in [settings]")
	}
	identity := config.Values{"name": process.Name, "credentials_directory": credentialsDirectoryName, "map_file": mapFileName}
	settings := config.Merge(defaults, p.shared, own, explicit, identity)
	p.processes = append(p.processes, processPlan{name: process.Name, host: process.Host, directory: directory, settings: settings})
	effective := config.Default()
	if err := effective.Apply(settings, directory); err != nil {
		return config.Config{}, err
	}
	return effective, effective.Validate()
}

func parseSettings(table map[string]any) (config.Values, error) {
	values, err := config.ParseTable(table)
	if err != nil {
		return nil, fmt.Errorf("settings: %w", err)
	}
	for _, key := range []string{"name", "credentials_directory", "map_file"} {
		if _, isSet := values[key]; isSet {
			return nil, fmt.Errorf("settings: %s is generated and cannot be set in a topology", key)
		}
	}
	return values, nil
}

// completeProcess validates the host and the port, and derives a missing name from the host.
func completeProcess(process Process, nameSuffix string, defaultPort int) (Process, error) {
	process.Host = normalizeName(process.Host)
	defaultName := process.Host
	if isIPAddress(process.Host) {
		defaultName = "ip-" + strings.NewReplacer(".", "-", ":", "-").Replace(process.Host)
	}
	if !endpointurl.IsReachableHost(process.Host) {
		return Process{}, errors.New("host must be a host name or a unicast IP address, without a scheme or port")
	}
	process.Name = cmp.Or(normalizeName(process.Name), defaultName+nameSuffix)
	process.Port = cmp.Or(process.Port, defaultPort)
	if process.Port < 1 || process.Port > 65533 {
		return Process{}, fmt.Errorf("port=%d: expected 1 to 65533", process.Port)
	}
	return process, nil
}

func (process Process) getEndpoint(rpcPort int) clustermap.Endpoint {
	return clustermap.Endpoint{
		Address:         cmp.Or(strings.TrimSpace(process.Address), joinAddress(process.Host, rpcPort)),
		ExternalAddress: strings.TrimSpace(process.ExternalAddress),
	}
}

// claimName rejects an IP address because TLS would not match it against a certificate's DNS names.
func (p *plan) claimName(field, name string) error {
	if !namePattern.MatchString(name) || isIPAddress(name) {
		return fmt.Errorf("%s %q: expected 1 to 64 letters, digits, dots, hyphens or underscores, and no IP address", field, name)
	}
	return p.claimResource(fmt.Sprintf("%s %q", field, name), "an earlier entry")
}

func (p *plan) claimEndpoint(process Process, endpoint clustermap.Endpoint) error {
	for _, address := range []string{endpoint.Address, cmp.Or(endpoint.ExternalAddress, endpoint.Address)} {
		if err := endpointurl.ValidateAddress("address", address); err != nil {
			return err
		}
	}
	return p.claimResource(fmt.Sprintf("address %q", cmp.Or(endpoint.ExternalAddress, endpoint.Address)), process.Name)
}

// claimOnHost reserves listen addresses or directories on the host of process.
func (p *plan) claimOnHost(process Process, resources ...string) error {
	host := placement.NormalizeMachineName(process.Host)
	for _, resource := range resources {
		if err := p.claimResource(fmt.Sprintf("%q on host %s", path.Clean(resource), host), process.Name); err != nil {
			return err
		}
	}
	return nil
}

func (p *plan) claimResource(resource, owner string) error {
	if firstOwner, isClaimed := p.owners[resource]; isClaimed {
		return fmt.Errorf("%s is already used by %s", resource, firstOwner)
	}
	p.owners[resource] = owner
	return nil
}

func chooseURL(explicitURL string, hasTLS bool, host string, port int) string {
	scheme := "http://"
	if hasTLS {
		scheme = "https://"
	}
	return cmp.Or(strings.TrimRight(strings.TrimSpace(explicitURL), "/"), scheme+joinAddress(host, port))
}

func isIPAddress(text string) bool {
	_, err := netip.ParseAddr(text)
	return err == nil
}

func joinAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

func normalizeName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }
