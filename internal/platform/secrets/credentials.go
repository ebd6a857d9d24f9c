package secrets

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
)

// Paths locates the PEM files of a process, for libraries that read them themselves.
type Paths struct{ CACertificate, Certificate, Key string }

// Credentials are the secrets of one process. They are safe for concurrent use.
type Credentials struct {
	directory string
	current   atomic.Pointer[snapshot]

	listenersMutex sync.Mutex
	listeners      []*listenerKeyPair // only appended to
}

// snapshot is one immutable, validated reading of a credentials directory.
type snapshot struct {
	sharedSecrets
	certificate   tls.Certificate
	issuer        *x509.Certificate // the CA of certificate
	roots         *x509.CertPool
	namesByDigest map[[sha256.Size]byte]string
}

// LoadCredentials reads and validates the directory that Authority.IssueCredentials wrote.
func LoadCredentials(directory string) (*Credentials, error) {
	credentials := &Credentials{directory: directory}
	loaded, err := credentials.readSnapshot()
	if err != nil {
		return nil, fmt.Errorf("load credentials: directory=%q: %w", directory, err)
	}
	credentials.current.Store(loaded)
	return credentials, nil
}

// Reload rereads the credentials directory and each listener's key pair. Established connections are
// unaffected. After an error, which includes an expired certificate, nothing has changed.
func (credentials *Credentials) Reload() error {
	loaded, err := credentials.readReplacement()
	if err != nil {
		err = fmt.Errorf("reload credentials: directory=%q: %w", credentials.directory, err)
	}
	chains := map[*listenerKeyPair]*certificateChain{}
	for _, listener := range credentials.getListeners() {
		chain, chainErr := listener.readValidChain()
		chains[listener], err = chain, errors.Join(err, chainErr)
	}
	if err != nil {
		return err
	}
	credentials.current.Store(loaded)
	for listener, chain := range chains {
		listener.current.Store(chain)
	}
	return nil
}

// readReplacement is readSnapshot, and fails if the name or the cluster key has changed.
func (credentials *Credentials) readReplacement() (*snapshot, error) {
	loaded, err := credentials.readSnapshot()
	switch {
	case err != nil:
	case loaded.getName() != credentials.GetName():
		err = fmt.Errorf("certificateName=%q expectedName=%q", loaded.getName(), credentials.GetName())
	case !bytes.Equal(loaded.clusterKey, credentials.GetClusterKey()):
		err = errors.New("the cluster key has changed")
	}
	return loaded, err
}

func (credentials *Credentials) readSnapshot() (*snapshot, error) {
	shared, err := readSharedSecrets(credentials.directory)
	if err != nil {
		return nil, err
	}
	paths := credentials.GetPaths()
	certificate, err := ReadKeyPair(paths.Certificate, paths.Key)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(shared.caCertificatePEM) {
		return nil, fmt.Errorf("parse CA: path=%q: the file has no PEM certificate", paths.CACertificate)
	}
	chains, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: ClusterServerName})
	if err != nil {
		return nil, fmt.Errorf("verify certificate: path=%q: %w", paths.Certificate, err)
	}
	var issuers []*x509.Certificate // Several if a CA certificate was reissued for the same key.
	for _, chain := range chains {
		issuers = append(issuers, chain[len(chain)-1])
	}
	return &snapshot{
		sharedSecrets: shared, certificate: certificate, issuer: slices.MaxFunc(issuers, compareExpiry), roots: roots,
		namesByDigest: shared.indexTokenNames(),
	}, nil
}

func (loaded *snapshot) getName() string { return loaded.certificate.Leaf.Subject.CommonName }

// GetName returns the process name in the certificate.
func (credentials *Credentials) GetName() string { return credentials.current.Load().getName() }

// GetClusterKey returns a copy of the key that authenticates video IDs.
func (credentials *Credentials) GetClusterKey() []byte {
	return bytes.Clone(credentials.current.Load().clusterKey)
}

// GetPaths returns the paths of the PEM files.
func (credentials *Credentials) GetPaths() Paths {
	return Paths{
		CACertificate: filepath.Join(credentials.directory, caCertificateFile),
		Certificate:   filepath.Join(credentials.directory, certificateFile),
		Key:           filepath.Join(credentials.directory, keyFile),
	}
}

// IsAdminToken reports whether token is a valid admin token.
func (credentials *Credentials) IsAdminToken(token string) bool {
	return containsToken(credentials.current.Load().tokens[adminTokensFile], token)
}

// IsUploadToken reports whether token is a valid upload token or admin token.
func (credentials *Credentials) IsUploadToken(token string) bool {
	return credentials.isScopedToken(uploadTokensFile, token)
}

// IsDeleteToken reports whether token is a valid delete token or admin token.
func (credentials *Credentials) IsDeleteToken(token string) bool {
	return credentials.isScopedToken(deleteTokensFile, token)
}

// IsGatewayToken reports whether token is a valid gateway token or admin token.
func (credentials *Credentials) IsGatewayToken(token string) bool {
	return credentials.isScopedToken(GatewayTokensFile, token)
}

// IsListToken reports whether token is a valid list token or admin token.
func (credentials *Credentials) IsListToken(token string) bool {
	return credentials.isScopedToken(listTokensFile, token)
}

func (credentials *Credentials) isScopedToken(fileName, token string) bool {
	return containsToken(credentials.current.Load().tokens[fileName], token) || credentials.IsAdminToken(token)
}

// GetReadURLKeys returns the valid keys of read URLs, the one that signs first. The caller must not modify them.
func (credentials *Credentials) GetReadURLKeys() []string {
	return credentials.current.Load().tokens[ReadURLKeysFile]
}

// GetUploadURLKeys returns the valid keys of upload URLs, at least one. The first one signs.
func (credentials *Credentials) GetUploadURLKeys() (keys [][]byte) {
	loaded := credentials.current.Load()
	for _, line := range loaded.getUploadURLLines() {
		key := []byte(line)
		if line == clusterKeyPlaceholder {
			key = bytes.Clone(loaded.clusterKey)
		}
		keys = append(keys, key)
	}
	return keys
}

// GetCallbackKeys returns the keys that sign the callbacks of uploads. The caller must not modify them.
func (credentials *Credentials) GetCallbackKeys() []string {
	return credentials.current.Load().tokens[callbackKeysFile]
}

// containsToken compares digests, so its duration reveals neither a prefix nor the length of a token.
func containsToken(validTokens []string, token string) bool {
	digest, matchCount := sha256.Sum256([]byte(token)), 0
	for _, validToken := range validTokens {
		validDigest := sha256.Sum256([]byte(validToken))
		matchCount += subtle.ConstantTimeCompare(digest[:], validDigest[:])
	}
	return matchCount > 0
}

// NewServerTLSConfig returns a configuration that accepts only processes of this cluster. It follows
// Reload for the own certificate, and trusts the CA certificates that are current at this call.
func (credentials *Credentials) NewServerTLSConfig() *tls.Config {
	configuration := newTLSConfig()
	configuration.ClientAuth = tls.RequireAndVerifyClientCert
	configuration.ClientCAs = credentials.current.Load().roots
	configuration.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return &credentials.current.Load().certificate, nil
	}
	return configuration
}

// NewClientTLSConfig returns a configuration that accepts only the process named peerName, or any
// process of this cluster if peerName is ClusterServerName. It follows Reload like NewServerTLSConfig.
func (credentials *Credentials) NewClientTLSConfig(peerName string) *tls.Config {
	configuration := newTLSConfig()
	configuration.RootCAs = credentials.current.Load().roots
	configuration.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &credentials.current.Load().certificate, nil
	}
	// Host name matching ignores letter case, whereas process names are compared exactly.
	configuration.ServerName = ClusterServerName
	configuration.VerifyConnection = func(state tls.ConnectionState) error {
		if actualName := GetPeerName(state); actualName != peerName && peerName != ClusterServerName {
			return fmt.Errorf("verify peer: actualName=%q expectedName=%q", actualName, peerName)
		}
		return nil
	}
	return configuration
}

// GetPeerName returns the process name of the other side of a mutually authenticated connection.
func GetPeerName(state tls.ConnectionState) string {
	return state.PeerCertificates[0].Subject.CommonName
}

func newTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		// Small first records help a browser to render early. Here they would only add work per message.
		DynamicRecordSizingDisabled: true,
	}
}
