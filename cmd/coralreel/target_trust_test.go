package main

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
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

func TestCAFileMayBeAPipe(t *testing.T) {
	t.Setenv("SSL_CERT_FILE", "")
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	reader, writer, err := os.Pipe()
	testsupport.RequireSuccess(t, err)
	defer reader.Close()
	_, err = writer.Write(certificatePEM)
	testsupport.RequireSuccess(t, errors.Join(err, writer.Close()))
	flags := &targetFlags{caPath: fmt.Sprint("/dev/fd/", reader.Fd()), endpoints: []string{server.URL}}
	for range 2 {
		_, err = flags.resolve()
		testsupport.RequireSuccess(t, err)
	}
	if trustedPEM, err := os.ReadFile(os.Getenv("SSL_CERT_FILE")); !bytes.Equal(trustedPEM, certificatePEM) {
		t.Errorf("trustedPEM=%q error=%v, expected the certificate", trustedPEM, err)
	}
}
