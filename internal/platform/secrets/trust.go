package secrets

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"slices"
)

// Trust names the CAs of one reading of a credentials directory by the fingerprints of their public keys.
type Trust struct {
	Issuer     string   `json:"issuer"`
	TrustedCAs []string `json:"trusted_cas"`
}

// CanConnect reports whether two processes accept each other's certificates.
func (trust *Trust) CanConnect(peer *Trust) bool {
	return slices.Contains(trust.TrustedCAs, peer.Issuer) && slices.Contains(peer.TrustedCAs, trust.Issuer)
}

func (loaded *snapshot) describeTrust() *Trust {
	trust := &Trust{Issuer: computeFingerprint(loaded.issuer)}
	for block, rest := pem.Decode(loaded.caCertificatePEM); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil { // The pool of roots skips any other block too.
			trust.TrustedCAs = append(trust.TrustedCAs, computeFingerprint(certificate))
		}
	}
	return trust
}

func computeFingerprint(certificate *x509.Certificate) string {
	digest := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	return hex.EncodeToString(digest[:8])
}
