package secrets

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"slices"
)

// CreateBrowserCA returns a second certificate of the CA that signs, for import into a browser. Its name constraints
// permit only the names in the listener certificates of credentialsDirectories, so that the CA's key cannot
// impersonate another site to that browser. The cluster's own CA certificate has none, because nodes are added later.
func (authority *Authority) CreateBrowserCA(credentialsDirectories []string) (certificatePEM []byte, err error) {
	ca := authority.ca.Leaf
	template := &x509.Certificate{
		RawSubject: ca.RawSubject, SubjectKeyId: ca.SubjectKeyId, NotBefore: ca.NotBefore, NotAfter: ca.NotAfter,
		BasicConstraintsValid: true, IsCA: true, MaxPathLenZero: true, KeyUsage: ca.KeyUsage,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}, PermittedDNSDomainsCritical: true,
	}
	for _, directory := range credentialsDirectories {
		listener, err := readListenerCertificate(directory)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		template.PermittedDNSDomains = append(template.PermittedDNSDomains, listener.DNSNames...)
		for _, address := range listener.IPAddresses {
			bitCount := 8 * len(address)
			template.PermittedIPRanges = append(template.PermittedIPRanges, &net.IPNet{IP: address, Mask: net.CIDRMask(bitCount, bitCount)})
		}
	}
	// A kind of name without any constraint would be unconstrained.
	if len(template.PermittedDNSDomains) == 0 {
		return nil, errors.New("no node has a listener certificate of the cluster's CA")
	}
	if len(template.PermittedIPRanges) == 0 {
		for _, address := range []net.IP{net.IPv4zero.To4(), net.IPv6zero} {
			template.ExcludedIPRanges = append(template.ExcludedIPRanges, &net.IPNet{IP: address, Mask: net.CIDRMask(0, 8*len(address))})
		}
	}
	template.PermittedDNSDomains = slices.Compact(slices.Sorted(slices.Values(template.PermittedDNSDomains)))
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, template, ca.PublicKey, authority.ca.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("create the CA certificate for browsers: %w", err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}), nil
}
