package secrets

import (
	"bytes"
	"crypto/rand"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/coralreel/coralreel/internal/platform/fsutil"
)

// A rotation has several steps. Processes that hold the credentials of two consecutive steps can call
// each other, so every process must have reloaded those of one step before the next begins. A process
// learns of a step through IssueCredentials and Credentials.Reload.

// AddTokens starts a token rotation: it generates new current tokens and keeps the others valid.
func (authority *Authority) AddTokens() error {
	return authority.replaceTokens(authority.shared.generateTokens())
}

// generateTokens returns, for each of tokenFiles, a new token of each name followed by the previous ones.
func (shared sharedSecrets) generateTokens() map[string][]string {
	tokens := map[string][]string{}
	for _, fileName := range tokenFiles {
		var newTokens []string
		for _, token := range shared.listCurrentTokens(fileName) {
			newTokens = append(newTokens, shared.generateToken(shared.tokenNames[token]))
		}
		if len(newTokens) == 0 {
			newTokens = []string{shared.generateToken("")}
		}
		tokens[fileName] = slices.Concat(newTokens, shared.tokens[fileName])
	}
	return tokens
}

// RetireTokens ends a token rotation: only the current tokens stay valid.
func (authority *Authority) RetireTokens() error {
	currentTokens := map[string][]string{}
	for _, name := range tokenFiles {
		if tokens := authority.shared.listCurrentTokens(name); tokens != nil {
			currentTokens[name] = tokens
		}
	}
	return authority.replaceTokens(currentTokens)
}

// RotateReadURLKeys applies RotateKeys to the keys of read URLs.
func (authority *Authority) RotateReadURLKeys() error {
	keys := RotateKeys(authority.shared.tokens[ReadURLKeysFile])
	return authority.replaceTokens(map[string][]string{ReadURLKeysFile: keys})
}

// RotateUploadURLKeys applies RotateKeys to the keys of upload URLs. In a cluster from before release 0.7.0 those begin
// with the cluster key, which the third rotation invalidates.
func (authority *Authority) RotateUploadURLKeys() error {
	return authority.replaceTokens(map[string][]string{uploadURLKeysFile: RotateKeys(authority.shared.getUploadURLLines())})
}

// RotateCallbackKeys applies RotateKeys to the keys of upload callbacks.
func (authority *Authority) RotateCallbackKeys() error {
	return authority.replaceTokens(map[string][]string{callbackKeysFile: RotateKeys(authority.shared.tokens[callbackKeysFile])})
}

// RotateKeys advances a list of the current, the next and the previous key. Only the current key signs. The next
// one is accepted beforehand, so a process that has not reloaded yet accepts the signatures of one that has.
func RotateKeys(keys []string) []string {
	switch len(keys) {
	case 0:
		return []string{rand.Text(), rand.Text()}
	case 1:
		return []string{keys[0], rand.Text()}
	default:
		return []string{keys[1], rand.Text(), keys[0]}
	}
}

// replaceTokens replaces the files that are the keys of tokens.
func (authority *Authority) replaceTokens(tokens map[string][]string) error {
	if err := writeFiles(authority.directory, authority.shared.encodeTokenFiles(tokens, authority.shared.comments)...); err != nil {
		return fmt.Errorf("replace tokens: %w", err)
	}
	maps.Copy(authority.shared.tokens, tokens)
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
