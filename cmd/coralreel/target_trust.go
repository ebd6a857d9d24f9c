package main

import (
	"crypto/x509"
	"fmt"
	"os"

	"github.com/coralreel/coralreel/internal/platform/config"
)

// trustCAFile makes every HTTP client of the process trust the certificates at path, besides the
// system's certificate directories. crypto/x509 reads SSL_CERT_FILE at the first handshake, and would
// silently ignore a missing or malformed file.
func trustCAFile(path string) error {
	certificatesPEM, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read --ca-file or $%s: %w", config.CAFileVariable, err)
	}
	if !x509.NewCertPool().AppendCertsFromPEM(certificatesPEM) {
		return fmt.Errorf("read --ca-file or $%s: path=%q has no PEM certificate", config.CAFileVariable, path)
	}
	return os.Setenv("SSL_CERT_FILE", path)
}
