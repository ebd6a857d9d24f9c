package controller_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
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

func replaceDirectoryByCopy(t *testing.T, directory string) {
	original := directory + ".original"
	testsupport.RequireSuccess(t, os.Rename(directory, original))
	testsupport.RequireSuccess(t, os.CopyFS(directory, os.DirFS(original)))
}

// The process of the original directory may still run, and must not share a vote with its replacement.
func TestCopiedControllerDoesNotResumeUnderItsMemberID(t *testing.T) {
	const name = "west-controller"
	for testName, isBlockCopy := range map[string]bool{"files": false, "blocks with --replace": true} {
		t.Run(testName, func(t *testing.T) {
			t.Parallel()
			cluster := controltest.Start(t)
			cluster.StopController(name)
			if !isBlockCopy {
				replaceDirectoryByCopy(t, cluster.GetDataDirectory(name))
			}
			// A join deletes the etcd directory, and gets a new member ID.
			sentinelPath := filepath.Join(cluster.GetDataDirectory(name), "etcd", "sentinel")
			testsupport.RequireSuccess(t, os.WriteFile(sentinelPath, nil, 0o600))
			cluster.WaitForVoters(2)
			cluster.StartController(name, controller.RunOptions{Replace: isBlockCopy})
			checkControllerVotes(t, cluster, name)
			if _, err := os.Stat(sentinelPath); !errors.Is(err, os.ErrNotExist) {
				t.Fatalf("the copy has resumed with the log and the member ID of its original: err=%v", err)
			}
		})
	}
}

func TestQuorumReturnsFromCopiesOfAllDirectories(t *testing.T) {
	t.Parallel()
	cluster := controltest.Start(t)
	for _, name := range cluster.Controllers {
		cluster.StopController(name)
		replaceDirectoryByCopy(t, cluster.GetDataDirectory(name))
	}
	for _, name := range cluster.Controllers {
		cluster.StartController(name, restart)
	}
	checkControllerVotes(t, cluster, cluster.Controllers[0])
}
