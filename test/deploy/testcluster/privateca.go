package testcluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// PrivateCA is an operator's CA for the HTTP listeners and the proxies. It is unrelated to the cluster's CA.
type PrivateCA struct {
	// ServerPath holds a certificate for 127.0.0.1 and localhost, followed by its key.
	CertificatePath, ServerPath string

	t           *testing.T
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
}

func newPrivateCA(t *testing.T, directory string) *PrivateCA {
	ca := &PrivateCA{CertificatePath: filepath.Join(directory, "private-ca.crt"), ServerPath: filepath.Join(directory, "server.pem"), t: t}
	ca.certificate, ca.key = ca.createCertificate(&x509.Certificate{
		Subject: pkix.Name{CommonName: "test CA"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	})
	Require(t, os.WriteFile(ca.CertificatePath, encodePEM("CERTIFICATE", ca.certificate.Raw), 0o600))
	ca.IssueServerCertificate()
	return ca
}

// IssueServerCertificate replaces ServerPath, and returns the new certificate.
func (ca *PrivateCA) IssueServerCertificate() *x509.Certificate {
	certificate, key := ca.createCertificate(&x509.Certificate{
		Subject: pkix.Name{CommonName: "videos"}, DNSNames: []string{"localhost"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	})
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	Require(ca.t, err)
	Require(ca.t, os.WriteFile(ca.ServerPath, append(encodePEM("CERTIFICATE", certificate.Raw), encodePEM("PRIVATE KEY", keyDER)...), 0o600))
	return certificate
}

// NewTLSConfig returns a client configuration that trusts only this CA.
func (ca *PrivateCA) NewTLSConfig() *tls.Config {
	roots := x509.NewCertPool()
	roots.AddCert(ca.certificate)
	return &tls.Config{RootCAs: roots}
}

// createCertificate signs template with the CA, or with its own key while there is no CA yet.
func (ca *PrivateCA) createCertificate(template *x509.Certificate) (*x509.Certificate, *ecdsa.PrivateKey) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	Require(ca.t, err)
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(24*time.Hour)
	issuer, issuerKey := ca.certificate, ca.key
	if issuer == nil {
		issuer, issuerKey = template, key
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), issuerKey)
	Require(ca.t, err)
	certificate, err := x509.ParseCertificate(encoded)
	Require(ca.t, err)
	return certificate, key
}

func encodePEM(blockType string, data []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data})
}
