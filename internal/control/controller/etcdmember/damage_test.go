package etcdmember_test

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"strings"
	"sync"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/coralreel/coralreel/internal/control/controller/controltest"
	"github.com/coralreel/coralreel/internal/control/controller/etcdmember"
	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func provisionMember(t *testing.T) (*controltest.Cluster, *clustermap.Map, etcdmember.Options) {
	cluster := controltest.Provision(t)
	bootstrap, err := mapstore.ReadMapFile(cluster.GetControllerConfig(cluster.Controllers[0]).MapFile)
	requireSuccess(t, err)
	return cluster, bootstrap, buildOptions(t, cluster, cluster.Controllers[0], bootstrap.Controllers)
}

func TestCheckDatabaseFindsDamage(t *testing.T) {
	_, bootstrap, options := provisionMember(t)
	member, err := etcdmember.Bootstrap(options, "test", bootstrap.Controllers[:1])
	requireSuccess(t, err)
	stopMember := stopAtEnd(t, member)
	commitNextEpoch(t, member, bootstrap)
	stopMember()
	requireSuccess(t, etcdmember.CheckDatabase(options.Directory))
	path := datadir.ToBackendFileName(options.Directory)
	intact, err := os.ReadFile(path)
	requireSuccess(t, err)
	metaBytes, encodedMap := 2*os.Getpagesize(), bootstrap.Encode()
	for name, contents := range map[string][]byte{
		"truncated":    intact[:metaBytes],
		"zeroed pages": append(bytes.Clone(intact[:metaBytes]), make([]byte, len(intact)-metaBytes)...),
		"zeroed map":   bytes.ReplaceAll(intact, encodedMap, make([]byte, len(encodedMap))),
	} {
		requireSuccess(t, os.WriteFile(path, contents, 0o600))
		if etcdmember.CheckDatabase(options.Directory) == nil {
			t.Errorf("damage=%q was not found", name)
		}
	}
}

// blockingLog blocks the goroutine that logs trigger, until release is closed.
type blockingLog struct {
	trigger string
	release chan struct{}
}

func (log blockingLog) Write(line []byte) (int, error) {
	if strings.Contains(string(line), log.trigger) {
		<-log.release
	}
	return len(line), nil
}

// A blocked log line stops Raft as a stalled disk does.
func TestStalledLeaderNamesNoLeader(t *testing.T) {
	cluster, bootstrap, options := provisionMember(t)
	log := blockingLog{trigger: "learners=(", release: make(chan struct{})}
	options.Logger = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	member, err := etcdmember.Bootstrap(options, "test", bootstrap.Controllers[:1])
	requireSuccess(t, err)
	stopAtEnd(t, member)
	commitNextEpoch(t, member, bootstrap)
	var admission sync.WaitGroup
	defer admission.Wait()
	releaseLog := sync.OnceFunc(func() { close(log.release) })
	defer releaseLog()
	admission.Go(func() { _, _ = member.Admit(context.Background(), bootstrap.Controllers[1]) })
	cluster.WaitUntil("the member names no leader", func() bool {
		status := member.GetStatus()
		return !status.IsLeader && status.Leader == ""
	})
	releaseLog()
	cluster.WaitUntil("the member leads again", func() bool { return member.GetStatus().IsLeader })
}
