//go:build external

package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/s3/index/indextest"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

const historyClientCount = 12

// revisionHistory writes increasing revisions of keys, and checks each read against the last acknowledgement.
type revisionHistory struct {
	cluster
	gateways []*s3.Client
	// acknowledgedRevisions maps each key to an int.
	acknowledgedRevisions sync.Map
	lastKey               atomic.Pointer[string]
	checkedWriteCount     atomic.Int64
	checkedReadCount      atomic.Int64

	clients       sync.WaitGroup
	clientContext context.Context
	cancelClients context.CancelFunc
}

// startHistory creates the bucket, and starts historyClientCount clients of three gateways.
func (c cluster) startHistory() *revisionHistory {
	h := &revisionHistory{cluster: c, gateways: []*s3.Client{c.newS3Client(0), c.newS3Client(1), c.newS3Client(2)}}
	c.Cleanup(c.logGatewaysOnFailure)
	c.createBucket(h.gateways[0], indexTestBucket)
	h.clientContext, h.cancelClients = context.WithCancel(c.Context())
	for clientIndex := range historyClientCount {
		h.startClient(func(ctx context.Context) { h.runClient(ctx, "", clientIndex) })
	}
	return h
}

// logGatewaysOnFailure logs the end of each gateway's log, because a 503 does not name its cause.
func (c cluster) logGatewaysOnFailure() {
	if !c.Failed() {
		return
	}
	const maxLogBytes = 8000
	for _, gateway := range c.getState().S3.Gateways {
		content, err := os.ReadFile(gateway.LogFile)
		c.Logf("gateway=%s error=%v log:\n%s", gateway.Name, err, content[max(0, len(content)-maxLogBytes):])
	}
}

func (h *revisionHistory) startClient(runClient func(context.Context)) {
	h.clients.Go(func() { runClient(h.clientContext) })
}

func (h *revisionHistory) stopClients() {
	h.cancelClients()
	h.clients.Wait()
}

func (h *revisionHistory) recordAcknowledgement(key string, revision int) {
	h.acknowledgedRevisions.Store(key, revision)
	h.lastKey.Store(&key)
}

// runClient follows each write with a read through every gateway. A failed write may take effect later,
// so the client then moves to a new key.
func (h *revisionHistory) runClient(ctx context.Context, keyPrefix string, clientIndex int) {
	random := rand.New(rand.NewPCG(uint64(clientIndex), 0))
	key := fmt.Sprint(keyPrefix, clientIndex)
	for revision := 1; wait.Sleep(ctx, 20*time.Millisecond); revision++ {
		putContext, cancel := context.WithTimeout(ctx, 6*time.Second)
		err := putRevision(putContext, h.gateways[random.IntN(len(h.gateways))], key, revision)
		cancel()
		if err != nil {
			key = fmt.Sprintf("%s%d-%d", keyPrefix, clientIndex, revision)
			continue
		}
		h.recordAcknowledgement(key, revision)
		isChecked := false
		for _, gateway := range h.gateways {
			isChecked = h.checkRead(ctx, gateway, key, revision) == nil || isChecked
		}
		if isChecked {
			h.checkedWriteCount.Add(1)
		}
	}
}

// checkRead fails the test for a wrong answer, and returns an error if there was none.
func (h *revisionHistory) checkRead(ctx context.Context, gateway *s3.Client, key string, minRevision int) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	revision, err := getRevision(ctx, gateway, key)
	if _, isAbsent := errors.AsType[*types.NoSuchKey](err); isAbsent || err == nil && revision < minRevision {
		h.cancelClients()
		h.Errorf("key=%s revision=%d acknowledgedRevision=%d error=%v", key, revision, minRevision, err)
	}
	if err == nil {
		h.checkedReadCount.Add(1)
	}
	return err
}

// awaitWrites returns once some client has checked a write that it started after the call.
func (h *revisionHistory) awaitWrites(clientCount int64) {
	h.Helper()
	expectedCount := h.checkedWriteCount.Load() + clientCount + 1
	h.waitUntil(func() error {
		return checkCondition(h.checkedWriteCount.Load() >= expectedCount, "writes do not resume")
	})
}

func fetchS3Metrics(gateway devcluster.GatewayState) (string, error) {
	response, err := http.Get(gateway.MetricsURL)
	if err != nil {
		return "", err
	}
	metrics, err := io.ReadAll(response.Body)
	return string(metrics), errors.Join(err, response.Body.Close())
}

func (c cluster) findS3Writer() (writer devcluster.GatewayState) {
	c.waitUntil(func() error {
		for _, gateway := range c.getState().S3.Gateways {
			metrics, err := fetchS3Metrics(gateway)
			if err != nil {
				return err
			}
			if strings.Contains(metrics, "\ncoralreel_s3_index_is_writer 1") {
				writer = gateway
				return nil
			}
		}
		return errors.New("no gateway is the writer")
	})
	return writer
}

func TestS3HistoryDuringFailovers(t *testing.T) {
	primary := indextest.StartPostgreSQL(t)
	standby := primary.StartStandby()
	primary.RequireSynchronousCommits()
	databaseURL := primary.GetURL("postgres") + "," + standby.GetSocketDirectory() + "&target_session_attrs=read-write"
	c := startS3Cluster(t, "--s3-database", databaseURL, "--s3-gateways", "3",
		"--s3-set", "standby_database="+standby.GetURL("postgres"), "--s3-set", "collection_delay=2s")
	h := c.startHistory()
	defer h.stopClients()
	h.awaitWrites(historyClientCount)
	for _, fault := range [][2]string{{"kill", "restart"}, {"pause", "resume"}} {
		writerName := c.findS3Writer().Name
		c.runDev(fault[0], writerName)
		h.awaitWrites(historyClientCount)
		c.runDev(fault[1], writerName)
	}
	h.awaitWrites(historyClientCount)
	primary.KillServer()
	standby.PromoteServer()
	h.awaitWrites(historyClientCount)
	c.runFsck("--delete-orphans")
	h.awaitWrites(historyClientCount)

	c.runDev("kill", "s3-0", "s3-1", "s3-2")
	h.checkRebuild()
}

// checkRebuild replaces the database of killed gateways, and reads every acknowledged key.
func (h *revisionHistory) checkRebuild() {
	h.stopClients()
	h.runS3Command("rebuild", "--replace")
	h.runDev("restart", "s3-0")
	for key, revision := range h.acknowledgedRevisions.Range {
		h.waitUntil(func() error { return h.checkRead(h.Context(), h.gateways[0], key.(string), revision.(int)) })
	}
	h.Logf("checkedWriteCount=%d checkedReadCount=%d report=%+v",
		h.checkedWriteCount.Load(), h.checkedReadCount.Load(), h.runFsck())
}
