package controller_test

import (
	"context"
	"io"
	"log/slog"
	"os"
	"sync"
	"testing"

	"github.com/coralreel/coralreel/internal/control/controller"
	"github.com/coralreel/coralreel/internal/control/controller/controltest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestCloneOfRunningControllerIsRefused(t *testing.T) {
	const name = "west-controller"
	cluster := controltest.Start(t)
	configuration := cluster.GetControllerConfig(name)
	configuration.Network.ListenAddress, configuration.Controller.PeerListenAddress = "127.0.0.1:0", "127.0.0.1:0"
	configuration.Controller.DataDirectory = t.TempDir()
	cluster.StopController(name)
	testsupport.RequireSuccess(t, os.CopyFS(configuration.Controller.DataDirectory, os.DirFS(cluster.GetDataDirectory(name))))
	cluster.StartController(name, restart)
	cluster.WaitForVoters(3)

	matcher := &logMatcher{expectedText: "stop this one if it is a clone"}
	waitMatcher := &logMatcher{expectedText: "waiting for a majority of the controllers to reach this process"}
	startMatcher := &logMatcher{expectedText: "etcd started"}
	logger := slog.New(slog.NewTextHandler(io.MultiWriter(matcher, waitMatcher, startMatcher), nil))
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() {
		if err := controller.Run(ctx, configuration, restart, logger); err != nil {
			t.Error(err)
		}
	})
	cluster.WaitUntil("the clone is refused", matcher.hasMatched.Load)

	cluster.StopController(name)
	cluster.WaitUntil("the clone tries again without its original", func() bool {
		return waitMatcher.hasMatched.Load() || startMatcher.hasMatched.Load()
	})
	cluster.StartController(name, restart)
	cluster.WaitForVoters(3)
	if startMatcher.hasMatched.Load() {
		t.Error("the clone started an etcd member while its original restarted")
	}
}
