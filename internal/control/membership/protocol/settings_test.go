package protocol

import (
	"encoding/json"
	"maps"
	"reflect"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/platform/config"
)

func TestParseSettingsNamesTheCommand(t *testing.T) {
	for _, assignment := range []string{"stripe.width", "stripe.width=2", "width=4"} {
		_, err := ParseSettings([]string{assignment})
		if err == nil || !strings.HasPrefix(err.Error(), "cluster set") {
			t.Errorf("assignment=%q err=%v", assignment, err)
		}
	}
}

func TestSettingsJSONIsValidatedAndNormalized(t *testing.T) {
	for document, expectedText := range map[string]string{
		`{" Log.Level ":" DEBUG\r\n","scrub.interval":null}`:     `{"log.level":"debug","scrub.interval":null}`,
		`{"upload.max_bytes":1048576,"repair.delay":"1h 30min"}`: `{"repair.delay":"1h30m","upload.max_bytes":"1MiB"}`,
		`{"repair.bytes_per_second":"1.5 GB/s"}`:                 `"1500MB"`,
		`{"stripe.width":12}`:                                    `{"stripe.width":"12"}`,
		`{"stripe.width":null}`:                                  "cannot be unset",
		`{"stripe.width":12,"log.level":"warn"}`:                 "cannot be combined",
		`{"stripe.width":12,"upload.max_bytes":1}`:               "cannot be combined",
		`{"log.level":"warn","LOG.LEVEL":"info"}`:                "named twice",
		`{"log.level":""}`:                                       "empty value",
		`{"log.level":["warn"]}`:                                 "invalid value",
		`{"upload.max_bytes":"2GiB"}`:                            "invalid value",
		`{"cache.memory_bytes":-1}`:                              "invalid value",
		`{"http.listen_address":":80"}`:                          "without a restart",
		`{"log.levels":null}`:                                    "unknown key",
		`{"log.level":"` + strings.Repeat("a", 300) + `"}`:       "exceeds maxBytes",
	} {
		var settings Settings
		err := json.Unmarshal([]byte(document), &settings)
		result, _ := json.Marshal(settings)
		if err != nil {
			result = []byte(err.Error())
		}
		if !strings.Contains(string(result), expectedText) {
			t.Errorf("document=%s: result=%s expectedText=%s", document, result, expectedText)
		}
	}
}

// FuzzParseSettings checks that the normalized value, which is parsed again by every process, means what the operator wrote.
func FuzzParseSettings(f *testing.F) {
	for _, seed := range []string{"scrub.interval=1h0m10s", "cache.memory_bytes=1.5GB", "http.drain_period=0", "log.level=WARN", "repair.delay=10m0.5s"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, assignment string) {
		settings, err := ParseSettings([]string{assignment})
		if err != nil {
			return
		}
		var decoded Settings
		encoded, _ := json.Marshal(settings)
		if err := json.Unmarshal(encoded, &decoded); err != nil || !maps.Equal(decoded, settings) {
			t.Fatalf("settings=%q decoded=%q err=%v", settings, decoded, err)
		}
		_, writtenValue, _ := strings.Cut(assignment, "=")
		for key, value := range decoded {
			actual, _ := new(config.Config).WithValue(key, value, config.SourceCluster)
			expected, _ := new(config.Config).WithValue(key, writtenValue, config.SourceCluster)
			if !reflect.DeepEqual(actual, expected) {
				t.Errorf("value=%q differs from writtenValue=%q", value, writtenValue)
			}
		}
	})
}
