package main

import (
	"bytes"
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
	markedPEM := append([]byte("\uFEFF"), certificatePEM...)
	for _, fileCount := range []int{1, 2} { // A bundle is a concatenation of files.
		testsupport.RequireSuccess(t, os.WriteFile(path, bytes.Repeat(markedPEM, fileCount), 0o600))
		testsupport.RequireSuccess(t, trustCAFile(path))
		trustedPEM, err := os.ReadFile(os.Getenv("SSL_CERT_FILE"))
		if testsupport.RequireSuccess(t, err); !bytes.Equal(trustedPEM, bytes.Repeat(certificatePEM, fileCount)) {
			t.Errorf("fileCount=%d trustedPEM=%q, expected every certificate and no byte order mark", fileCount, trustedPEM)
		}
	}
}
