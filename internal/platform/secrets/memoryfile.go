package secrets

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// MemoryFiles hold the loaded credentials, for a library that takes only paths and reads them at every handshake.
// The credentials directory is unsuitable for that: its files may be ones that Reload has refused or not yet seen.
// The paths are valid in this process, for as long as the MemoryFiles are reachable.
type MemoryFiles struct {
	credentials            *Credentials
	caCertificate, keyPair *os.File
}

// NewMemoryFiles returns files with the current state of credentials.
func NewMemoryFiles(credentials *Credentials) (*MemoryFiles, error) {
	loaded := credentials.current.Load()
	key, err := x509.MarshalPKCS8PrivateKey(loaded.certificate.PrivateKey)
	keyPairPEM := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
	for _, certificate := range loaded.certificate.Certificate {
		keyPairPEM = append(keyPairPEM, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
	}
	caCertificate, caErr := createMemoryFile(loaded.caCertificatePEM)
	keyPair, keyPairErr := createMemoryFile(keyPairPEM)
	if err := errors.Join(err, caErr, keyPairErr); err != nil {
		return nil, fmt.Errorf("copy the credentials to memory files: %w", err)
	}
	return &MemoryFiles{credentials: credentials, caCertificate: caCertificate, keyPair: keyPair}, nil
}

func createMemoryFile(contents []byte) (*os.File, error) {
	descriptor, err := unix.MemfdCreate("credentials", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "credentials")
	_, err = file.Write(contents)
	return file, err
}

// GetPaths returns paths that UpdateContents does not change.
func (files *MemoryFiles) GetPaths() Paths {
	getPath := func(file *os.File) string { return fmt.Sprintf("/proc/self/fd/%d", file.Fd()) }
	return Paths{CACertificate: getPath(files.caCertificate), Certificate: getPath(files.keyPair), Key: getPath(files.keyPair)}
}

// UpdateContents follows a Reload. It replaces each file atomically.
func (files *MemoryFiles) UpdateContents() error {
	next, err := NewMemoryFiles(files.credentials)
	if err != nil {
		return err
	}
	for target, source := range map[*os.File]*os.File{files.caCertificate: next.caCertificate, files.keyPair: next.keyPair} {
		err = errors.Join(err, os.NewSyscallError("dup3", unix.Dup3(int(source.Fd()), int(target.Fd()), unix.O_CLOEXEC)), source.Close())
	}
	return err
}
