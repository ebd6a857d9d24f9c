package etcdmember_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/control/controller/controltest"
	"github.com/coralreel/coralreel/internal/control/controller/etcdmember"
	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/secrets"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func buildOptions(t *testing.T, cluster *controltest.Cluster, name string, controllers []clustermap.Controller) etcdmember.Options {
	configuration := cluster.GetControllerConfig(name)
	credentials, err := secrets.LoadCredentials(configuration.CredentialsDirectory)
	requireSuccess(t, err)
	return etcdmember.Options{
		Name: name, Directory: configuration.Controller.DataDirectory, ListenAddress: configuration.Controller.PeerListenAddress,
		Controllers: controllers, IsController: func(string) bool { return true }, Credentials: credentials.GetPaths(),
		OnMapChange: func() {}, OnPanic: func() {}, Logger: slog.New(slog.DiscardHandler),
	}
}

// stopAtEnd returns a function that stops member earlier.
func stopAtEnd(t *testing.T, member *etcdmember.Member) func() {
	stop := sync.OnceFunc(func() { requireSuccess(t, member.Stop(5*time.Second)) })
	t.Cleanup(stop)
	return stop
}

// commitNextEpoch appends one entry to the log, once leader has been elected.
func commitNextEpoch(t *testing.T, leader *etcdmember.Member, bootstrap *clustermap.Map) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	epoch, err := leader.ReadEpoch(ctx)
	requireSuccess(t, err)
	next := bootstrap.Clone()
	next.Epoch = epoch + 1
	requireSuccess(t, leader.SwapMap(ctx, epoch, next))
}

// The leader is the only voter, so that a slow machine cannot cause an election, which resets every match index.
func TestMatchIndexStaysAtEndOfStoppedLog(t *testing.T) {
	cluster := controltest.Provision(t)
	bootstrap, err := mapstore.ReadMapFile(cluster.GetControllerConfig(cluster.Controllers[0]).MapFile)
	requireSuccess(t, err)
	controllers := bootstrap.Controllers
	leaderOptions, learnerOptions := buildOptions(t, cluster, controllers[0].Name, controllers), buildOptions(t, cluster, controllers[1].Name, controllers)
	expectUnknown := func(member *etcdmember.Member, name, reason string) {
		t.Helper()
		if matchIndex := member.GetMatchIndex(name); matchIndex != 0 {
			t.Errorf("name=%s has matchIndex=%d, expected 0 because %s", name, matchIndex, reason)
		}
	}

	leader, err := etcdmember.Bootstrap(leaderOptions, "test", controllers[:1])
	requireSuccess(t, err)
	stopLeader := stopAtEnd(t, leader)
	commitNextEpoch(t, leader, bootstrap)
	admission, err := leader.Admit(t.Context(), controllers[1])
	requireSuccess(t, err)
	learner, err := etcdmember.Join(t.Context(), learnerOptions, admission)
	requireSuccess(t, err)
	stopLearner := stopAtEnd(t, learner)
	cluster.WaitUntil("the learner has applied the log", func() bool { return learner.GetStatus().AppliedIndex >= leader.GetStatus().CommittedIndex })
	expectUnknown(learner, leaderOptions.Name, "only a leader tracks its peers")

	stopLeader()
	leader, err = etcdmember.Resume(leaderOptions)
	requireSuccess(t, err)
	stopAtEnd(t, leader)
	commitNextEpoch(t, leader, bootstrap)
	acknowledgedIndex := leader.GetStatus().CommittedIndex
	cluster.WaitUntil("the learner has acknowledged the log", func() bool { return leader.GetMatchIndex(learnerOptions.Name) >= acknowledgedIndex })
	expectUnknown(leader, controllers[2].Name, "it is not a member")
	expectUnknown(learner, learnerOptions.Name, "etcd's variable describes the leader, which started later")

	stopLearner()
	commitNextEpoch(t, leader, bootstrap)
	lastIndex, err := etcdmember.ReadLastIndex(learnerOptions.Directory)
	requireSuccess(t, err)
	matchIndex, committedIndex := leader.GetMatchIndex(learnerOptions.Name), leader.GetStatus().CommittedIndex
	if matchIndex < acknowledgedIndex || matchIndex > lastIndex || lastIndex >= committedIndex {
		t.Errorf("expected acknowledgedIndex=%d <= matchIndex=%d <= lastIndex=%d < committedIndex=%d", acknowledgedIndex, matchIndex, lastIndex, committedIndex)
	}
}
