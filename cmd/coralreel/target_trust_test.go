package main

import (
	"crypto/x509"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestCAFileMayHaveByteOrderMark(t *testing.T) {
	t.Setenv("SSL_CERT_FILE", "")
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	path := filepath.Join(t.TempDir(), "ca.crt")
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	testsupport.RequireSuccess(t, os.WriteFile(path, append([]byte("\uFEFF"), certificatePEM...), 0o600))
	testsupport.RequireSuccess(t, trustCAFile(path))
	trustedPEM, err := os.ReadFile(os.Getenv("SSL_CERT_FILE"))
	if testsupport.RequireSuccess(t, err); !x509.NewCertPool().AppendCertsFromPEM(trustedPEM) {
		t.Errorf("trustedPEM=%q has no certificate", trustedPEM)
	}
}
