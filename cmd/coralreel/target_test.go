package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

func TestTargetResolution(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.Mkdir(devcluster.DefaultDirectory, 0o700); err != nil {
		t.Fatal(err)
	}
	state := `{"token": "local", "nodes": [{"url": "http://local:1", "admin_url": "http://local:2"}]}`
	if err := os.WriteFile(filepath.Join(devcluster.DefaultDirectory, "cluster.json"), []byte(state), 0o600); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer variable" {
			http.Error(writer, `{"detail": "wrong token"}`, http.StatusUnauthorized)
			return
		}
		fmt.Fprint(writer, `{"nodes": [{"url": "http://discovered:1", "admin_url": "http://discovered:2"}]}`)
	}))
	defer server.Close()
	t.Setenv(config.TokenVariable, " variable\r\n")
	t.Setenv(config.DirectoryVariable, "")
	t.Setenv(config.AdminEndpointVariable, "")
	testCases := []struct{ endpointVariable, commandLine, expectedText string }{
		{"", "", "[http://local:1] [http://local:2] local"},
		{"", "--token flag", "[http://local:1] [http://local:2] flag"},
		{server.URL, "", "[http://discovered:1] [http://discovered:2] variable"},
		{server.URL, "--dir .coralreel", "[http://local:1] [http://local:2] local"},
		{server.URL, "--endpoint a:1,HTTPS://b/ --admin-endpoint c:2,localhost:3", "[https://a:1 https://b] [https://c:2 http://localhost:3] variable"},
		{server.URL, "--token flag", "wrong token"},
		{"", "--endpoint ftp://a", "invalid endpoint"},
		{"", "--token \uFEFFflag", "[http://local:2] flag"},
		{"\uFEFF" + server.URL, "--token \uFEFFvariable", "[http://discovered:2] variable"},
		{"", "--dir absent", "no local cluster"},
	}
	for _, testCase := range testCases {
		t.Setenv(config.EndpointVariable, testCase.endpointVariable)
		root, command := &cobra.Command{}, &cobra.Command{}
		root.SetContext(t.Context())
		root.AddCommand(command)
		flags := addTargetFlags(command)
		if err := command.ParseFlags(strings.Fields(testCase.commandLine)); err != nil {
			t.Fatal(err)
		}
		resolved, err := flags.resolveAdmin()
		if actualText := fmt.Sprintln(resolved.Endpoints, resolved.AdminEndpoints, resolved.Token, err); !strings.Contains(actualText, testCase.expectedText) {
			t.Errorf("%+v: actualText=%q", testCase, actualText)
		}
	}
}

func TestStoppedLocalClusterIsReported(t *testing.T) {
	directory := t.TempDir()
	state := `{"nodes": [{"name": "east-0", "pid": 0}], "controllers": [{"name": "east-controller-0", "pid": 0}]}`
	if err := os.WriteFile(filepath.Join(directory, "cluster.json"), []byte(state), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := readLocalTarget(directory); err == nil || !strings.Contains(err.Error(), "is stopped") {
		t.Errorf("err=%v, expected it to say that the cluster is stopped", err)
	}
}
