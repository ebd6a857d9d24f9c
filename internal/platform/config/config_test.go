package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

func writeFile(t testing.TB, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "coralreel.toml")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestLoadAppliesSourcesInOrder(t *testing.T) {
	path := writeFile(t, `
map_file = "bootstrap.map"
heat.half_life = "1s"
repair.delay = "1s"
scrub.interval = "1s"
cache.memory_bytes = 4096
[storage]
fast_directories = ["a,b", "/c"]
`)
	t.Setenv("CORALREEL_REPAIR_DELAY", "2s")
	t.Setenv("CORALREEL_SCRUB_INTERVAL", "2s")
	t.Setenv(TokenVariable, "not a setting")
	workingDirectory := t.TempDir()
	t.Chdir(workingDirectory)
	actual, err := Load(path, []string{"scrub.interval=9s", "scrub.interval=3s", "storage.capacity_directories=d, /e"})
	if err != nil {
		t.Fatal(err)
	}
	expected := Default()
	expected.MapFile = filepath.Join(filepath.Dir(path), "bootstrap.map")
	expected.Heat.HalfLife, expected.Repair.Delay, expected.Scrub.Interval = time.Second, 2*time.Second, 3*time.Second
	expected.Cache.MemoryBytes = 4096
	expected.Storage.FastDirectories = []string{filepath.Join(filepath.Dir(path), "a,b"), "/c"}
	expected.Storage.CapacityDirectories = []string{filepath.Join(workingDirectory, "d"), "/e"}
	expected.sources = map[string]Source{
		"map_file": SourceFile, "heat.half_life": SourceFile, "cache.memory_bytes": SourceFile, "storage.fast_directories": SourceFile,
		"repair.delay": SourceEnvironment, "scrub.interval": SourceFlag, "storage.capacity_directories": SourceFlag,
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("actual=%+v\nexpected=%+v", actual, expected)
	}
}

func TestLoadAcceptsByteOrderMarkLineEndingsCaseAndSpaces(t *testing.T) {
	path := writeFile(t, "\uFEFFName = \" East-0 \"\r\n[ Heat ]\r\nHALF_LIFE = \"1H 30M\"\r\n[log]\r\nlevel = \"DEBUG\"\r\n")
	actual, err := Load(path, []string{" Cache.Memory_Bytes = 1.5 gib "})
	if err != nil {
		t.Fatal(err)
	}
	expected := Default()
	expected.Name, expected.Heat.HalfLife, expected.Log.Level, expected.Cache.MemoryBytes = "East-0", 90*time.Minute, slog.LevelDebug, 3<<29
	expected.sources = map[string]Source{"name": SourceFile, "heat.half_life": SourceFile, "log.level": SourceFile, "cache.memory_bytes": SourceFlag}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("actual=%+v\nexpected=%+v", actual, expected)
	}
}

func TestLoadAcceptsCommonUnits(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"1d": 24 * time.Hour, "1.5 Days": 36 * time.Hour, "1d12h": 36 * time.Hour, "15min": 15 * time.Minute,
		"2 hours 30 minutes": 150 * time.Minute, "1hr": time.Hour, "90 secs": 90 * time.Second, "250ms": 250 * time.Millisecond,
	} {
		actual, err := Load(writeFile(t, ""), []string{"repair.delay=" + text, "repair.bytes_per_second=100 MB/s"})
		if err != nil || actual.Repair.Delay != expected || actual.Repair.BytesPerSecond != 100e6 {
			t.Errorf("text=%q: repair=%+v err=%v expectedDelay=%v", text, actual.Repair, err, expected)
		}
	}
}

func TestVariablesOfOtherProgramsAreIgnored(t *testing.T) {
	for _, suffix := range strings.Fields(
		"SERVICE_HOST SERVICE_PORT_HTTPS PORT PORT_7000_TCP_ADDR ADMIN_SERVICE_HOST ADMIN_PORT CONTROLLER_PORT_7003_TCP VERSION ADMIN_ENDPOINT") {
		if values, err := ParseEnvironment([]string{variablePrefix + suffix + "=x"}); err != nil || len(values) > 0 {
			t.Errorf("suffix=%s: values=%v err=%v", suffix, values, err)
		}
	}
	for _, key := range ListKeys() {
		if !IsSettingVariable(getVariableName(key) + "=x") {
			t.Errorf("the variable of key=%s is ignored", key)
		}
	}
}

func TestLoadNamesTheCause(t *testing.T) {
	testCases := []struct{ file, variable, override, expectedText string }{
		{file: "[heat]\nhalflife = '1s'", expectedText: `unknown key "heat.halflife"; expected one of heat.half_life`},
		{file: "heat.half_life = 5", expectedText: `invalid value "5" for heat.half_life`},
		{file: "name = 'a'\nNAME = 'b'", expectedText: `"name" is set twice`},
		{file: "name = 'a'\nheat.half_life = 2h", expectedText: "line 2"},
		{file: "stripe.width = 9.5", expectedText: "stripe.width"},
		{file: "storage.fast_directories = [1]", expectedText: "storage.fast_directories"},
		{file: "http.tls_key_file = 'key'", expectedText: "http.tls_certificate_file"},
		{variable: "CORALREEL_HEAT_HALFLIFE", expectedText: "unknown environment variable CORALREEL_HEAT_HALFLIFE"},
		{variable: "CORALREEL_STRIPE_WIDTH", expectedText: "CORALREEL_STRIPE_WIDTH: invalid value"},
		{override: "heat.half_life", expectedText: "expected KEY=VALUE"},
		{override: "color=red", expectedText: `unknown key "color"`},
		{override: "heat.half_life=0s", expectedText: "at least 1ms"},
		{override: "heat.half_life=1.2.3d", expectedText: "expected a duration"},
		{override: "repair.bytes_per_second=100Mb/s", expectedText: "bytes per second"},
		{override: "repair.bytes_per_second=1GB/min", expectedText: "100MB/s"},
		{override: "cache.memory_bytes=-1", expectedText: "cache.memory_bytes"},
		{override: "cache.memory_bytes=4", expectedText: "without a unit"},
		{override: "cache.memory_bytes=1,5GiB", expectedText: "without commas"},
		{override: "cache.memory_bytes=9EiB", expectedText: "expected a size from"},
		{override: "upload.max_bytes=2GiB", expectedText: "to 1.0 GiB"},
		{override: "heat.max_storage_ratio=NaN", expectedText: "from 1.6 to 100"},
		{file: "heat.max_storage_ratio = 0.9", expectedText: "from 1.6 to 100"},
		{override: "stripe.width=2", expectedText: "from 3 to 21"},
		{override: "http.listen_address=7000", expectedText: "HOST:PORT"},
		{override: "http.listen_address=:70000", expectedText: "HOST:PORT"},
		{override: "network.source_address=10.0.0.1:80", expectedText: "IP address"},
		{override: "log.level=loud", expectedText: "log.level"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.expectedText, func(t *testing.T) {
			if testCase.variable != "" {
				t.Setenv(testCase.variable, "x")
			}
			_, err := Load(writeFile(t, testCase.file), strings.Fields(testCase.override))
			if err == nil || !strings.Contains(err.Error(), testCase.expectedText) {
				t.Errorf("err=%v", err)
			}
		})
	}
}

func TestRequireNamesMissingKeys(t *testing.T) {
	configuration := Config{Name: "east-0"}
	err := configuration.Require("name", "map_file", "storage.fast_directories")
	if err == nil || !strings.HasSuffix(err.Error(), ": map_file, storage.fast_directories") {
		t.Errorf("err=%v", err)
	}
}

func TestDocumentationListsEveryKeyWithItsDefault(t *testing.T) {
	page, err := os.ReadFile("../../../docs/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(page), "\n## Settings\n")
	section, _, _ = strings.Cut(section, "\n## ")
	var documentedKeys []string
	documentedValues := Values{}
	for _, row := range regexp.MustCompile("(?m)^\\| `(.+?)` \\| .+? \\| (?:`(.+?)` )?\\|").FindAllStringSubmatch(section, -1) {
		documentedKeys = append(documentedKeys, row[1])
		if row[2] != "" {
			documentedValues[row[1]] = row[2]
		}
	}
	if slices.Sort(documentedKeys); !slices.Equal(documentedKeys, ListKeys()) {
		t.Errorf("documentedKeys=%v\nexpectedKeys=%v", documentedKeys, ListKeys())
	}
	var documented Config
	expected := Default()
	expected.Stripe.IsWidthSet = true
	if err := documented.Apply(documentedValues, ""); err != nil || !reflect.DeepEqual(documented, expected) {
		t.Errorf("err=%v documented=%+v\nexpected=%+v", err, documented, expected)
	}
}

// FuzzOverride checks that an accepted override means the same after it was written to a file.
func FuzzOverride(f *testing.F) {
	for _, seed := range []string{"heat.half_life=1h 2m", "cache.memory_bytes=1.5GB", `name=a"b'c\`, "storage.fast_directories=a,,/b", "=", "x"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, override string) {
		values, err := ParseOverrides([]string{strings.ToValidUTF8(override, "?")})
		if err != nil {
			return
		}
		encoded, err := values.Encode()
		if err != nil {
			t.Fatal(err)
		}
		path := writeFile(t, string(encoded))
		var actual, expected Config
		if err := expected.Apply(values, filepath.Dir(path)); err != nil {
			t.Fatal(err)
		}
		if _, err := actual.applyFile(path); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("err=%v actual=%+v expected=%+v", err, actual, expected)
		}
	})
}
