package secrets

import (
	"bytes"
	"crypto/tls"
	"slices"
)

// PublicCertificate is the certificate of a node's public URL, which browsers accept. An ACME client replaces its
// files every few weeks, and often cannot signal the node, so Renew picks them up without a Reload.
type PublicCertificate struct{ listener *listenerKeyPair }

// AddPublicCertificate makes configuration, from LoadListenerTLSConfig, present the certificate at certificatePath to the
// clients that ask for one of its names. All others, such as a proxy that dials an address, keep the previous one.
func (credentials *Credentials) AddPublicCertificate(configuration *tls.Config, certificatePath, keyPath string) (*PublicCertificate, error) {
	listener, err := credentials.addListener(UsePublic, certificatePath, keyPath)
	if err != nil {
		return nil, err
	}
	getDefaultCertificate := configuration.GetCertificate
	configuration.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if chain := listener.current.Load(); hello.ServerName != "" && chain.verifyHost(hello.ServerName) == nil {
			return &chain.pair, nil
		}
		return getDefaultCertificate(hello)
	}
	return &PublicCertificate{listener}, nil
}

// Renew rereads the files, and reports whether it has replaced the certificate. It keeps the current one if the files
// are invalid or expired, or if only the current one names host. It also fails if the certificate in use lacks host.
// From then on, Reload and InspectCertificates apply the same rule to the files.
func (public *PublicCertificate) Renew(host string) (isRenewed bool, err error) {
	public.listener.host.Store(&host)
	current := public.listener.current.Load()
	next, err := public.listener.readValidChain()
	if err != nil {
		return false, err
	}
	err = public.listener.checkHost(next)
	if slices.EqualFunc(next.pair.Certificate, current.pair.Certificate, bytes.Equal) {
		return false, err
	}
	return public.listener.current.CompareAndSwap(current, next), err // A concurrent Reload takes precedence.
}

func (chain *certificateChain) verifyHost(host string) error {
	return chain.certificates[0].VerifyHostname(host)
}
