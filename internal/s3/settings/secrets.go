package settings

import (
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/platform/fsutil"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/platform/textinput"
)

// The files that CreateMissingSecrets writes to the secrets directory. All gateways of a cluster need the same.
const (
	NamesKeyFile   = "names.key"
	RootSecretFile = "root.secret"
)

// ReadSecret returns the first line of a file in the secrets directory that is neither blank nor a comment.
func (s *Settings) ReadSecret(fileName string) (string, error) {
	lines, err := secrets.ReadTokens(filepath.Join(s.SecretsDirectory, fileName))
	if err != nil {
		return "", fmt.Errorf("read %s: %w", fileName, err)
	}
	return lines[0], nil
}

// GenerateSecret returns a new value for NamesKeyFile or RootSecretFile.
func GenerateSecret() string { return rand.Text() + rand.Text() }

// CreateMissingSecrets generates NamesKeyFile and RootSecretFile. It never replaces a file.
func (s *Settings) CreateMissingSecrets() error {
	for _, fileName := range []string{NamesKeyFile, RootSecretFile} {
		file, err := os.OpenFile(filepath.Join(s.SecretsDirectory, fileName), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if errors.Is(err, fs.ErrExist) {
			continue
		}
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(file, GenerateSecret())
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return errors.Join(err, os.Remove(file.Name()))
		}
	}
	return fsutil.SyncDirectory(s.SecretsDirectory)
}

// NewClient returns a client of the cluster that sends token.
func (s *Settings) NewClient(token string) (*client.Client, error) {
	options := client.Options{Endpoints: s.Endpoints, Token: token, DeletesS3Videos: true}
	var err error
	if options.RootCAs, err = s.ReadRootCAs(); err != nil {
		return nil, err
	}
	return client.New(options)
}

// ReadRootCAs returns the certificates of ca_file, or nil for those of the system.
func (s *Settings) ReadRootCAs() (*x509.CertPool, error) {
	if s.CAFile == "" {
		return nil, nil
	}
	certificatesPEM, err := os.ReadFile(s.CAFile)
	if err != nil {
		return nil, fmt.Errorf("read ca_file: %w", err)
	}
	rootCAs := x509.NewCertPool()
	if !rootCAs.AppendCertsFromPEM([]byte(textinput.TrimText(string(certificatesPEM)))) {
		return nil, fmt.Errorf("ca_file=%q has no PEM certificate", s.CAFile)
	}
	return rootCAs, nil
}
