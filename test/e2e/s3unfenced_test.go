//go:build external

package e2e

import (
	"context"
	"testing"

	"github.com/coralreel/coralreel/internal/s3/index/indextest"
)

// The former primary keeps running, and the first gateway polls it until it finds that it is outdated.
func TestS3HistoryBesideAnUnfencedPrimary(t *testing.T) {
	primary := indextest.StartPostgreSQL(t)
	standby := primary.StartStandby()
	primary.RequireSynchronousCommits()
	databaseURL := standby.GetURL("postgres") + "," + primary.GetSocketDirectory() + "&target_session_attrs=read-write"
	c := startS3Cluster(t, "--s3-database", databaseURL, "--s3-gateways", "3")
	h := c.startHistory()
	defer h.stopClients()
	h.startClient(func(ctx context.Context) { h.runReader(ctx, h.gateways[0]) })
	h.awaitWrites(historyClientCount)
	const key = "overwritten"
	c.waitUntil(func() error { return putRevision(t.Context(), h.gateways[0], key, 1) })
	c.waitUntil(func() error { return h.checkRead(t.Context(), h.gateways[0], key, 1) })

	c.runDev("kill", "s3-1", "s3-2")
	standby.PromoteServer()
	c.runDev("restart", "s3-1", "s3-2")
	// A new key is acknowledged without a delay, so only the takeover protects it.
	for _, writtenKey := range []string{"new", key} {
		c.waitUntil(func() error { return putRevision(t.Context(), h.gateways[1], writtenKey, 2) })
		_ = h.checkRead(t.Context(), h.gateways[0], writtenKey, 2) // Only a wrong answer is a failure.
	}
	c.waitUntil(func() error { return putRevision(t.Context(), h.gateways[0], "after the switch", 1) })
	c.waitUntil(func() error { return h.checkRead(t.Context(), h.gateways[0], key, 2) })
}
