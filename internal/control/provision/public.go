package provision

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"path"
	"strconv"
	"strings"

	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/endpointurl"
)

const publicCertificateDirectory = "/etc/coralreel/tls"

// Public is the table of a topology with which viewers read straight from the nodes.
type Public struct {
	// URL is the template of each node's URL, with the placeholders {node}, {region} and {port}.
	URL string `toml:"url"`
	// These paths are on the nodes' machines.
	CertificateFile string `toml:"certificate_file"`
	KeyFile         string `toml:"key_file"`
}

func (topology Topology) validatePublic() error {
	switch public := topology.Public; {
	case public == nil && topology.Kubernetes != nil && topology.Kubernetes.PublicAccess != "":
		return errors.New("kubernetes.public_access needs the table [public]")
	case public == nil:
		return nil
	case topology.IsPlaintext:
		return errors.New("the table [public] needs TLS: remove plaintext = true")
	case (public.CertificateFile == "") != (public.KeyFile == ""):
		return errors.New("public.certificate_file and public.key_file must be set together")
	case topology.Kubernetes != nil && public.CertificateFile != "":
		return errors.New("on Kubernetes the public certificate comes from the Secret coralreel-public-tls: remove public.certificate_file and key_file")
	default:
		return nil
	}
}

// planPublicURL returns the URL of the node whose own entry has explicitURL, and adds the public certificate to process.
// The result is explicitURL unless the topology has the table public.
func (p *plan) planPublicURL(process *processPlan, region, explicitURL, listenAddress string) (string, error) {
	if p.public == nil {
		return explicitURL, nil
	}
	certificateName, keyName := "fullchain.pem", "privkey.pem" // as Certbot names them
	if p.kubernetes != nil {
		certificateName, keyName = "tls.crt", "tls.key" // as in a Secret of the type kubernetes.io/tls
	}
	process.listener.settings = config.Values{
		"http.public_certificate_file": cmp.Or(strings.TrimSpace(p.public.CertificateFile), path.Join(publicCertificateDirectory, certificateName)),
		"http.public_key_file":         cmp.Or(strings.TrimSpace(p.public.KeyFile), path.Join(publicCertificateDirectory, keyName)),
	}
	for key := range process.listener.settings {
		if _, isSet := process.settings[key]; isSet {
			delete(process.listener.settings, key)
		}
	}
	_, listenPort, _ := net.SplitHostPort(listenAddress) // Package config has validated it.
	label, _, _ := strings.Cut(process.name, ".")        // A wildcard certificate covers one label.
	expandedURL := strings.NewReplacer("{node}", label, "{region}", normalizeName(region), "{port}", listenPort).Replace(p.public.URL)
	publicURL := strings.TrimRight(strings.TrimSpace(cmp.Or(explicitURL, expandedURL)), "/")
	parsed, err := url.Parse(publicURL)
	if err != nil || parsed.Scheme != "https" || endpointurl.Validate("url", publicURL) != nil || isIPAddress(parsed.Hostname()) {
		return "", fmt.Errorf("public url=%q: expected https and a DNS name, such as https://{node}.video.example.com:{port}, "+
			"with no other placeholder than {node}, {region} and {port}", publicURL)
	}
	if explicitURL == "" && parsed.Path != "" {
		return "", fmt.Errorf("public url=%q has path=%q, below which a node serves nothing: put {node} in the host", publicURL, parsed.Path)
	}
	port, err := strconv.ParseUint(cmp.Or(parsed.Port(), "443"), 10, 16)
	if err != nil || port == 0 {
		return "", fmt.Errorf("public url=%q: expected a port from 1 to 65535", publicURL)
	}
	process.publicHost, process.publicPort = normalizeName(parsed.Hostname()), strconv.FormatUint(port, 10)
	if explicitURL == "" && p.kubernetes == nil && process.publicPort != listenPort {
		return "", fmt.Errorf("public url=%q has port=%s, but the node listens on port=%s: end public.url with :{port}, or set "+
			"http.listen_address; for a translated port, give the node a url of its own", publicURL, process.publicPort, listenPort)
	}
	if err := p.claimResource(fmt.Sprintf("public url %q", publicURL), process.name); err != nil {
		return "", fmt.Errorf("%w: use {node} and {region} in public.url, or give the node another name or url", err)
	}
	return publicURL, nil
}
