package secrets

import (
	"bytes"
	"crypto/rand"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/coralreel/coralreel/internal/platform/fsutil"
)

// A rotation has several steps. Processes that hold the credentials of two consecutive steps can call
// each other, so every process must have reloaded those of one step before the next begins. A process
// learns of a step through IssueCredentials and Credentials.Reload.

// AddTokens starts a token rotation: it generates new current tokens and keeps the others valid.
func (authority *Authority) AddTokens() error {
	return authority.replaceTokens(append([]string{rand.Text()}, authority.shared.adminTokens...),
		append([]string{rand.Text()}, authority.shared.uploadTokens...))
}

// RetireTokens ends a token rotation: only the current tokens stay valid.
func (authority *Authority) RetireTokens() error {
	return authority.replaceTokens(authority.shared.adminTokens[:1], authority.shared.uploadTokens[:1])
}

func (authority *Authority) replaceTokens(adminTokens, uploadTokens []string) error {
	err := writeFiles(authority.directory,
		file{adminTokensFile, encodeTokens(adminTokens)}, file{uploadTokensFile, encodeTokens(uploadTokens)})
	if err != nil {
		return fmt.Errorf("replace tokens: %w", err)
	}
	authority.shared.adminTokens, authority.shared.uploadTokens = adminTokens, uploadTokens
	return nil
}

// AddCA starts a CA rotation: it generates the next CA, which is trusted but does not sign yet.
// It changes nothing if there is a next CA already.
func (authority *Authority) AddCA() error {
	if authority.hasNextCA() {
		return nil
	}
	certificatePEM, keyPEM, err := createCA()
	if err != nil {
		return fmt.Errorf("add CA: %w", err)
	}
	trustedPEM := bytes.Join([][]byte{bytes.TrimSpace(authority.shared.caCertificatePEM), certificatePEM}, []byte("\n"))
	// A key without its certificate is not a next CA, so an interrupted call can be repeated.
	if err := writeFiles(authority.directory, file{nextCAKeyFile, keyPEM}, file{caCertificateFile, trustedPEM}); err != nil {
		return fmt.Errorf("add CA: %w", err)
	}
	authority.shared.caCertificatePEM = trustedPEM
	return nil
}

// SwitchCA makes the next CA the one that signs, and deletes the key of the previous one, which stays trusted.
func (authority *Authority) SwitchCA() error {
	nextKeyPath := filepath.Join(authority.directory, nextCAKeyFile)
	next, err := findCA(authority.shared.caCertificatePEM, nextKeyPath)
	if err != nil {
		return fmt.Errorf("switch CA: no CA was added since the last switch: %w", err)
	}
	if err := os.Rename(nextKeyPath, filepath.Join(authority.directory, caKeyFile)); err != nil {
		return fmt.Errorf("switch CA: %w", err)
	}
	authority.ca = next
	return fsutil.SyncDirectory(authority.directory)
}

// RetireCA ends a CA rotation: only the CA that signs stays trusted.
func (authority *Authority) RetireCA() error {
	if authority.hasNextCA() {
		return errors.New("retire CA: the added CA does not sign yet; switch to it first")
	}
	trustedPEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.ca.Leaf.Raw})
	if err := writeFiles(authority.directory, file{caCertificateFile, trustedPEM}); err != nil {
		return fmt.Errorf("retire CA: %w", err)
	}
	authority.shared.caCertificatePEM = trustedPEM
	return nil
}

func (authority *Authority) hasNextCA() bool {
	_, err := findCA(authority.shared.caCertificatePEM, filepath.Join(authority.directory, nextCAKeyFile))
	return err == nil
}
