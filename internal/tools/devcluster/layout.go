package devcluster

import (
	"path/filepath"
	"strconv"

	"github.com/coralreel/coralreel/internal/control/provision"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/tools/devcluster/netsim"
)

// layout is the directory of a cluster. Its methods compute the paths inside it.
type layout string

// relativeLayout is the cluster's directory as seen from deployment/KIND/NAME. With
// relative paths in the configuration files, a stopped cluster can be moved or copied.
const relativeLayout layout = "../../.."

func (l layout) getPath(elements ...string) string {
	return filepath.Join(string(l), filepath.Join(elements...))
}

func (l layout) getManifestPath() string          { return l.getPath("manifest.json") }
func (l layout) getNetworkPath(p *process) string { return l.getPath("run", p.Name+".json") }
func (l layout) getDeploymentDirectory() string   { return l.getPath("deployment") }
func (l layout) getLogPath(p *process) string     { return l.getPath("logs", p.Name+".log") }
func (l layout) getPIDPath(p *process) string     { return l.getPath("run", p.Name+".pid") }

func (l layout) getConfigPath(p *process) string {
	if p.Kind == kindGateway {
		return filepath.Join(l.getS3Directory(), p.Name+".toml")
	}
	if p.Kind == kindController {
		return filepath.Join(provision.GetControllerDirectory(l.getDeploymentDirectory(), p.Name), provision.ConfigFileName)
	}
	return filepath.Join(provision.GetNodeDirectory(l.getDeploymentDirectory(), p.Name), provision.ConfigFileName)
}

// getDataDirectories returns a node's fast and capacity directories, or a controller's data directory.
// An S3 gateway is stateless: the index belongs to all of them.
func (l layout) getDataDirectories(p *process) []string {
	if p.Kind == kindGateway {
		return nil
	}
	if p.Kind == kindController {
		return []string{l.getPath("data", p.Name)}
	}
	directories := []string{l.getPath("data", p.Name, "fast"), l.getPath("data", p.Name, "capacity")}
	for number := 2; number <= p.CapacityDiskCount; number++ {
		directories = append(directories, l.getPath("data", p.Name, "capacity-"+strconv.Itoa(number)))
	}
	return directories
}

func (m *manifest) buildTopology() provision.Topology {
	// The default of `init` grows with the number of nodes, which would make measurements incomparable.
	settings := config.Merge(config.Values{"stripe.width": int64(config.Default().Stripe.Width)}, m.Settings)
	topology := provision.Topology{IsPlaintext: true, Settings: settings, Regions: make([]provision.Region, len(regionNames))}
	for index, name := range regionNames {
		region := &topology.Regions[index]
		region.Name = name
		for _, node := range selectRegion(selectKind(m.Processes, kindNode), index) {
			region.Nodes = append(region.Nodes, describeNode(node))
		}
		for _, controller := range selectRegion(selectKind(m.Processes, kindController), index) {
			region.Controllers = append(region.Controllers, describeController(controller))
		}
	}
	return topology
}

func describeNode(p *process) provision.Node {
	directories := relativeLayout.getDataDirectories(p)
	return provision.Node{
		Process: describeProcess(p, nodeExternalOffset, addTLSSettings(p, config.Values{
			"http.listen_address":    p.getAddress(nodePublicOffset),
			"admin.listen_address":   p.getAddress(nodeAdminOffset),
			"network.listen_address": p.getAddress(nodeRPCOffset),
		})),
		Machine:             p.Name,
		FastDirectories:     directories[:1],
		CapacityDirectories: directories[1:],
	}
}

func describeController(p *process) provision.Controller {
	return provision.Controller{
		Process: describeProcess(p, controllerExternalOffset, config.Values{
			"network.listen_address":            p.getAddress(controllerRPCOffset),
			"controller.peer_listen_address":    p.getAddress(controllerPeerOffset),
			"controller.metrics_listen_address": p.getMetricsAddress(),
		}),
		PeerURL:       "https://" + p.getAddress(controllerExternalPeerOffset),
		DataDirectory: relativeLayout.getDataDirectories(p)[0],
	}
}

func describeProcess(p *process, externalOffset int, settings config.Values) provision.Process {
	settings["network.source_address"] = netsim.GetSourceAddress(p.Region).String()
	return provision.Process{Host: loopbackHost, Name: p.Name, Port: p.Port, ExternalAddress: p.getAddress(externalOffset), Settings: settings}
}
