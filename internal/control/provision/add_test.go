package provision

import (
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestDeploymentWithSuppliedCertificatesIsNotPlaintext(t *testing.T) {
	settings := "[settings]"
	for _, key := range []string{"http.tls_certificate_file", "http.tls_key_file", "admin.tls_certificate_file", "admin.tls_key_file"} {
		settings += "\n" + key + " = '/own.pem'"
	}
	topology, err := parseTopology(t, strings.Replace(ExampleTopology, "[settings]", settings, 1))
	testsupport.RequireSuccess(t, err)
	outputDirectory := t.TempDir()
	_, err = CreateCluster(topology, outputDirectory, "")
	testsupport.RequireSuccess(t, err)
	if isPlaintextDeployment(outputDirectory) {
		t.Error("an added node would serve plain HTTP")
	}
}

func TestAddNodesRefusesAnotherSchemeThanTheMapHas(t *testing.T) {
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
	node, outputDirectory := &topology.Regions[0].Nodes[0], t.TempDir()
	node.URL = "https://" + node.Host
	_, err = CreateCluster(topology, outputDirectory, "")
	testsupport.RequireSuccess(t, err)
	nodeDirectory := GetNodeDirectory(outputDirectory, node.Host)
	_, admin.clusterMap = loadProcess(t, nodeDirectory)
	testsupport.RequireSuccess(t, os.RemoveAll(nodeDirectory))

	node.URL = ""
	if issued, _, err := AddNodes(t.Context(), topology, outputDirectory); err == nil || !strings.Contains(err.Error(), "the cluster map has url=https://") {
		t.Errorf("issued=%v err=%v", issued, err)
	}
}
