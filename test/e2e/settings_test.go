package e2e

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/platform/config"
)

func (c cluster) readFile(path string) string {
	content, err := os.ReadFile(path)
	c.requireSuccess(err)
	return string(content)
}

func (c cluster) expectOutput(expectedText string, arguments ...string) {
	c.Helper()
	output := c.runCommand(arguments...)
	c.expect(strings.Contains(output, expectedText), "the output of %q lacks expectedText=%q:\n%s", arguments, expectedText, output)
}

func (c cluster) expectSetting(name, key, value string, source config.Source) {
	c.Helper()
	report := callAdmin[protocol.SettingsReport](c, http.MethodGet, "/v1/cluster/settings?name="+name, "")
	expected := config.Setting{Key: key, Value: value, Source: source, IsLive: config.IsLiveKey(key)}
	c.expect(slices.Contains(report.Settings, expected), "report=%+v lacks %+v", report, expected)
}

// changeSettings repeats a command until it reports expectedText, because its wait for confirmations has a timeout.
func (c cluster) changeSettings(expectedText string, arguments ...string) {
	c.Helper()
	c.waitUntil(func() error {
		output := c.runCommand(slices.Concat([]string{"cluster"}, arguments, []string{"--yes"})...)
		return checkCondition(strings.Contains(output, expectedText), "the output lacks expectedText=%q:\n%s", expectedText, output)
	})
}

func TestSettingsChangeWithoutRestart(t *testing.T) {
	c := startCluster(t, 4, 3, "cache.memory_bytes=0", "upload.max_bytes=1MiB", "log.level=error")
	videos := c.uploadVideos(3, multiChunkBytes)
	c.runStep("neither a plan nor a bad value changes anything", checkRefusedSettings)
	c.runStep("values take effect", func(c cluster) {
		c.runDev("kill", "west-3")
		c.changeSettings("No answer from west-3.", "set", "upload.max_bytes=1000", "cache.memory_bytes=16MiB",
			"http.cache_max_age=1min", "log.level=debug", "scrub.interval=1s")
		for _, node := range c.getNodes() {
			c.expectStatus(http.StatusRequestEntityTooLarge, http.MethodPost, node.URL+"/v1/videos", make([]byte, 1001))
			c.expect(strings.Contains(c.readFile(node.LogFile), "key=scrub.interval"), "node=%s logs no info line", node.Name)
		}
		header := c.expectStatus(http.StatusOK, http.MethodGet, videos[0].getURL(c.getNode("east-0")), nil).header
		c.expect(strings.Contains(header.Get("Cache-Control"), "max-age=60,"), "header=%v", header)
		c.waitUntil(func() error {
			c.verifyVideos(videos, "east")
			cachedBytes, scrubbedCount := c.sumMetric("coralreel_cache_used_bytes"), c.sumMetric("coralreel_scrubbed_records_total")
			return checkCondition(cachedBytes > 0 && scrubbedCount > 0, "cachedBytes=%v scrubbedCount=%v", cachedBytes, scrubbedCount)
		})
		c.changeSettings("No answer from west-3.", "set", "repair.delay=2s")
		c.waitUntil(func() error {
			return checkCondition(strings.Contains(c.runCommand("status"), "west-3 for longer than repair.delay"), "west-3 is not marked down")
		})
		c.expectSetting("west-controller-0", "log.level", "debug", config.SourceCluster)
	})
	c.runStep("restarts without controllers", checkSettingsAfterRestart)
	c.runStep("unset", func(c cluster) {
		c.changeSettings("Confirmed by 15 of 15", "unset", "upload.max_bytes", "cache.memory_bytes")
		c.expect(c.sumMetric("coralreel_cache_used_bytes") == 0, "the caches are not empty")
		c.expectSetting("west-3", "upload.max_bytes", "1MiB", config.SourceFlag)
		c.uploadVideos(1, smallBytes)
	})
	c.runStep("drift", checkSettingsDrift)
}

func checkRefusedSettings(c cluster) {
	c.expectOutput("upload.max_bytes changes from each process's own value to 1KiB.", "cluster", "set", "upload.max_bytes=1024")
	for argument, expectedText := range map[string]string{
		"log.level=loud": "expected debug", "heat.half_life=1h": "without a restart", "cache.memory_bytes=1PiB": "of the node's memory",
		"--node=north-0": "not in the cluster map", "--node=": "--node is empty",
	} {
		_, err := c.tryCommand("cluster", "set", "upload.max_bytes=1", argument, "--yes")
		c.expect(err != nil && strings.Contains(err.Error(), expectedText), "err=%v expectedText=%q", err, expectedText)
	}
	c.expectSetting("east-0", "upload.max_bytes", "1MiB", config.SourceFlag)
}

func checkSettingsAfterRestart(c cluster) {
	controllers := []string{"east-controller-0", "central-controller-0", "west-controller-0"}
	c.runDev("kill", controllers...)
	c.runDev("restart", "east-1", "west-3")
	c.expectStatus(http.StatusRequestEntityTooLarge, http.MethodPost, c.getNode("east-1").URL+"/v1/videos", make([]byte, 1001))
	c.waitUntil(func() error { // It was down during the change, and learns of it from its peers.
		_, err := c.tryRequest(http.StatusRequestEntityTooLarge, http.MethodPost, c.getNode("west-3").URL+"/v1/videos", make([]byte, 1001))
		return err
	})
	c.runDev("restart", controllers...)
	c.waitUntil(func() error {
		_, err := c.tryCommand("cluster", "unset", "repair.delay", "--yes")
		return err
	})
}

func checkSettingsDrift(c cluster) {
	c.changeSettings("Confirmed by 1 of 1", "set", "log.level=warn", "--node", "East-2")
	c.expectSetting("east-2", "log.level", "warn", config.SourceClusterNode)
	c.expectOutput("stays in effect on 1 node", "cluster", "set", "log.level=debug")
	output := c.runCommand("status")
	c.expect(!strings.Contains(output, "drift"), "a deliberate difference counts as drift:\n%s", output)
	path := c.getNode("central-1").ConfigFile
	c.requireSuccess(os.WriteFile(path, []byte(c.readFile(path)+"\n[heat]\nhalf_life = '3h'\n"), 0o600))
	c.runDev("restart", "central-1")
	c.waitUntil(func() error {
		output := c.runCommand("status")
		return checkCondition(strings.Contains(output, "heat.half_life is 3h instead of 2h on central-1."), "the status names no drift:\n%s", output)
	})
	c.expectOutput("file     restart      3h", "cluster", "settings", "central-1")
}
