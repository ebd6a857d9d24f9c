package e2e

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

// readLogs returns the logs of all nodes, and those of all controllers.
func (c cluster) readLogs() (nodeLogs, controllerLogs string) {
	for _, node := range c.getState().Nodes {
		nodeLogs += c.readFile(node.LogFile)
	}
	for _, controller := range c.getState().Controllers {
		controllerLogs += c.readFile(controller.LogFile)
	}
	return nodeLogs, controllerLogs
}

// countAuditLines counts the lines that contain each of parts, in order.
func countAuditLines(logs string, parts ...string) int {
	return len(regexp.MustCompile("level=AUDIT.*"+strings.Join(parts, ".*")).FindAllString(logs, -1))
}

func (c cluster) issueToken(name, kind string) string {
	output, err := exec.Command(executable, "secrets", "issue-token", name, "--kind", kind, "--output", filepath.Join(c.directory, "deployment")).Output()
	c.requireSuccess(err)
	return strings.TrimSpace(string(output))
}

func TestAuditLinesNameTheCaller(t *testing.T) {
	c := startCluster(t, 3, 3, "log.level=error")
	videos := c.uploadVideos(4, smallBytes)
	uploadToken, adminToken := c.issueToken("encoder", "upload"), c.issueToken("oncall", "admin")
	c.signalNodes(c.getNodes(), syscall.SIGHUP)
	for _, node := range c.getNodes() {
		c.waitUntil(func() error {
			_, err := c.tryRequest(http.StatusOK, http.MethodGet, node.AdminURL+"/v1/node", nil, "Authorization", "Bearer "+adminToken)
			return err
		})
	}
	node := c.getNode("east-0")
	c.expectStatus(http.StatusUnauthorized, http.MethodDelete, videos[0].getURL(node), nil, "Authorization", "Bearer "+uploadToken)
	c.expectStatus(http.StatusUnauthorized, http.MethodPut, node.AdminURL+"/v1/tombstones/"+videos[0].id, nil, "Authorization", "")
	c.expectStatus(http.StatusOK, http.MethodPut, node.AdminURL+"/v1/tombstones/"+videos[2].id, nil)
	c.expectStatus(http.StatusBadRequest, http.MethodPost, node.AdminURL+"/v1/cluster/changes", []byte(`{"grow":true,"caller":{"name":"other"}}`))
	c.expectStatus(http.StatusBadRequest, http.MethodPost, node.AdminURL+"/v1/cluster/changes", []byte(`{"drain":["`+videos[3].id+`"],"apply":true}`))
	for _, arguments := range [][]string{
		{"demote", videos[3].id}, {"promote", videos[3].id}, {"cluster", "pause-demotion", "--yes"}, {"cluster", "set", "scrub.interval=1h"},
	} {
		c.runCommand(append(arguments, "--token", adminToken)...)
	}
	deleteInput := func(input string) error {
		command := c.newCommand("delete", "-", "--token", adminToken)
		command.Stdin = strings.NewReader(input)
		return command.Run()
	}
	c.expect(deleteInput(videos[3].id+"\nmalformed\n") != nil, "a malformed ID was accepted")
	c.requireSuccess(deleteInput("\uFEFF" + videos[0].id + "\r\n\r\n " + videos[1].getURL(node)))
	c.runDev("kill", "east", "central", "west")

	nodeLogs, controllerLogs := c.readLogs()
	for _, parts := range [][]string{
		{"msg=delete", "outcome=refused caller=encoder", "video=" + videos[0].id[:20], "status=401"},
		{"msg=delete", "outcome=refused caller=.anonymous", "video=" + videos[0].id[:20], "status=401"},
		{"msg=delete", "outcome=started caller=oncall", "video=" + videos[0].id[:20]},
		{"msg=delete", "outcome=succeeded caller=oncall", "video=" + videos[0].id[:20]},
		{"msg=delete", "outcome=succeeded caller=oncall", "video=" + videos[1].id[:20]},
		{"msg=delete", "outcome=succeeded caller=admin:", "video=" + videos[2].id[:20]},
		{"msg=demote", "outcome=succeeded caller=oncall", "video=" + videos[3].id[:20]},
		{"msg=promote", "outcome=succeeded caller=oncall", "video=" + videos[3].id[:20]},
	} {
		c.expect(countAuditLines(nodeLogs, parts...) > 0, "no line has %q:\n%s", parts, nodeLogs)
	}
	c.expect(countAuditLines(nodeLogs, "msg=delete", videos[3].id[:20]) == 0, "a list with a malformed ID was partly deleted")
	for _, logs := range []string{nodeLogs, controllerLogs} {
		c.expect(countAuditLines(logs, "outcome=succeeded caller=oncall", "is_demotion_paused") == 1, "expected one change:\n%s", logs)
		c.expect(countAuditLines(logs, "outcome=refused caller=admin:", "drain") == 1, "expected one refused drain:\n%s", logs)
		c.expect(countAuditLines(logs, "scrub.interval") == 0, "a plan counts as a change:\n%s", logs)
		for _, secret := range append(listIDs(videos), uploadToken, adminToken, c.getState().Token) {
			c.expect(!strings.Contains(logs, secret), "a log has a whole ID or a token:\n%s", logs)
		}
	}
}
