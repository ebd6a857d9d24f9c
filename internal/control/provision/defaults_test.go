package provision

import (
	"crypto/tls"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestDefaultStripeWidthFitsTheSmallestRegion(t *testing.T) {
	for _, testCase := range []struct {
		machineCounts [3]int
		settings      map[string]any
		expected      StripeLayout
	}{
		{[3]int{3, 3, 3}, nil, StripeLayout{3, 3, 0}},
		{[3]int{12, 6, 12}, nil, StripeLayout{6, 2, 0}},
		{[3]int{9, 9, 9}, nil, StripeLayout{9, 1.8, 0}},
		{[3]int{10, 10, 10}, nil, StripeLayout{9, 1.8, 1}},
		{[3]int{12, 12, 12}, nil, StripeLayout{11, 33.0 / 19, 1}},
		{[3]int{16, 16, 16}, nil, StripeLayout{12, 36.0 / 21, 4}},
		{[3]int{12, 12, 12}, map[string]any{"stripe.width": 4}, StripeLayout{4, 2.4, 8}},
	} {
		topology, err := parseTopology(t, ExampleTopology)
		testsupport.RequireSuccess(t, err)
		if testCase.settings != nil {
			topology.Settings = testCase.settings
		}
		for regionIndex, machineCount := range testCase.machineCounts {
			region := &topology.Regions[regionIndex]
			region.Nodes = nil
			for index := range machineCount + 1 { // The last node shares the machine of the first.
				region.Nodes = append(region.Nodes, Node{
					Process: Process{Host: fmt.Sprint(region.Name, index)}, Machine: fmt.Sprint(region.Name, index%machineCount),
				})
			}
		}
		deployment, err := CreateCluster(topology, t.TempDir(), "")
		testsupport.RequireSuccess(t, err)
		_, clusterMap := loadProcess(t, deployment.Processes[0].Directory)
		if actual, expected := deployment.StripeLayout, testCase.expected; clusterMap.UploadWidth != expected.Width || actual.Width != expected.Width ||
			math.Abs(actual.StorageRatio-expected.StorageRatio) > 1e-9 || actual.SpareMachineCount != expected.SpareMachineCount {
			t.Errorf("machineCounts=%v actual=%+v expected=%+v", testCase.machineCounts, actual, expected)
		}
	}
}

func TestListenersGetTLSUnlessTheTopologySaysOtherwise(t *testing.T) {
	const host, supplied = "east-1.example.com", "[settings]\nhttp.tls_certificate_file = '/own.pem'\nhttp.tls_key_file = '/own.pem'"
	for _, testCase := range []struct{ header, expectedPublic, expectedAdmin string }{
		{"[settings]", "https listener.crt", "https listener.crt"},
		{supplied, "https own.pem", "https listener.crt"},
		{"plaintext = true\n[settings]", "http .", "http ."},
		{"plaintext = true\n" + supplied, "https own.pem", "http ."},
	} {
		topology, err := parseTopology(t, strings.Replace(ExampleTopology, "[settings]", testCase.header, 1))
		testsupport.RequireSuccess(t, err)
		outputDirectory := t.TempDir()
		_, err = CreateCluster(topology, outputDirectory, "")
		testsupport.RequireSuccess(t, err)
		configuration, clusterMap := loadProcess(t, GetNodeDirectory(outputDirectory, host))
		describeListener := func(listenerURL, certificatePath string) string {
			scheme, _, _ := strings.Cut(listenerURL, ":")
			return scheme + " " + filepath.Base(certificatePath)
		}
		index, _ := clusterMap.FindNode(host)
		actualPublic := describeListener(clusterMap.Nodes[index].URL, configuration.HTTP.TLSCertificateFile)
		actualAdmin := describeListener(clusterMap.Nodes[index].AdminURL, configuration.Admin.TLSCertificateFile)
		if actualPublic != testCase.expectedPublic || actualAdmin != testCase.expectedAdmin {
			t.Errorf("testCase=%+v actualPublic=%q actualAdmin=%q", testCase, actualPublic, actualAdmin)
		}
		if isPlaintextMap(clusterMap) != topology.IsPlaintext || isPlaintextDeployment(outputDirectory) != topology.IsPlaintext {
			t.Errorf("header=%q: the map or the directory is not recognized as isPlaintext=%t", testCase.header, topology.IsPlaintext)
		}
	}
}

func TestEnableTLSKeepsEditedSettings(t *testing.T) {
	topology, err := parseTopology(t, "plaintext = true\n"+ExampleTopology)
	testsupport.RequireSuccess(t, err)
	outputDirectory := t.TempDir()
	_, err = CreateCluster(topology, outputDirectory, "")
	testsupport.RequireSuccess(t, err)
	if _, err := EnableTLS(topology, outputDirectory); err == nil || !strings.Contains(err.Error(), "plaintext = true") {
		t.Errorf("plaintext topology: err=%v", err)
	}
	directory := GetNodeDirectory(outputDirectory, "east-0.example.com")
	path := filepath.Join(directory, ConfigFileName)
	text, err := os.ReadFile(path)
	testsupport.RequireSuccess(t, err)
	edited := strings.Replace(string(text), "[http]", "[http]\ncache_max_age = '5s'\ntls_certificate_file = '/own.pem'\ntls_key_file = '/own.pem'", 1)
	testsupport.RequireSuccess(t, os.WriteFile(path, []byte(edited), 0o600))

	topology.IsPlaintext, topology.Regions[0].Nodes[0].AdminURL = false, "https://admin.example.com"
	_, err = EnableTLS(topology, outputDirectory)
	testsupport.RequireSuccess(t, err)
	configuration, _ := loadProcess(t, directory)
	if configuration.HTTP.CacheMaxAge != 5*time.Second || configuration.HTTP.TLSCertificateFile != "/own.pem" {
		t.Errorf("http=%+v", configuration.HTTP)
	}
	pair, err := tls.LoadX509KeyPair(configuration.Admin.TLSCertificateFile, configuration.Admin.TLSKeyFile)
	testsupport.RequireSuccess(t, err)
	for _, host := range []string{"east-0.example.com", "admin.example.com"} {
		testsupport.RequireSuccess(t, pair.Leaf.VerifyHostname(host))
	}
}
