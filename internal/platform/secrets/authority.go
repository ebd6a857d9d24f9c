package secrets

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// ClusterServerName is a DNS name in every process certificate, besides the process name.
const ClusterServerName = "coralreel.internal"

const (
	caValidityYears      = 30
	processValidityYears = 10
)

var processNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// Authority holds the CA key and issues credentials. IssueCredentials may run concurrently with
// itself, but not with a step of a rotation.
type Authority struct {
	directory string
	shared    sharedSecrets
	ca        tls.Certificate
}

// CreateAuthority generates a CA, a cluster key, the keys of read URLs and a token of each kind in directory.
// It fails with fs.ErrExist if directory already has a cluster key.
func CreateAuthority(directory string) (*Authority, error) {
	clusterKey := make([]byte, clusterKeyBytes)
	_, _ = rand.Read(clusterKey) // It never fails.
	return createAuthority(directory, clusterKey)
}

// CreateSuccessorAuthority is CreateAuthority with the cluster key of predecessorDirectory, so that
// its video IDs stay valid. The CA and the tokens are new, so the two clusters cannot call each other.
func CreateSuccessorAuthority(directory, predecessorDirectory string) (*Authority, error) {
	clusterKey, err := readClusterKey(predecessorDirectory)
	if err != nil {
		return nil, fmt.Errorf("read the cluster key of authority directory=%q: %w", predecessorDirectory, err)
	}
	return createAuthority(directory, clusterKey)
}

func createAuthority(directory string, clusterKey []byte) (*Authority, error) {
	if err := createAuthorityFiles(directory, clusterKey); err != nil {
		return nil, fmt.Errorf("create authority: directory=%q: %w", directory, err)
	}
	return LoadAuthority(directory)
}

func createAuthorityFiles(directory string, clusterKey []byte) error {
	if _, err := os.Lstat(filepath.Join(directory, clusterKeyFile)); err == nil {
		return fmt.Errorf("%s: %w", clusterKeyFile, fs.ErrExist)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	certificatePEM, keyPEM, err := createCA()
	if err != nil {
		return err
	}
	shared := sharedSecrets{
		caCertificatePEM: certificatePEM,
		clusterKey:       clusterKey,
		tokenNames:       map[string]string{},
	}
	shared.tokens = shared.generateTokens()
	for _, name := range keyFiles {
		shared.tokens[name] = RotateKeys(nil)
	}
	// The cluster key is written last, so an interrupted creation can be repeated.
	return writeFiles(directory, append([]file{{caKeyFile, keyPEM}}, shared.encodeFiles()...)...)
}

// LoadAuthority reads the directory that CreateAuthority wrote.
func LoadAuthority(directory string) (*Authority, error) {
	shared, err := readSharedSecrets(directory)
	if err != nil {
		return nil, fmt.Errorf("load authority: %w", err)
	}
	ca, err := findCA(shared.caCertificatePEM, filepath.Join(directory, caKeyFile))
	if err != nil {
		return nil, fmt.Errorf("load authority: %w", err)
	}
	return &Authority{directory: directory, shared: shared, ca: ca}, nil
}

// GetAdminToken returns the current admin token.
func (authority *Authority) GetAdminToken() string {
	return authority.shared.tokens[adminTokensFile][0]
}

// GetUploadToken returns the current upload token.
func (authority *Authority) GetUploadToken() string {
	return authority.shared.tokens[uploadTokensFile][0]
}

// WriteGatewaySecrets copies the files that an S3 gateway needs to directory.
func (authority *Authority) WriteGatewaySecrets(directory string) error {
	tokens := maps.Clone(authority.shared.tokens)
	maps.DeleteFunc(tokens, func(name string, _ []string) bool { return name != GatewayTokensFile && name != ReadURLKeysFile })
	if tokens[GatewayTokensFile] == nil {
		return fmt.Errorf("directory=%q has no %s: run 'coralreel secrets add-tokens'", authority.directory, GatewayTokensFile)
	}
	return writeFiles(directory, authority.shared.encodeTokenFiles(tokens, nil)...)
}

// IssueCredentials writes the credentials directory of a process, with a new key and certificate.
// It renews existing credentials of this cluster, and refuses to replace those of another cluster.
func (authority *Authority) IssueCredentials(processName, directory string) error {
	if err := authority.writeCredentials(processName, directory); err != nil {
		return fmt.Errorf("issue credentials: processName=%q directory=%q: %w", processName, directory, err)
	}
	return nil
}

// ValidateProcessName fails unless a certificate can be issued to processName.
func ValidateProcessName(processName string) error {
	if !processNamePattern.MatchString(processName) {
		return errors.New("a name has 1 to 64 letters, digits, dots, hyphens or underscores, and starts with a letter or digit")
	}
	if strings.EqualFold(processName, ClusterServerName) {
		return errors.New("the name is reserved")
	}
	return nil
}

func (authority *Authority) writeCredentials(processName, directory string) error {
	if err := ValidateProcessName(processName); err != nil {
		return err
	}
	existingKey, err := readClusterKey(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err == nil && !bytes.Equal(existingKey, authority.shared.clusterKey) {
		return errors.New("the directory holds the key of another cluster")
	}
	template := newCertificateTemplate(processName, processValidityYears)
	template.DNSNames = []string{processName, ClusterServerName}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	certificatePEM, keyPEM, err := createCertificate(template, &authority.ca)
	if err != nil {
		return err
	}
	files := append(authority.shared.encodeFiles(), file{keyFile, keyPEM}, file{certificateFile, certificatePEM})
	if err := writeFiles(directory, files...); err != nil {
		return err
	}
	return authority.renewListenerCertificate(directory)
}

func createCA() (certificatePEM, keyPEM []byte, err error) {
	template := newCertificateTemplate("Coralreel cluster CA", caValidityYears)
	template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
	return createCertificate(template, nil)
}

// findCA returns the key at keyPath, with that one of the trusted certificates which belongs to it.
func findCA(trustedPEM []byte, keyPath string) (tls.Certificate, error) {
	keyPEM, err := readTextFile(keyPath)
	if err != nil {
		return tls.Certificate{}, err
	}
	for block, rest := pem.Decode(trustedPEM); block != nil; block, rest = pem.Decode(rest) {
		if pair, err := tls.X509KeyPair(pem.EncodeToMemory(block), keyPEM); err == nil {
			return pair, nil
		}
	}
	return tls.Certificate{}, fmt.Errorf("keyPath=%q is not the PEM key of a certificate in %s", keyPath, caCertificateFile)
}

func newCertificateTemplate(commonName string, validityYears int) *x509.Certificate {
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: commonName},
		// A machine whose clock is behind the operator's must accept a new certificate.
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Now().AddDate(validityYears, 0, 0),
		BasicConstraintsValid: true,
	}
}

// createCertificate generates a P-256 key and its certificate, self-signed if issuer is nil.
func createCertificate(template *x509.Certificate, issuer *tls.Certificate) (certificatePEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), nil
}

// ReadKeyPair reads PEM files with any line ending.
func ReadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificatePEM, certificateErr := readTextFile(certificatePath)
	keyPEM, keyErr := readTextFile(keyPath)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	pair, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("parse key pair: certificatePath=%q keyPath=%q: %w", certificatePath, keyPath, err)
	}
	return pair, nil
}
