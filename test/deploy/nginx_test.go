//go:build external

package deploy

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// nginxMainConfiguration stands for the distribution's nginx.conf, with every path in the test's directory.
const nginxMainConfiguration = `daemon off;
pid nginx.pid;
error_log stderr warn;
%s
http {
    client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
    access_log off;
    include %s;
}
`

// newNginxCommand returns an nginx that listens at address, in front of the HAProxy at socketPath.
func (site proxySite) newNginxCommand(address, socketPath string, replacements ...string) *exec.Cmd {
	if site.stallMonitor != nil {
		replacements = append(replacements, "\nserver {\n", "\nserver {\n    listen unix:"+site.addControlSocket()+";\n")
	}
	includePath := site.adaptConfiguration("deploy/nginx/coralreel.conf",
		append(replacements, "listen 443", "listen "+address, haproxySocketPath, socketPath)...)
	manual, err := os.ReadFile(testcluster.GetSourcePath("docs/cdn.md"))
	testcluster.Require(site.t, err)
	connectionLimits := regexp.MustCompile("(?s)```nginx(.*?)```").FindSubmatch(manual)[1]
	directory := filepath.Dir(includePath)
	path := filepath.Join(directory, "nginx.conf")
	testcluster.Require(site.t, os.WriteFile(path, fmt.Appendf(nil, nginxMainConfiguration, connectionLimits, includePath), 0o600))
	return exec.Command("nginx", "-p", directory, "-c", path)
}

func (site proxySite) startNginx(socketPath string, replacements ...string) (address string) {
	address = site.allocateAddress()
	command := site.newNginxCommand(address, socketPath, replacements...)
	command.Args = append(command.Args, "-g", "master_process off;")
	return site.startProxy(command, address)
}

func startNginx(t *testing.T, cluster *testcluster.Cluster) string {
	site := newProxySite(t, cluster)
	socketPath := site.startHAProxyBehindNginx("/etc/haproxy/coralreel-ca.crt", cluster.GetCAPath())
	return "https://" + site.startNginx(socketPath, "/etc/nginx/videos.pem", cluster.PrivateCA.ServerPath)
}

func TestNginxStreamsAndFailsOver(t *testing.T) {
	cluster := testcluster.Deploy(t, testcluster.Options{HasTLS: true})
	proxyURL := startNginx(t, cluster)
	deleted := cluster.Upload([]byte("deleted"))
	testcluster.Require(t, cluster.CheckVideo(proxyURL, deleted))
	cluster.Run("delete", deleted.ID, "--endpoint", proxyURL)
	testcluster.WaitUntil(t, "the deletion applies without a purge", func() error {
		_, err := cluster.TrySend(testcluster.Request{Method: http.MethodGet, URL: proxyURL + "/v1/videos/" + deleted.ID}, http.StatusGone)
		return err
	})
	checkPreconditions(t, cluster, proxyURL)
	checkStreamsAndFailover(t, cluster, proxyURL)
}

// An hourly job of an earlier release still names that file.
func TestRoutesRefusesAConfigurationOfNginx(t *testing.T) {
	t.Parallel()
	cluster := testcluster.New(t, testcluster.Options{})
	const content = "# BEGIN routes\n# END\n# BEGIN region: server {address};\n# END\nproxy_pass https://$coralreel_target;\n"
	path := filepath.Join(cluster.Directory, "coralreel.conf")
	testcluster.Require(t, os.WriteFile(path, []byte(content), 0o600))
	output, err := cluster.NewCommand("routes", "--region", "east", path).CombinedOutput()
	if actual, _ := os.ReadFile(path); err == nil || !strings.Contains(string(output), "in front of HAProxy") || string(actual) != content {
		t.Errorf("err=%v output=%q content=%q", err, output, actual)
	}
}

// checkPreconditions compares a proxy's answers with a node's, because nginx can evaluate these fields itself.
func checkPreconditions(t *testing.T, cluster *testcluster.Cluster, proxyURL string) {
	video := cluster.Upload(testcluster.GenerateContent(1_500_000))
	const date = "Fri, 01 Jan 2027 00:00:00 GMT"
	for _, header := range []http.Header{
		{"Range": {"bytes=1500000-"}}, {"Range": {"bytes=9-5"}}, {"Range": {"bytes=-0"}}, {"Range": {"bytes=a"}}, {"Range": {"items=1-2"}},
		{"Range": {"bytes=-9000000"}}, {"Range": {"bytes=5-99999999999999999999"}}, {"Range": {"bytes=0-1,1200000-1200001"}},
		{"Range": {"bytes=5-"}, "If-Range": {date}}, {"Range": {"bytes=0-"}, "If-Range": {date}},
		{"If-Match": {`"other"`}}, {"If-Unmodified-Since": {date}}, {"If-None-Match": {"*"}}, {"If-None-Match": {"*"}, "If-Modified-Since": {date}},
	} {
		describeResponse := func(baseURL string) string {
			response, err := cluster.TrySend(testcluster.Request{Method: http.MethodGet, URL: baseURL + "/v1/videos/" + video.ID, Header: header.Clone()},
				http.StatusOK, http.StatusPartialContent, http.StatusNotModified, http.StatusPreconditionFailed,
				http.StatusRequestedRangeNotSatisfiable)
			testcluster.Require(t, err)
			fields := response.Header
			return fmt.Sprint(response.StatusCode, fields["Cache-Control"], fields["Content-Type"], fields["Content-Range"],
				fields["Access-Control-Allow-Origin"], sha256.Sum256(response.Content))
		}
		if actual, expected := describeResponse(proxyURL), describeResponse(cluster.Nodes[0].URL); actual != expected {
			t.Errorf("header=%v: actual=%s expected=%s", header, actual, expected)
		}
	}
}
