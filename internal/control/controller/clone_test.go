package controller_test

import (
	"context"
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
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() {
		if err := controller.Run(ctx, configuration, restart, slog.New(slog.NewTextHandler(matcher, nil))); err != nil {
			t.Error(err)
		}
	})
	cluster.WaitUntil("the clone is refused", matcher.hasMatched.Load)
}
