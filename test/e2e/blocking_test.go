package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/client"
)

func TestBlocksAndRestorableDeletes(t *testing.T) {
	source := startCluster(t, 3, 3, "delete.retention=1h")
	videos := append(source.uploadVideos(1, 600<<10), source.uploadVideos(4, smallBytes)...)
	blocked, retained, restored, purged, visible := videos[0], videos[1], videos[2], videos[3], videos[4]
	exportDirectory := t.TempDir()

	source.runCommand("block", blocked.id, restored.id)
	source.waitForReadStatus(http.StatusUnavailableForLegalReasons, blocked)
	source.expectListing([]video{blocked, restored}, "--blocked")
	source.runCommand("export", exportDirectory)

	source.runCommand("delete", retained.id, restored.id, purged.id)
	source.runCommand("delete", "--purge", purged.id)
	source.waitForReadStatus(http.StatusGone, retained)
	source.expectClientErrors(blocked, retained, purged)
	explanation := source.runCommand("explain", restored.id)
	source.expect(strings.Contains(explanation, "BLOCKED") && strings.Contains(explanation, "DELETED"), "explanation=%s", explanation)
	source.expectListing([]video{blocked, visible})
	source.expectListing([]video{retained, restored}, "--deleted-since", "1h")
	source.expectListing(nil, "--deleted-since", "1ms")
	_, err := source.tryCommand("import", exportDirectory)
	source.expect(strings.Contains(fmt.Sprint(err), "can bring back 2, which 'coralreel list --deleted' prints; 1 are deleted permanently"), "err=%v", err)

	restore := source.newCommand("restore", "--json", "-")
	restore.Stdin = strings.NewReader(purged.id + "\r\n" + restored.id + "\r\n")
	output, err := restore.Output()
	source.expect(err != nil && strings.Contains(string(output), purged.id+`","restored":false,"error":"restore video`) &&
		strings.Contains(string(output), restored.id+`","restored":true}`), "output=%s err=%v", output, err)
	source.waitForReadStatus(http.StatusUnavailableForLegalReasons, restored)
	source.runCommand("unblock", restored.id)
	// An abandoned attempt of the earlier delete had this precondition.
	source.expectStatus(http.StatusPreconditionFailed, http.MethodDelete, restored.getURL(source.getNode("west-0")), nil, "If-Match", `"state-0"`)
	source.waitForReadStatus(http.StatusOK, restored)
	source.runCommand("export", exportDirectory)
	source.runDev("down")

	authorityDirectory := filepath.Join(source.directory, "deployment", "authority")
	target := cluster{T: t, directory: t.TempDir(), upArguments: []string{"--authority", authorityDirectory, "--region-rtt", "10ms"}}
	target.createProcesses(3, 3, "delete.retention=1s")
	target.runCommand("import", exportDirectory)
	target.expectListing([]video{blocked, restored, visible})
	target.expectListing([]video{blocked}, "--blocked")
	target.waitForReadStatus(http.StatusUnavailableForLegalReasons, blocked)
	target.runCommand("unblock", blocked.id)
	target.waitForReadStatus(http.StatusOK, blocked)

	target.runCommand("delete", visible.id)
	target.waitUntil(func() error {
		tombstones, err := target.tryRequest(http.StatusOK, http.MethodGet, target.getNode("east-0").AdminURL+"/v1/tombstones", nil)
		return errors.Join(err, checkCondition(bytes.Contains(tombstones.body, []byte(visible.id)), "the retention has not ended"))
	})
	tombstones := target.expectStatus(http.StatusOK, http.MethodGet, target.getNode("east-0").AdminURL+"/v1/tombstones", nil).body
	target.expect(bytes.Contains(tombstones, []byte(purged.id)) && !bytes.Contains(tombstones, []byte(retained.id)), "tombstones=%s", tombstones)
	_, err = target.tryCommand("restore", visible.id)
	target.expect(strings.Contains(fmt.Sprint(err), "410 Gone"), "err=%v", err)
}

// waitForReadStatus returns once every node has answered a read with status, and with the video's bytes if that is 200.
func (c cluster) waitForReadStatus(status int, subject video) {
	c.Helper()
	for _, node := range c.getNodes() {
		c.waitUntil(func() error {
			received, err := c.tryRequest(status, http.MethodGet, subject.getURL(node), nil)
			c.expect(err != nil || status != http.StatusOK || bytes.Equal(received.body, subject.content), "node=%s has sent other bytes", node.Name)
			return err
		})
	}
}

func (c cluster) expectListing(expected []video, flags ...string) {
	c.Helper()
	ids := strings.Fields(c.runCommand(append([]string{"list"}, flags...)...))
	isMissing := func(subject video) bool { return !slices.Contains(ids, subject.id) }
	c.expect(len(ids) == len(expected) && !slices.ContainsFunc(expected, isMissing), "flags=%q ids=%q expectedCount=%d", flags, ids, len(expected))
}

func (c cluster) expectClientErrors(blocked, retained, purged video) {
	videos, err := client.New(client.Options{Endpoints: []string{c.getNode("east-0").URL}, Token: c.getState().Token})
	c.requireSuccess(err)
	defer videos.Close()
	for id, expected := range map[string]error{blocked.id: client.ErrBlocked, retained.id: client.ErrRetained, purged.id: client.ErrDeleted} {
		c.waitUntil(func() error {
			_, err := videos.Download(c.Context(), id, io.Discard)
			return checkCondition(errors.Is(err, expected) && errors.Is(err, client.ErrRetained) == (id == retained.id), "err=%v expected=%q", err, expected)
		})
	}
	state, err := videos.GetState(c.Context(), retained.id)
	c.expect(err == nil && !state.IsBlocked && state.RetainedUntil.Sub(state.DeletedAt).Hours() == 1, "state=%+v err=%v", state, err)
}
