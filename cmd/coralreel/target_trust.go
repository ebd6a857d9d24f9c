package main

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/config"
)

// trustCAFile makes every HTTP client of the process trust the certificates at path, besides the
// system's certificate directories. crypto/x509 reads SSL_CERT_FILE at the first handshake, and would
// silently ignore a missing or malformed file.
func trustCAFile(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read --ca-file or $%s: %w", config.CAFileVariable, err)
	}
	certificatesPEM := bytes.ReplaceAll(content, []byte("\uFEFF"), nil)
	if !x509.NewCertPool().AppendCertsFromPEM(certificatesPEM) {
		return fmt.Errorf("read --ca-file or $%s: path=%q has no PEM certificate", config.CAFileVariable, path)
	}
	// crypto/x509 would skip each certificate that follows a mark, and would find a pipe empty.
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || len(certificatesPEM) < len(content) {
		if path, err = createMemoryFile(certificatesPEM); err != nil {
			return fmt.Errorf("copy --ca-file or $%s to memory: %w", config.CAFileVariable, err)
		}
	}
	return os.Setenv("SSL_CERT_FILE", path)
}

// createMemoryFile returns a path that has content until the process exits.
func createMemoryFile(content []byte) (path string, err error) {
	descriptor, err := unix.MemfdCreate("ca", unix.MFD_CLOEXEC)
	if err == nil {
		_, err = unix.Write(descriptor, content)
	}
	return fmt.Sprintf("/proc/self/fd/%d", descriptor), err
}
