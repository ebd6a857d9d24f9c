package provision

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sigs.k8s.io/yaml"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// parsePublicTopology uncomments the table public of example, and applies the pairs of old and new text in replacements.
func parsePublicTopology(t *testing.T, example string, replacements ...string) Topology {
	text := strings.Replace(example, "# [public]\n# url", "[public]\nurl", 1)
	topology, err := parseTopology(t, strings.NewReplacer(replacements...).Replace(text))
	testsupport.RequireSuccess(t, err)
	return topology
}

func TestPublicURLs(t *testing.T) {
	for _, testCase := range []struct {
		replacements []string
		expectedURL  string
	}{
		{nil, "https://east-0.video.example.com:7000"},
		{[]string{"{node}.video", "{node}.{region}"}, "https://east-0.east.example.com:7000"},
		{[]string{":{port}", "/ ", "[settings]", "[settings]\nhttp.listen_address = ':443'"}, "https://east-0.video.example.com"},
		{[]string{"nodes = [\n  { host = \"east-0.example.com\"", "nodes = [{ host = 'east-0', url = 'https://a.example.com'"}, "https://a.example.com"},
	} {
		directory := t.TempDir()
		topology := parsePublicTopology(t, ExampleTopology, testCase.replacements...)
		urls, err := ListNodeURLs(topology, nil)
		testsupport.RequireSuccess(t, err)
		_, err = CreateCluster(topology, directory, "")
		testsupport.RequireSuccess(t, err)
		settings, err := readSettings(filepath.Join(GetNodeDirectory(directory, urls[0].Name), ConfigFileName))
		testsupport.RequireSuccess(t, err)
		if urls[0].URL != testCase.expectedURL || strings.Contains(urls[0].AdminURL, "video") ||
			settings["http.public_certificate_file"] != "/etc/coralreel/tls/fullchain.pem" || settings["http.tls_certificate_file"] != "credentials/listener.crt" {
			t.Errorf("testCase=%q: urls=%+v settings=%v", testCase, urls[0], settings)
		}
	}
}

func TestInvalidPublicTablesAreRefused(t *testing.T) {
	for _, testCase := range []struct{ example, oldText, newText, expectedText string }{
		{ExampleTopology, "# plaintext", "plaintext", "needs TLS"},
		{ExampleTopology, "https://{node}", "http://{node}", "expected https"},
		{ExampleTopology, "https://{node}", "{node}", "expected https"},
		{ExampleTopology, "{node}", "{name}", "no other placeholder"},
		{ExampleTopology, "{node}.video.example.com", "192.0.2.1", "a DNS name"},
		{ExampleTopology, "{node}", "{region}", "already used by east-0.example.com"},
		{ExampleTopology, ":{port}", "", "port=443, but the node listens on port=7000"},
		{ExampleTopology, "{node}.video.example.com:{port}", "video.example.com:{port}/{node}", "serves nothing"},
		{ExampleKubernetesTopology, "{node}.video.example.com", "{node}.video.example.com:70000", "from 1 to 65535"},
		{ExampleTopology, "[public]", "[public]\nkey_file = '/key'", "must be set together"},
		{ExampleKubernetesTopology, "[public]", "[public]\nkey_file = '/key'\ncertificate_file = '/key'", "Secret"},
		{ExampleKubernetesTopology, "[kubernetes]", "[kubernetes]\npublic_access = 'ingress'", "host_port"},
	} {
		_, err := buildPlan(parsePublicTopology(t, testCase.example, testCase.oldText, testCase.newText))
		if err == nil || !strings.Contains(err.Error(), testCase.expectedText) {
			t.Errorf("newText=%q: err=%v, expectedText=%q", testCase.newText, err, testCase.expectedText)
		}
	}
}

func TestManifestsExposeOnlyThePublicListener(t *testing.T) {
	for access, expectedTexts := range map[string][]string{
		"":          {`"externalTrafficPolicy":"Local"`, `"type":"LoadBalancer"`, `{"containerPort":7000,"name":"public"}`},
		"host_port": {`"NodeExternalIP"`, `{"containerPort":7000,"hostPort":443,"name":"public"},{"containerPort":7001,"name":"admin"}`},
	} {
		directory := t.TempDir()
		topology := parsePublicTopology(t, ExampleKubernetesTopology, "[kubernetes]", "[kubernetes]\npublic_access = '"+access+"'")
		_, err := CreateCluster(topology, directory, "")
		testsupport.RequireSuccess(t, err)
		readObjects := func(processDirectory string) (objectsJSON string) {
			manifest, err := os.ReadFile(filepath.Join(processDirectory, manifestFileName))
			testsupport.RequireSuccess(t, err)
			for document := range strings.SplitSeq(string(manifest), "\n---\n") {
				object, err := yaml.YAMLToJSONStrict([]byte(document))
				testsupport.RequireSuccess(t, err)
				objectsJSON += string(object)
			}
			return objectsJSON
		}
		settings, err := readSettings(filepath.Join(GetNodeDirectory(directory, "east-0"), ConfigFileName))
		if err != nil || settings["http.public_certificate_file"] != "/etc/coralreel/tls/tls.crt" || settings["http.public_key_file"] != "/etc/coralreel/tls/tls.key" {
			t.Errorf("access=%q: settings=%v err=%v", access, settings, err)
		}
		objects := readObjects(GetNodeDirectory(directory, "east-0"))
		for _, expectedText := range append(expectedTexts,
			`/hostname":"east-0.video.example.com"`, `"ports":[{"name":"public","port":443,"targetPort":"public"}]`,
			`{"mountPath":"/etc/coralreel/tls","name":"public-tls","readOnly":true}`, `"secretName":"coralreel-public-tls"`) {
			if !strings.Contains(objects, expectedText) {
				t.Errorf("access=%q: the objects lack %s: %s", access, expectedText, objects)
			}
		}
		if objects := readObjects(GetControllerDirectory(directory, "east-controller")); strings.Contains(objects, "public") {
			t.Errorf("access=%q: a controller is exposed: %s", access, objects)
		}
	}
}
