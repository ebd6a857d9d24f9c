//go:build external

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coralreel/coralreel/internal/s3/index/indextest"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

func (c cluster) readSourceFile(path string) string {
	content, err := os.ReadFile(testcluster.GetSourcePath(path))
	c.requireSuccess(err)
	return string(content)
}

// startS3Proxy runs deploy/haproxy/s3.cfg without TLS, and returns a client of it and the path of its log.
func (c cluster) startS3Proxy() (*s3.Client, string) {
	address := fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(c.T, 1))
	gatewayURLs := c.getState().S3.URLs
	configuration := strings.NewReplacer(
		":443 ssl", address+" #",
		"default-server ssl", "#",
		"user haproxy\n    group haproxy", "",
		"s3-0.example.com:7480", strings.TrimPrefix(gatewayURLs[0], "http://"),
		"s3-1.example.com:7480", strings.TrimPrefix(gatewayURLs[1], "http://"),
	).Replace(c.readSourceFile("deploy/haproxy/s3.cfg"))
	if strings.Contains(configuration, "example.com:") {
		c.Fatal("the configuration names a host that is not a gateway of the test")
	}
	path := filepath.Join(c.directory, "s3.cfg")
	c.requireSuccess(os.WriteFile(path, []byte(configuration), 0o600))
	command := exec.CommandContext(c.Context(), "haproxy", "-dW", "-db", "-f", path)
	testcluster.StartCommand(c.T, command, path+".log")
	c.Cleanup(func() { _ = command.Wait() }) // It reports the signal.
	options := c.newS3Client(0).Options()
	options.BaseEndpoint = new("http://" + address)
	return s3.New(options), path + ".log"
}

func TestS3DeploymentFiles(t *testing.T) {
	primary := indextest.StartPostgreSQL(t)
	c := startS3Cluster(t, "--s3-database", primary.GetURL("postgres"), "--s3-gateways", "2")
	gateway := c.getState().S3.Gateways[0]
	proxy, proxyLogPath := c.startS3Proxy()
	c.createBucket(c.newS3Client(0), indexTestBucket)
	const key = "a//b/../c %2F+é"
	c.waitUntil(func() error { return putRevision(t.Context(), proxy, key, 1) })
	readKey := func() error {
		revision, err := getRevision(t.Context(), proxy, key)
		c.expect(err != nil || revision == 1, "revision=%d", revision)
		return err
	}

	c.runStep("the timer's command", func(c cluster) {
		unit := c.readSourceFile("deploy/systemd/coralreel-s3-fsck.service")
		arguments := regexp.MustCompile(`ExecStart=\S+ (.*) --config`).FindStringSubmatch(unit)[1]
		output := c.runS3Command(strings.Fields(arguments)...)
		c.expect(strings.Contains(output, "Objects: 1\n"), "output=%q", output)
	})
	c.runStep("metrics of the alerts and panels", func(c cluster) {
		metrics, err := fetchS3Metrics(gateway)
		c.requireSuccess(err)
		queries := c.readSourceFile("deploy/monitoring/s3-alerts.yml") +
			c.readSourceFile("deploy/monitoring/s3-grafana-dashboard.json")
		for _, name := range regexp.MustCompile(`coralreel_s3_\w+`).FindAllString(queries, -1) {
			c.expect(regexp.MustCompile(`\n`+name+`[ {]`).MatchString(metrics), "metric=%s is not exported", name)
		}
	})
	c.runStep("extent_bytes above upload.max_bytes", func(c cluster) {
		configuration, err := os.ReadFile(gateway.ConfigFile)
		c.requireSuccess(err)
		path := gateway.ConfigFile + ".large"
		c.requireSuccess(os.WriteFile(path, append(configuration, "extent_bytes = 100_000_000_000\n"...), 0o600))
		// Without the check, this gateway would fail too, because its port is in use.
		c.waitUntil(func() error {
			_, err := c.tryS3Command("serve", "--config", path)
			return checkCondition(strings.Contains(fmt.Sprint(err), "upload.max_bytes must be at least"), "error=%v", err)
		})
	})
	c.runStep("a stale bucket without a database", func(c cluster) {
		c.runS3Command("bucket", "stale", "s3://"+*indexTestBucket, "1h")
		c.runDev("kill", "s3-0")
		c.waitUntil(readKey)
		primary.KillServer()
		c.waitUntil(func() error {
			log, err := os.ReadFile(proxyLogPath)
			return checkCondition(strings.Contains(string(log), "has no server available"), "log=%q error=%v", log, err)
		})
		c.waitUntil(readKey)
		check, err := http.NewRequestWithContext(t.Context(), http.MethodOptions, c.getState().S3.URLs[1]+"/_health", nil)
		c.requireSuccess(err)
		response, err := http.DefaultClient.Do(check)
		c.requireSuccess(err)
		defer response.Body.Close()
		c.expect(response.StatusCode == http.StatusOK, "OPTIONS /_health depends on the database: status=%d", response.StatusCode)
	})
}
