//go:build linux

package main

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
)

// The directory and the file names are those that MinIO expects.
func (c *comparison) getCertificateDirectory() string { return filepath.Join(c.directory, "certs") }

func (c *comparison) getCertificatePaths() (certificatePath, keyPath string) {
	return filepath.Join(c.getCertificateDirectory(), "public.crt"), filepath.Join(c.getCertificateDirectory(), "private.key")
}

// createCertificate writes the self-signed certificate of all systems, and makes the generator trust it.
func (c *comparison) createCertificate(ctx context.Context) error {
	certificatePath, keyPath := c.getCertificatePaths()
	if err := os.Mkdir(c.getCertificateDirectory(), 0o700); err != nil {
		return err
	}
	if err := runProgram(exec.CommandContext(ctx, "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
		"-subj", "/CN=benchmark", "-addext", "subjectAltName=IP:127.0.0.1", "-out", certificatePath, "-keyout", keyPath)); err != nil {
		return err
	}
	return os.Setenv("SSL_CERT_FILE", certificatePath)
}
