package provision

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func parseTopology(t *testing.T, text string) (Topology, error) {
	path := filepath.Join(t.TempDir(), "topology.toml")
	testsupport.RequireSuccess(t, os.WriteFile(path, []byte(text), 0o600))
	return ReadTopology(path)
}

// loadProcess reads a directory as its process would.
func loadProcess(t *testing.T, directory string) (config.Config, *clustermap.Map) {
	t.Helper()
	configuration, err := config.Load(filepath.Join(directory, ConfigFileName), nil)
	testsupport.RequireSuccess(t, err)
	credentials, err := secrets.LoadCredentials(configuration.CredentialsDirectory)
	testsupport.RequireSuccess(t, err)
	if credentials.GetName() != configuration.Name {
		t.Errorf("certificate name=%q, expected %q", credentials.GetName(), configuration.Name)
	}
	encodedMap, err := os.ReadFile(configuration.MapFile)
	testsupport.RequireSuccess(t, err)
	clusterMap, err := clustermap.Decode(encodedMap)
	testsupport.RequireSuccess(t, err)
	return configuration, clusterMap
}

func TestExampleYieldsSelfContainedDirectories(t *testing.T) {
	text := strings.NewReplacer("\n", "\r\n", `{ host = "east-3.example.com"`, `{ Host = " EAST-3.example.com "`).Replace(ExampleTopology)
	topology, err := parseTopology(t, "\uFEFF"+text)
	testsupport.RequireSuccess(t, err)
	outputDirectory := t.TempDir()
	deployment, err := CreateCluster(topology, outputDirectory, "")
	if err != nil || len(deployment.Processes) != 13 {
		t.Fatalf("err=%v deployment=%v", err, deployment)
	}
	movedDirectory := filepath.Join(t.TempDir(), "moved")
	testsupport.RequireSuccess(t, os.Rename(GetNodeDirectory(outputDirectory, "east-3.example.com"), movedDirectory))
	configuration, clusterMap := loadProcess(t, movedDirectory)
	if configuration.Admin.ListenAddress != ":7001" || !slices.Equal(configuration.Storage.CapacityDirectories, []string{"/var/lib/coralreel/a", "/var/lib/coralreel/b"}) ||
		!slices.Equal(configuration.Storage.FastDirectories, []string{"/var/lib/coralreel/fast"}) {
		t.Errorf("configuration=%+v", configuration)
	}
	index, _ := clusterMap.FindNode(configuration.Name)
	if node := clusterMap.Nodes[index]; clusterMap.UploadWidth != 3 || node.Weight != 200 || node.Address != "east-3.example.com:7002" || node.URL != "https://east-3.example.com:7000" {
		t.Errorf("width=%d node=%+v", clusterMap.UploadWidth, node)
	}
	configuration, _ = loadProcess(t, GetControllerDirectory(outputDirectory, "west-0.example.com-controller"))
	if configuration.Controller.PeerListenAddress != ":7004" || configuration.Controller.MetricsListenAddress != ":7005" ||
		clusterMap.Controllers[2].PeerURL != "https://west-0.example.com:7004" {
		t.Errorf("configuration=%+v controllers=%+v", configuration.Controller, clusterMap.Controllers)
	}
	if configuration, _ = loadProcess(t, GetNodeDirectory(outputDirectory, "west-2.example.com")); configuration.Cache.MemoryBytes != 8<<30 {
		t.Errorf("memoryBytes=%d", configuration.Cache.MemoryBytes)
	}

	keyPath := filepath.Join(GetAuthorityDirectory(outputDirectory), "cluster.key")
	expectedKey, err := os.ReadFile(keyPath)
	testsupport.RequireSuccess(t, err)
	if _, err := CreateCluster(topology, outputDirectory, ""); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second creation: err=%v", err)
	}
	if actualKey, _ := os.ReadFile(keyPath); !slices.Equal(actualKey, expectedKey) {
		t.Error("the cluster key was overwritten")
	}
}

func TestInvalidTopologyNamesTheCauseAndWritesNothing(t *testing.T) {
	const node = `{ host = "west-1.example.com" }`
	testCases := []struct{ oldText, newText, expectedText string }{
		{node, `{ host = "a", wieght = 2 }`, "wieght"},
		{node, `{ host = "a", weight = 0 }`, "weight must be positive"},
		{node, `{ host = "a", weight = "big" }`, "line 46"},
		{node, `{ name = "a" }`, "host must be"},
		{node, `{ host = "a:7000" }`, "without a scheme or port"},
		{node, `{ host = "a", name = "../a" }`, `name "../a"`},
		{node, `{ host = "a", port = 70000 }`, "port=70000"},
		{node, `{ host = "a", address = "a" }`, "expected HOST:PORT"},
		{node, `{ host = "10.0.0.256" }`, "unicast IP address"},
		{node, `{ host = "10.0.1" }`, "unicast IP address"},
		{node, `{ host = "0.0.0.0" }`, "unicast IP address"},
		{node, `{ host = "a..example.com" }`, "host must be"},
		{node, `{ host = "a", address = "a:0" }`, "expected HOST:PORT"},
		{node, `{ host = "a", external_address = "224.0.0.1:7002" }`, "other machines can connect"},
		{node, `{ host = "a", url = "a:80" }`, `url "a:80"`},
		{node, `{ host = "West-0.example.com" }`, `name "west-0.example.com" is already used`},
		{node, `{ host = "west-0.example.com", name = "b" }`, `":7000" on host west-0.example.com is already used`},
		{node, `{ host = "west-0.example.com", name = "b", port = 8000 }`, `"/var/lib/coralreel/fast" on host west-0.example.com is already used`},
		{node, `{ host = "a", machine = "west-0.example.com" }`, "2 machines"},
		{node, `{ host = "a", settings = { stripe.width = 3 } }`, "whole cluster"},
		{node, `{ host = "a", admin_url = "http://a" }`, "plaintext = true"},
		{node, `{ host = "a", url = "https://coralreel.internal" }`, "reserved"},
		{"[settings]", "[settings]\nstripe.width = 9", "stripe.width=9"},
		{"[settings]", "[settings]\nheat.halflife = '1s'", "heat.halflife"},
		{"[settings]", "[settings]\nname = 'a'", "name is generated"},
		{`name = "west"`, `name = "East"`, `region name "east" is already used`},
		{`name = "west"`, "name = 'north'\n[[regions]]\nname = 'west'", "4 regions"},
		{`controllers = [{ host = "west-0.example.com" }]`, "", "at least one controller"},
	}
	for _, testCase := range testCases {
		parentDirectory := t.TempDir()
		topology, err := parseTopology(t, strings.Replace(ExampleTopology, testCase.oldText, testCase.newText, 1))
		if err == nil {
			_, err = CreateCluster(topology, filepath.Join(parentDirectory, "output"), "")
		}
		if err == nil || !strings.Contains(err.Error(), testCase.expectedText) {
			t.Errorf("newText=%q: err=%v, expectedText=%q", testCase.newText, err, testCase.expectedText)
		}
		if entries, _ := os.ReadDir(parentDirectory); len(entries) > 0 {
			t.Errorf("newText=%q: entries=%v", testCase.newText, entries)
		}
	}
}

// unreliableAdminServer applies each change, but reports that its outcome is unknown. It then
// serves the previous map once, like a node that is behind.
type unreliableAdminServer struct {
	mutex       sync.Mutex
	clusterMap  *clustermap.Map
	staleMap    *clustermap.Map
	changeCount int
}

func (s *unreliableAdminServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.Method == http.MethodGet {
		_, _ = writer.Write(cmp.Or(s.staleMap, s.clusterMap).Encode())
		s.staleMap = nil
		return
	}
	var body protocol.ChangeRequest
	var change placement.Change
	decodeErr := json.NewDecoder(request.Body).Decode(&body)
	if body.Epoch != nil && *body.Epoch != s.clusterMap.Epoch {
		http.Error(writer, "the map has changed", http.StatusConflict)
		return
	}
	for _, node := range body.Add {
		change.Add = append(change.Add, placement.NodeSpec{Name: node.Name, Region: node.Region, Endpoint: clustermap.Endpoint{Address: node.Address}})
	}
	changePlan, err := placement.PlanChange(s.clusterMap, change)
	if err = errors.Join(decodeErr, err); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	s.changeCount++
	s.staleMap, s.clusterMap = s.clusterMap, changePlan.Map
	http.Error(writer, "unknown outcome", http.StatusServiceUnavailable)
}

func TestAddNodesRegistersOnceAndIssuesTheNewMap(t *testing.T) {
	admin := &unreliableAdminServer{}
	server := httptest.NewServer(admin)
	defer server.Close()
	topology, err := parseTopology(t, "plaintext = true\n"+ExampleTopology)
	testsupport.RequireSuccess(t, err)
	for _, region := range topology.Regions {
		for index := range region.Nodes {
			region.Nodes[index].AdminURL = server.URL
		}
	}
	outputDirectory := t.TempDir()
	deployment, err := CreateCluster(topology, outputDirectory, "")
	testsupport.RequireSuccess(t, err)
	_, admin.clusterMap = loadProcess(t, deployment.Processes[0].Directory)

	topology.Regions[1].Nodes = append(topology.Regions[1].Nodes, Node{Process: Process{Host: "new.example.com"}, AdminURL: server.URL})
	issued, _, err := AddNodes(t.Context(), topology, outputDirectory)
	if err != nil || len(issued) != 1 || admin.changeCount != 1 {
		t.Fatalf("err=%v issued=%v changeCount=%d", err, issued, admin.changeCount)
	}
	_, clusterMap := loadProcess(t, issued[0].Directory)
	if _, isFound := clusterMap.FindNode("new.example.com"); !isFound {
		t.Error("the bootstrap map lacks the new node")
	}
	if repeated, _, err := AddNodes(t.Context(), topology, outputDirectory); err != nil || len(repeated) != 0 {
		t.Errorf("repetition: err=%v issued=%v", err, repeated)
	}

	testsupport.RequireSuccess(t, os.RemoveAll(issued[0].Directory))
	topology.Regions[1].Nodes[3].Port = 8000
	if _, _, err := AddNodes(t.Context(), topology, outputDirectory); err == nil || !strings.Contains(err.Error(), "different node") {
		t.Errorf("changed address: err=%v", err)
	}
}
