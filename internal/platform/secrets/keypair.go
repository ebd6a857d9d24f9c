package secrets

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

var settingPrefixes = map[CertificateUse]string{UseHTTP: "http.tls", UsePublic: "http.public", UseAdmin: "admin.tls"}

// listenerKeyPair is the reloadable key pair of an HTTP listener.
type listenerKeyPair struct {
	use                      CertificateUse
	certificatePath, keyPath string
	current                  atomic.Pointer[certificateChain]
	// host is the name by which viewers reach the node. It is nil except for a PublicCertificate that has been renewed.
	host atomic.Pointer[string]
}

// certificateChain is a key pair with its parsed certificates, the leaf first.
type certificateChain struct {
	pair         tls.Certificate
	certificates []*x509.Certificate
}

// LoadListenerTLSConfig returns the configuration of an HTTP listener, which follows Reload, or nil if
// certificatePath is empty. Unlike Reload it accepts an expired certificate, because the node's peers
// need its records; InspectCertificates reports it.
func (credentials *Credentials) LoadListenerTLSConfig(use CertificateUse, certificatePath, keyPath string) (*tls.Config, error) {
	if certificatePath == "" {
		return nil, nil
	}
	listener, err := credentials.addListener(use, certificatePath, keyPath)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &listener.current.Load().pair, nil },
	}, nil
}

func (credentials *Credentials) addListener(use CertificateUse, certificatePath, keyPath string) (*listenerKeyPair, error) {
	listener := &listenerKeyPair{use: use, certificatePath: certificatePath, keyPath: keyPath}
	chain, err := listener.readChain()
	if err != nil {
		return nil, err
	}
	listener.current.Store(chain)
	credentials.listenersMutex.Lock()
	defer credentials.listenersMutex.Unlock()
	credentials.listeners = append(credentials.listeners, listener)
	return listener, nil
}

func (credentials *Credentials) getListeners() []*listenerKeyPair {
	credentials.listenersMutex.Lock()
	defer credentials.listenersMutex.Unlock()
	return credentials.listeners
}

func (listener *listenerKeyPair) readChain() (chain *certificateChain, err error) {
	chain = &certificateChain{}
	if chain.pair, err = ReadKeyPair(listener.certificatePath, listener.keyPath); err == nil {
		chain.certificates, err = x509.ParseCertificates(slices.Concat(chain.pair.Certificate...))
	}
	if err != nil {
		return nil, fmt.Errorf("load %s_certificate_file and %[1]s_key_file: %w", settingPrefixes[listener.use], err)
	}
	return chain, nil
}

// readValidChain is readChain, and fails unless every certificate is valid now, or if only the current chain names the host.
func (listener *listenerKeyPair) readValidChain() (*certificateChain, error) {
	chain, err := listener.readChain()
	if err != nil {
		return nil, err
	}
	for _, certificate := range chain.certificates {
		if err := checkValidity(certificate, time.Now()); err != nil {
			return nil, fmt.Errorf("%s_certificate_file=%q: %w", settingPrefixes[listener.use], listener.certificatePath, err)
		}
	}
	if err := listener.checkHost(chain); err != nil && listener.checkHost(listener.current.Load()) == nil {
		return nil, err
	}
	return chain, nil
}

func (listener *listenerKeyPair) checkHost(chain *certificateChain) error {
	if host := listener.host.Load(); host != nil {
		if err := chain.verifyHost(*host); err != nil {
			return fmt.Errorf("%s_certificate_file=%q does not name the host of the node's URL: %w",
				settingPrefixes[listener.use], listener.certificatePath, err)
		}
	}
	return nil
}

func (chain *certificateChain) getExpiry() time.Time {
	return slices.MinFunc(chain.certificates, compareExpiry).NotAfter
}
