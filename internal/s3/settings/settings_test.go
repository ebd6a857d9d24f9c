package settings

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func loadText(t *testing.T, directory, text string) (*Settings, error) {
	path := filepath.Join(directory, "s3.toml")
	if err := os.WriteFile(path, []byte("\ufeffendpoints = [\"127.0.0.1:1\"]\r\n"+text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestInvalidSettingsNameTheirCause(t *testing.T) {
	for text, expectedCause := range map[string]string{
		`listen_address = ":7480"`:    "plaintext = true",
		`listen_address = "7480"`:     "listen_address",
		`tls_key_file = "a"`:          "tls_certificate_file",
		`min_part_bytes = 1000`:       "min_part_bytes=1000",
		`domain = "https://s3.test"`:  "without a scheme",
		`extent_bytes = 0`:            "extent_bytes=0",
		`collection_delay = "0s"`:     "positive duration",
		`collection_delay = 900`:      "positive duration",
		`root_access_key = "a/b"`:     "root_access_key",
		`data_base = "/tmp/index.db"`: `line 2: unknown key "data_base"`,
	} {
		if _, err := loadText(t, t.TempDir(), text); err == nil || !strings.Contains(err.Error(), expectedCause) {
			t.Errorf("text=%s: err=%v expectedCause=%q", text, err, expectedCause)
		}
	}
}

func TestSecretsAreCreatedBesideTheFileAndNeverReplaced(t *testing.T) {
	directory := t.TempDir()
	loaded, err := loadText(t, directory, `database = "postgres://127.0.0.1/names"`)
	if err != nil || loaded.Database != "postgres://127.0.0.1/names" {
		t.Fatalf("settings=%+v err=%v", loaded, err)
	}
	writeErr := os.WriteFile(filepath.Join(directory, RootSecretFile), []byte("\ufeff# chosen\r\n secret-of-the-operator \r\n"), 0o600)
	creationErr := loaded.CreateMissingSecrets()
	rootSecret, rootErr := loaded.ReadSecret(RootSecretFile)
	namesKey, namesErr := loaded.ReadSecret(NamesKeyFile)
	if err := errors.Join(writeErr, creationErr, rootErr, namesErr); err != nil || rootSecret != "secret-of-the-operator" || len(namesKey) < 32 {
		t.Errorf("rootSecret=%q namesKey=%q err=%v", rootSecret, namesKey, err)
	}
}
