package secrets

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// The key pair of a node's HTTP listeners, in its credentials directory.
const (
	ListenerCertificateFile = "listener.crt"
	ListenerKeyFile         = "listener.key"
)

// ListenerServerName is a DNS name in every listener certificate, for proxies that verify all
// servers of a pool against one name.
const ListenerServerName = "node.coralreel.internal"

var hostNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]*$`)

// IssueListenerCertificate writes a new key, and a certificate for hosts (DNS names or IP addresses),
// to the credentials directory of a node. IssueCredentials renews both from then on.
//
// No process accepts the certificate from a peer: it lacks the client usage that servers require, and
// the ClusterServerName that clients require.
func (authority *Authority) IssueListenerCertificate(directory string, hosts []string) error {
	if err := authority.writeListenerCertificate(directory, hosts); err != nil {
		return fmt.Errorf("issue listener certificate: directory=%q hosts=%q: %w", directory, hosts, err)
	}
	return nil
}

func (authority *Authority) writeListenerCertificate(directory string, hosts []string) error {
	template := newCertificateTemplate("Coralreel HTTP listener", processValidityYears)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	for _, host := range slices.Compact(slices.Sorted(slices.Values(append([]string{ListenerServerName}, hosts...)))) {
		name := strings.TrimSuffix(strings.ToLower(host), ".")
		switch address := net.ParseIP(host); {
		case address != nil:
			template.IPAddresses = append(template.IPAddresses, address)
		case name == ClusterServerName:
			return fmt.Errorf("host=%q is reserved for the certificates of peers", host)
		case !hostNamePattern.MatchString(name):
			return fmt.Errorf("host=%q is neither a DNS name without wildcards nor an IP address", host)
		default:
			template.DNSNames = append(template.DNSNames, name)
		}
	}
	certificatePEM, keyPEM, err := createCertificate(template, &authority.ca)
	if err != nil {
		return err
	}
	return writeFiles(directory, file{ListenerKeyFile, keyPEM}, file{ListenerCertificateFile, certificatePEM})
}

// renewListenerCertificate reissues the listener certificate of directory for the same hosts, if there is one.
func (authority *Authority) renewListenerCertificate(directory string) error {
	certificate, err := readListenerCertificate(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	hosts := certificate.DNSNames
	for _, address := range certificate.IPAddresses {
		hosts = append(hosts, address.String())
	}
	return authority.writeListenerCertificate(directory, hosts)
}

func readListenerCertificate(directory string) (*x509.Certificate, error) {
	path := filepath.Join(directory, ListenerCertificateFile)
	certificatePEM, err := readTextFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(certificatePEM)
	if block == nil {
		return nil, fmt.Errorf("path=%q has no PEM certificate", path)
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("parse certificate: path=%q: %w", path, err)
	}
	return certificate, nil
}

// LoadListenerRoots returns the CAs of the cluster and of the system, which sign the certificates
// that IssueListenerCertificate writes and those that an operator supplies.
func (authority *Authority) LoadListenerRoots() (*x509.CertPool, error) {
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, fmt.Errorf("load the system's CA certificates: %w", err)
	}
	roots.AppendCertsFromPEM(authority.shared.caCertificatePEM)
	return roots, nil
}
