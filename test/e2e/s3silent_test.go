//go:build external

package e2e

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/s3/index/indextest"
)

// runCreatingClient writes new keys, whose acknowledgement waits for no cache, and lists each through another gateway.
func (h *revisionHistory) runCreatingClient(ctx context.Context, gatewayIndex int) {
	for keyIndex := 0; wait.Sleep(ctx, 100*time.Millisecond); keyIndex++ {
		key := fmt.Sprintf("new/%d-%d.mp4", gatewayIndex, keyIndex)
		if putRevision(ctx, h.gateways[gatewayIndex], key, 1) != nil {
			continue
		}
		h.recordAcknowledgement(key, 1)
		query := &s3.ListObjectsV2Input{Bucket: indexTestBucket, Prefix: &key, Delimiter: new("/")}
		listing, err := h.gateways[(gatewayIndex+1)%len(h.gateways)].ListObjectsV2(ctx, query, disableRetries)
		h.expect(err != nil || len(listing.Contents) == 1, "a listing lacks the acknowledged key=%s", key)
	}
}

// runReader reads the key of the latest acknowledgement, also while no write succeeds.
func (h *revisionHistory) runReader(ctx context.Context, gateway *s3.Client) {
	for wait.Sleep(ctx, 20*time.Millisecond) {
		if key := h.lastKey.Load(); key != nil {
			revision, _ := h.acknowledgedRevisions.Load(*key)
			_ = h.checkRead(ctx, gateway, *key, revision.(int)) // Only a wrong answer is a failure.
		}
	}
}

// awaitAllGateways returns once each gateway has acknowledged a write, and the clients have checked further ones.
func (h *revisionHistory) awaitAllGateways(faultName string) {
	h.Helper()
	startedAt := time.Now()
	for gatewayIndex, gateway := range h.gateways {
		h.waitUntil(func() error { return putRevision(h.Context(), gateway, fmt.Sprint(faultName, gatewayIndex), 1) })
	}
	h.Logf("fault=%q recoveryDuration=%v", faultName, time.Since(startedAt).Round(time.Millisecond))
	h.awaitWrites(historyClientCount)
}

// The steps of each failover are those of the runbook in docs/s3-index.md.
func TestS3HistoryDuringSilentFailures(t *testing.T) {
	primary := indextest.StartPostgreSQL(t)
	synchronousStandby := primary.StartStandby()
	asynchronousStandby := synchronousStandby.StartStandby()
	primary.RequireSynchronousCommits()
	proxy := primary.StartProxy()
	hosts := []string{
		proxy.SocketDirectory, synchronousStandby.GetSocketDirectory(), asynchronousStandby.GetSocketDirectory(),
	}
	databaseURL := "postgres:///postgres?user=postgres&port=5432&target_session_attrs=read-write&host=" +
		strings.Join(hosts, ",")
	c := startS3Cluster(t, "--s3-database", databaseURL, "--s3-gateways", "3", "--s3-set", "extent_bytes=1048576",
		"--s3-set", "standby_database="+asynchronousStandby.GetURL("postgres"), "--s3-set", "collection_delay=2s")
	h := c.startHistory()
	defer h.stopClients()
	// The body repeats the key, so this one has two extents.
	h.startClient(func(ctx context.Context) { h.runClient(ctx, strings.Repeat("k", 900), historyClientCount) })
	for gatewayIndex, gateway := range h.gateways {
		h.startClient(func(ctx context.Context) { h.runCreatingClient(ctx, gatewayIndex) })
		h.startClient(func(ctx context.Context) { h.runReader(ctx, gateway) })
	}
	h.awaitWrites(historyClientCount)

	proxy.CutPID.Store(int64(c.findS3Writer().PID))
	h.awaitWrites(historyClientCount)
	proxy.CutPID.Store(0)
	h.awaitAllGateways("end of the writer's partition")

	primary.PauseServer()
	synchronousStandby.PromoteServer()
	h.awaitAllGateways("silent primary")
	primary.KillServer()

	asynchronousStandby.KillServer()
	h.awaitAllGateways("killed standby")
	synchronousStandby.KillServer()
	asynchronousStandby.StartServer()
	asynchronousStandby.PromoteServer()
	c.waitUntil(func() error {
		metrics, err := fetchS3Metrics(c.getState().S3.Gateways[0])
		isRefused := strings.Contains(metrics, "\ncoralreel_s3_index_is_outdated 1")
		return checkCondition(isRefused, "the gateway does not refuse the database: error=%v", err)
	})
	c.runDev("kill", "s3-0", "s3-1", "s3-2")
	c.runS3Command("rebuild")
	c.runFsck()
	c.runDev("restart", "s3-0", "s3-1", "s3-2")
	h.awaitAllGateways("end of the rebuild")

	c.runDev("kill", "s3-0", "s3-1", "s3-2")
	c.runDev("wipe", "west", "east-0", "central-0")
	h.checkRebuild()
}
