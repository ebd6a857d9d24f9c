package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/endpointurl"
	"github.com/coralreel/coralreel/internal/platform/secrets"
)

// listenerPlan is the TLS of those HTTP listeners of a node whose certificate the cluster's CA signs.
type listenerPlan struct {
	hosts    []string      // the names in the certificate; empty if no listener uses one
	settings config.Values // the paths of the certificate and its key
}

// listenerSpec is one HTTP listener of a node in a topology.
type listenerSpec struct {
	section, urlField string // "http" and "url", or "admin" and "admin_url"
	explicitURL, host string
	port              int
}

// planListener returns the URL of listener. It plans a certificate for it in process, unless the
// topology supplies one or asks for plain HTTP.
func (p *plan) planListener(process *processPlan, listener listenerSpec) (string, error) {
	certificateKey, keyKey := listener.section+".tls_certificate_file", listener.section+".tls_key_file"
	suppliedPath, _ := process.settings[certificateKey].(string)
	listenerURL := chooseURL(listener.explicitURL, suppliedPath != "" || !p.isPlaintext, listener.host, listener.port)
	if err := endpointurl.Validate(listener.urlField, listenerURL); err != nil || suppliedPath != "" || p.isPlaintext {
		return listenerURL, err
	}
	parsed, _ := url.Parse(listenerURL) // Validate has parsed it.
	if parsed.Scheme == "http" {
		return "", fmt.Errorf("%s %q: the listener serves TLS; use https, or set the top-level key plaintext = true", listener.urlField,
			listenerURL)
	}
	process.listener.hosts = append(process.listener.hosts, listener.host, parsed.Hostname())
	process.listener.settings = config.Merge(process.listener.settings, config.Values{
		certificateKey: path.Join(credentialsDirectoryName, secrets.ListenerCertificateFile),
		keyKey:         path.Join(credentialsDirectoryName, secrets.ListenerKeyFile),
	})
	return listenerURL, nil
}

func (listener listenerPlan) issueCertificate(authority *secrets.Authority, nodeDirectory string) error {
	if len(listener.hosts) == 0 {
		return nil
	}
	return authority.IssueListenerCertificate(filepath.Join(nodeDirectory, credentialsDirectoryName), listener.hosts)
}

// EnableTLS gives each node of topology, in outputDirectory, the listener certificate that it would
// have in a new cluster, and sets its paths in the node's configuration file. A listener for which that
// file names another certificate keeps it. EnableTLS returns the directories that it has written.
func EnableTLS(topology Topology, outputDirectory string) ([]IssuedProcess, error) {
	if topology.IsPlaintext {
		return nil, errors.New("the topology has plaintext = true: remove that key")
	}
	clusterPlan, err := buildPlan(topology)
	if err != nil {
		return nil, fmt.Errorf("invalid topology: %w", err)
	}
	authority, err := lockAuthority(outputDirectory)
	if err != nil {
		return nil, fmt.Errorf("enabling TLS needs the output directory of the cluster: %w", err)
	}
	defer authority.Close()
	processes := slices.DeleteFunc(clusterPlan.processes, func(process processPlan) bool { return len(process.listener.hosts) == 0 })
	if len(processes) == 0 {
		return nil, errors.New("the topology supplies a certificate for every listener: set the same paths in each node's " + ConfigFileName)
	}
	for _, process := range processes {
		if err := enableListenerTLS(authority.Authority, process.listener, filepath.Join(outputDirectory, process.directory)); err != nil {
			return nil, fmt.Errorf("enable TLS (safe to repeat): node=%s: %w", process.name, err)
		}
	}
	return listIssued(processes, outputDirectory), nil
}

func readSettings(configPath string) (config.Values, error) {
	var document map[string]any
	if err := config.DecodeFile(configPath, &document); err != nil {
		return nil, err
	}
	return config.ParseTable(document)
}

func enableListenerTLS(authority *secrets.Authority, listener listenerPlan, nodeDirectory string) error {
	settings, err := readSettings(filepath.Join(nodeDirectory, ConfigFileName))
	if err != nil {
		return err
	}
	maps.DeleteFunc(settings, func(key string, value any) bool { return listener.settings[key] != nil && value == "" })
	if err := listener.issueCertificate(authority, nodeDirectory); err != nil {
		return err
	}
	return writeSettings(config.Merge(listener.settings, settings), nodeDirectory)
}

// ListNodeURLs returns the URLs that topology gives the named nodes, or all of its nodes if names is empty.
func ListNodeURLs(topology Topology, names []string) ([]protocol.NodeURLs, error) {
	clusterPlan, err := buildPlan(topology)
	if err != nil {
		return nil, fmt.Errorf("invalid topology: %w", err)
	}
	nodes, err := clusterPlan.selectNodes(names)
	if len(names) == 0 {
		nodes = clusterPlan.cluster.Nodes
	}
	var urls []protocol.NodeURLs
	for _, node := range nodes {
		urls = append(urls, protocol.NodeURLs{Name: node.Name, URL: node.URL, AdminURL: node.AdminURL})
	}
	return urls, err
}

// A topology written for release 0.1.0 describes a plain HTTP cluster without saying so. Nodes that are
// added to such a cluster must match it, so the next two functions recognize one.

// isPlaintextMap reports whether every node of clusterMap has a listener without TLS.
func isPlaintextMap(clusterMap *clustermap.Map) bool {
	return !slices.ContainsFunc(clusterMap.Nodes, func(node clustermap.Node) bool {
		return node.State != clustermap.StateRemoved && isHTTPS(node.URL) && isHTTPS(node.AdminURL)
	})
}

// isPlaintextDeployment reports whether outputDirectory has nodes, and each has a listener without a certificate.
func isPlaintextDeployment(outputDirectory string) bool {
	nodesDirectory := GetNodeDirectory(outputDirectory, "")
	configPaths, _ := fs.Glob(os.DirFS(nodesDirectory), path.Join("*", ConfigFileName)) // It fails only for a malformed pattern.
	return len(configPaths) > 0 && !slices.ContainsFunc(configPaths, func(configPath string) bool {
		settings, err := readSettings(filepath.Join(nodesDirectory, configPath))
		publicPath, _ := settings["http.tls_certificate_file"].(string)
		adminPath, _ := settings["admin.tls_certificate_file"].(string)
		return err != nil || publicPath != "" && adminPath != "" // An unreadable file is no evidence of plain HTTP.
	})
}

// checkSchemes fails if a node of nodes would not serve the scheme that clusterMap advertises for it.
func checkSchemes(clusterMap *clustermap.Map, nodes []placement.NodeSpec) error {
	for _, node := range nodes {
		index, isFound := clusterMap.FindNode(node.Name)
		if !isFound {
			continue
		}
		if listed := clusterMap.Nodes[index]; isHTTPS(listed.URL) != isHTTPS(node.URL) || isHTTPS(listed.AdminURL) != isHTTPS(node.AdminURL) {
			return fmt.Errorf("node=%s would serve url=%s admin_url=%s, but the cluster map has url=%s admin_url=%s: correct the key plaintext or "+
				"the certificates in the topology, or the map with `coralreel cluster set-urls`", node.Name, node.URL, node.AdminURL, listed.URL, listed.AdminURL)
		}
	}
	return nil
}

func isHTTPS(listenerURL string) bool { return strings.HasPrefix(listenerURL, "https://") }
