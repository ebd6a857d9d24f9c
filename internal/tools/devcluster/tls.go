package devcluster

import (
	"context"
	"crypto/x509"
	"path/filepath"

	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/control/provision"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/secrets"
)

func (l layout) getCertificateDirectory() string { return l.getPath("tls") }

func (l layout) getCAPath() string {
	return filepath.Join(provision.GetAuthorityDirectory(l.getDeploymentDirectory()), "ca.crt")
}

func buildTLSSettings(certificatePath, keyPath string) config.Values {
	return config.Values{"http.tls_certificate_file": certificatePath, "http.tls_key_file": keyPath}
}

func (c *Cluster) loadAuthority() (*secrets.Authority, error) {
	return secrets.LoadAuthority(provision.GetAuthorityDirectory(c.layout.getDeploymentDirectory()))
}

// issueCertificate writes the certificate that all public listeners share.
func (c *Cluster) issueCertificate() error {
	authority, err := c.loadAuthority()
	if err != nil {
		return err
	}
	return authority.IssueListenerCertificate(c.layout.getCertificateDirectory(), []string{loopbackHost, "localhost"})
}

// addTLSSettings returns settings with the paths of that certificate, if the node p serves TLS.
func addTLSSettings(p *process, settings config.Values) config.Values {
	if !p.UsesTLS {
		return settings
	}
	directory := relativeLayout.getCertificateDirectory()
	return config.Merge(settings,
		buildTLSSettings(filepath.Join(directory, secrets.ListenerCertificateFile), filepath.Join(directory, secrets.ListenerKeyFile)))
}

// LoadRootCAs returns the CAs that verify the certificates of the cluster's nodes.
func (c *Cluster) LoadRootCAs() (*x509.CertPool, error) {
	authority, err := c.loadAuthority()
	if err != nil {
		return nil, err
	}
	return authority.LoadListenerRoots()
}

// EnableTLS restarts every process with the given certificate on the public listeners, and changes their URLs to https.
// Unlike Options.UsesTLS, it works with any release, and lets a benchmark give all systems one certificate.
func (c *Cluster) EnableTLS(ctx context.Context, certificatePath, keyPath string) error {
	var nodes []*process
	var urls []protocol.NodeURLs
	err := c.updateManifest(ctx, func(m *manifest) error {
		nodes = selectKind(m.Processes, kindNode)
		for _, node := range nodes {
			node.UsesTLS = true
			urls = append(urls, protocol.NodeURLs{Name: node.Name, URL: node.getURL(), AdminURL: node.getAdminURL()})
		}
		return c.applySettings(ctx, m, buildTLSSettings(certificatePath, keyPath))
	})
	if err != nil {
		return err
	}
	if err := c.Restart(ctx, regionNames[:]...); err != nil {
		return err
	}
	if err := c.waitUntilSynced(ctx, nodes); err != nil {
		return err
	}
	state, err := c.GetState()
	if err != nil {
		return err
	}
	return retryUntilSuccess(ctx, startTimeout, func(ctx context.Context) error { // until the controllers have a leader
		client, err := membership.Connect(ctx, []string{nodes[0].getAdminURL()}, state.Token)
		if err == nil {
			_, err = client.SubmitChange(ctx, protocol.ChangeRequest{SetURLs: urls, Apply: true})
		}
		return err
	})
}
