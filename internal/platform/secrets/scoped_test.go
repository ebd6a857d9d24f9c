package secrets

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestOptionalSecretsAreAddedToAnOlderAuthority(t *testing.T) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	directory := t.TempDir()
	_, err := CreateAuthority(directory)
	requireSuccess(err)
	for _, name := range optionalFiles {
		requireSuccess(os.Remove(filepath.Join(directory, name)))
	}
	authority, err := LoadAuthority(directory)
	requireSuccess(err)
	applyStep := func(step func() error) *Credentials {
		processDirectory := t.TempDir()
		requireSuccess(errors.Join(step(), authority.IssueCredentials("east-0", processDirectory)))
		loaded, err := LoadCredentials(processDirectory)
		requireSuccess(err)
		return loaded
	}
	if older := applyStep(authority.RetireTokens); older.IsDeleteToken("") || older.IsGatewayToken("") || older.IsListToken("") ||
		older.GetReadURLKeys() != nil {
		t.Error("an absent file makes a token or key valid")
	}

	loaded := applyStep(authority.AddTokens)
	checks := map[string]func(string) bool{
		adminTokensFile: loaded.IsAdminToken, uploadTokensFile: loaded.IsUploadToken,
		deleteTokensFile: loaded.IsDeleteToken, GatewayTokensFile: loaded.IsGatewayToken, listTokensFile: loaded.IsListToken,
	}
	for _, name := range tokenFiles {
		for scope, isValid := range checks {
			if actual := isValid(authority.shared.tokens[name][0]); actual != (name == scope || name == adminTokensFile) {
				t.Errorf("token of %s in the scope of %s: isValid=%t", name, scope, actual)
			}
		}
	}

	var generations [3][]string
	for generation := range generations {
		generations[generation] = applyStep(authority.RotateReadURLKeys).GetReadURLKeys()
	}
	for signer, signerKeys := range generations {
		for verifier, verifierKeys := range generations {
			if actual := slices.Contains(verifierKeys, signerKeys[0]); actual != (max(signer-verifier, verifier-signer) <= 1) {
				t.Errorf("signerGeneration=%d verifierGeneration=%d: isAccepted=%t", signer, verifier, actual)
			}
		}
	}
}
