//go:build external

package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/s3/index/indextest"
)

// revisionHistory writes increasing revisions of keys, and checks each read against the last acknowledgement.
type revisionHistory struct {
	cluster
	gateways []*s3.Client
	// acknowledgedRevisions maps each key to an int.
	acknowledgedRevisions sync.Map
	checkedWriteCount     atomic.Int64
}

// runClient follows each write with a read through every gateway. A failed write may take effect later,
// so the client then moves to a new key.
func (h *revisionHistory) runClient(ctx context.Context, clientIndex int) {
	random := rand.New(rand.NewPCG(uint64(clientIndex), 0))
	key := fmt.Sprint(clientIndex)
	for revision := 1; wait.Sleep(ctx, 20*time.Millisecond); revision++ {
		putContext, cancel := context.WithTimeout(ctx, 6*time.Second)
		err := putRevision(putContext, h.gateways[random.IntN(len(h.gateways))], key, revision)
		cancel()
		if err != nil {
			key = fmt.Sprintf("%d-%d", clientIndex, revision)
			continue
		}
		h.acknowledgedRevisions.Store(key, revision)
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
		h.Errorf("key=%s revision=%d acknowledgedRevision=%d error=%v", key, revision, minRevision, err)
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

func (c cluster) findS3Writer() (name string) {
	c.waitUntil(func() error {
		for _, gateway := range c.getState().S3.Gateways {
			response, err := http.Get(gateway.MetricsURL)
			if err != nil {
				return err
			}
			metrics, err := io.ReadAll(response.Body)
			c.requireSuccess(errors.Join(err, response.Body.Close()))
			if strings.Contains(string(metrics), "\ncoralreel_s3_index_is_writer 1") {
				name = gateway.Name
				return nil
			}
		}
		return errors.New("no gateway is the writer")
	})
	return name
}

func TestS3HistoryDuringFailovers(t *testing.T) {
	primary := indextest.StartPostgreSQL(t)
	standby := primary.StartStandby()
	err := errors.Join(
		primary.ExecuteStatement("ALTER SYSTEM SET synchronous_standby_names = '*'"),
		primary.ExecuteStatement("SELECT pg_reload_conf()"))
	databaseURL := primary.GetURL("postgres") + "," + standby.GetSocketDirectory() + "&target_session_attrs=read-write"
	c := startS3Cluster(t, "--s3-database", databaseURL, "--s3-gateways", "3",
		"--s3-set", "standby_database="+standby.GetURL("postgres"), "--s3-set", "collection_delay=2s")
	c.requireSuccess(err)
	h := &revisionHistory{cluster: c, gateways: []*s3.Client{c.newS3Client(0), c.newS3Client(1), c.newS3Client(2)}}
	_, err = h.gateways[0].CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: indexTestBucket})
	c.requireSuccess(err)

	const clientCount = 12
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, stopClients := context.WithCancel(t.Context())
	defer stopClients()
	for clientIndex := range clientCount {
		clients.Go(func() { h.runClient(ctx, clientIndex) })
	}
	h.awaitWrites(clientCount)
	for _, fault := range [][2]string{{"kill", "restart"}, {"pause", "resume"}} {
		writerName := c.findS3Writer()
		c.runDev(fault[0], writerName)
		h.awaitWrites(clientCount)
		c.runDev(fault[1], writerName)
	}
	h.awaitWrites(clientCount)
	primary.KillServer()
	c.requireSuccess(standby.ExecuteStatement("SELECT pg_promote()"))
	h.awaitWrites(clientCount)
	c.runFsck("--delete-orphans")
	h.awaitWrites(clientCount)

	c.runDev("kill", "s3-0", "s3-1", "s3-2")
	stopClients()
	clients.Wait()
	c.runS3Command("rebuild", "--replace")
	c.runDev("restart", "s3-0")
	for key, revision := range h.acknowledgedRevisions.Range {
		c.waitUntil(func() error { return h.checkRead(t.Context(), h.gateways[0], key.(string), revision.(int)) })
	}
	t.Logf("checkedWriteCount=%d report=%+v", h.checkedWriteCount.Load(), c.runFsck())
}
