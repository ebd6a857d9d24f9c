package settings

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/s3/sqldb"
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
		`spool_bytes = -1`:            "spool_bytes=-1",
		`spool_bytes = "1,5GiB"`:      "expected a size",
		`trusted_proxies = ["proxy"]`: "CIDR",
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

func TestSettingsTakeTheUnitsOfANode(t *testing.T) {
	loaded, err := loadText(t, t.TempDir(), `video_cache_bytes = "1GiB"
		extent_bytes = 2_000_000
		spool_bytes = 0x400
		drain_period = "3min"
		shutdown_timeout = "1d"`)
	if err != nil || loaded.VideoCacheBytes != 1<<30 || loaded.ExtentBytes != 2e6 || loaded.SpoolBytes != 1024 ||
		loaded.DrainPeriod.Duration != 3*time.Minute || loaded.ShutdownTimeout.Duration != 24*time.Hour {
		t.Errorf("settings=%+v err=%v", loaded, err)
	}
}

func TestNoProxiesDifferFromUnknownProxies(t *testing.T) {
	for text, expectedCount := range map[string]int{"": -1, "trusted_proxies = []": 0, `trusted_proxies = ["10.0.0.0/8", " ::1"]`: 2} {
		loaded, err := loadText(t, t.TempDir(), text)
		if err != nil {
			t.Fatal(err)
		}
		if proxies := loaded.ListTrustedProxies(); (proxies == nil) != (expectedCount < 0) || len(proxies) != max(expectedCount, 0) {
			t.Errorf("text=%s proxies=%#v", text, proxies)
		}
	}
}

// No case connects to a database: each fails in Load, or in the parser of its URL.
func TestErrorsOmitThePassword(t *testing.T) {
	for _, text := range []string{
		"database = \"postgres://user:SECRET@127.0.0.1/names\"\nlisten_address = 127.0.0.1:1",
		`database = postgres://user:SECRET@127.0.0.1/names`,
		`database = "postgres://user:SECRET@127.0.0.1/names`,
		`database = ["postgres://user:SECRET@127.0.0.1/names"]`,
		`database = "host=127.0.0.1 password=SECRET dbname=names"`,
		`database = "Server=127.0.0.1;Password=SECRET"`,
		`database = "postgres:/user:SECRET@127.0.0.1/names"`,
		`database = "user:SECRET@127.0.0.1/names"`,
		`database = "password=SECRET://"`,
		`database = "postgres://user:SECRET/SECRET@127.0.0.1/names"`,
		`database = "postgres://user:SECRET@SECRET@127.0.0.1/names"`,
		`database = "postgres://user:SECRET%zz@127.0.0.1/names"`,
		`database = "postgres://user:SECRET SECRET@127.0.0.1:x/names"`,
		`database = "postgres://user:SECRET127.0.0.1/names"`,
		`database = "postgres://127.0.0.1/names?password=SECRET%zz"`,
		`database = "postgres://127.0.0.1/names?password=SECRET&SECRET"`,
		`standby_database = "host=127.0.0.1 password=SECRET"`,
	} {
		loaded, err := loadText(t, t.TempDir(), text)
		if err == nil {
			_, err = sqldb.Open(loaded.Database)
		}
		if err == nil || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("text=%s: err=%v", text, err)
		}
	}
	for _, endpoint := range []string{"https://user:SECRET@127.0.0.1", "user:SE/CRET@127.0.0.1", "https://127.0.0.1?token=SECRET"} {
		if _, err := (&Settings{Endpoints: []string{endpoint}}).NewClient(""); err == nil || strings.Contains(err.Error(), "CRET") {
			t.Errorf("endpoint=%s: err=%v", endpoint, err)
		}
	}
}

func TestValidDatabasesAreAccepted(t *testing.T) {
	for _, location := range []string{
		"index.db", "/srv/s3@east/a=b 1:2.db", "postgresql://user:a%40b@db-0:5432,[::1]:1,db-1/names?sslmode=require&options=-c%20a=b", "postgres://user@/names?host=/run",
	} {
		if err := validateDatabase("database", location); err != nil {
			t.Errorf("location=%s: %v", location, err)
		}
	}
}
