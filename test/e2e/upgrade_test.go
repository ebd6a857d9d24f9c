//go:build external

package e2e

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// TestRollingUpgradeAndRollback replaces the processes of the previous release one at a time, puts them back, replaces
// them again, and finalizes the upgrade. No request may fail meanwhile. It needs the repository's history.
func TestRollingUpgradeAndRollback(t *testing.T) {
	previousExecutable := testcluster.BuildRelease(t, testcluster.PreviousRelease)
	for name, setting := range map[string]string{
		// Caches would hide a record that no longer decodes.
		"no caches": "cache.memory_bytes=0",
		// Both releases demote and promote by themselves, only a pin keeps an unread replica, and deletions must reach caches.
		"short half-life": "heat.half_life=2s",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			startUpgradeScenario(t, setting, previousExecutable).runSteps()
		})
	}
}

// upgradeScenario is a cluster whose processes run either of two consecutive releases, and the videos that they have written.
type upgradeScenario struct {
	cluster
	previous cluster // The same cluster, with the executable of the previous release.

	live    []video
	deleted []deletedVideo
	pinned  []video // They are not in live, because reads alone would keep their replicas.
}

// startUpgradeScenario creates a cluster with previousExecutable.
func startUpgradeScenario(t *testing.T, setting, previousExecutable string) *upgradeScenario {
	previous := cluster{T: t, directory: t.TempDir(), executable: previousExecutable}.createProcesses(4, 4, setting)
	return &upgradeScenario{cluster: cluster{T: t, directory: previous.directory}, previous: previous}
}

// Each half has a controller, and two nodes of every region.
var (
	firstHalf  = []string{"east-controller-0", "east-0", "central-1", "west-2", "east-2", "central-3", "west-0"}
	secondHalf = []string{"central-controller-0", "west-controller-0", "east-1", "central-0", "west-3", "east-3", "central-2", "west-1"}
)

// runSteps upgrades to this release, and finalizes only at the end.
func (s *upgradeScenario) runSteps() {
	s.upgradeWithRollback()
	s.finalizeUnderLoad()
	s.checkSettingChange()
	s.addVideos()
	s.expectPreviousReleaseToBeRefused()
	s.waitForControllers()
	s.waitForRepair()
	s.verifyThroughEveryNode()
	s.demoteVideos(s.pinned)
	s.waitForLayout(s.pinned, "cold", [3]int{})

	s.runDev("kill", "central", "east-1", "west-0")
	s.verifyAfterRestart(slices.Concat(s.live, s.pinned))
}

// upgradeWithRollback upgrades every process, rolls it back, and upgrades it again.
func (s *upgradeScenario) upgradeWithRollback() {
	s.addVideos()
	for _, isUpgrade := range []bool{true, false} {
		s.Logf("isUpgrade=%t: the first half", isUpgrade)
		s.restartUnderLoad(isUpgrade, firstHalf)
		s.addVideos()
		s.verifyThroughEveryNode()

		s.Log("repair by a node of each release")
		s.runDev("wipe", "east-0", "west-1")
		s.restartProcess(isUpgrade, "east-0")
		s.restartProcess(!isUpgrade, "west-1")
		s.waitForRepair()
		if isUpgrade {
			s.expectRefusedFinalization(secondHalf) // The rollback shows that it has changed nothing.
			s.checkSettingChange()
		}

		s.Logf("isUpgrade=%t: the second half", isUpgrade)
		s.restartUnderLoad(isUpgrade, secondHalf)
		s.addVideos()
		s.verifyThroughEveryNode()
		if isUpgrade {
			s.waitForPlan() // Neither has the plan.
		}
	}

	s.Log("the previous release reads everything at the limit of the fault budget")
	s.runDev("kill", "central", "east-1", "west-0")
	s.verifyAfterRestart(s.live)
	s.previous.runDev("restart", "central", "east-1", "west-0")
	s.waitForControllers()
	s.waitForRepair()

	s.Log("the second upgrade")
	s.restartUnderLoad(true, slices.Concat(secondHalf, firstHalf[1:]))
	s.expectRefusedFinalization(firstHalf[:1])
	s.checkSettingChange()
	s.restartUnderLoad(true, firstHalf[:1])
	s.waitForPlan()
	s.checkSettingChange()
}

func (s *upgradeScenario) restartProcess(isUpgraded bool, process string) {
	s.Helper()
	release := s.previous
	if isUpgraded {
		release = s.cluster
	}
	release.runDev("restart", process)
}

// restartUnderLoad restarts each of processes once that is safe.
func (s *upgradeScenario) restartUnderLoad(isUpgraded bool, processes []string) {
	s.Helper()
	for _, process := range processes {
		s.runUnderMixedLoad(process, func() {
			s.restartProcess(isUpgraded, process)
			s.waitForControllers()
			s.waitForRepair()
		})
	}
}

// waitForFindings returns once the status has exactly expectedKinds among its findings about an upgrade.
func (s *upgradeScenario) waitForFindings(expectedKinds ...string) {
	s.Helper()
	s.waitUntil(func() error {
		var kinds []string
		for _, finding := range s.getStatus().Health.Findings {
			if strings.HasPrefix(finding.Kind, "upgrade_") && finding.Verdict == status.VerdictHealthy {
				kinds = append(kinds, finding.Kind)
			}
		}
		return checkCondition(slices.Equal(kinds, expectedKinds), "kinds=%q, expected %q", kinds, expectedKinds)
	})
}

func (s *upgradeScenario) expectRefusedFinalization(oldProcesses []string) {
	s.Helper()
	s.waitForFindings("upgrade_in_progress")
	expected := "an older release runs on " + strings.Join(slices.Sorted(slices.Values(oldProcesses)), ", ") + ":"
	s.waitUntil(func() error { // The chosen node may not have reconnected to a restarted process yet.
		output, err := s.tryCommand("cluster", "upgrade", "--yes")
		if err == nil {
			s.Fatalf("the upgrade was finalized beside the previous release:\n%s", output)
		}
		return checkCondition(strings.Contains(err.Error(), expected), "err=%v, expected %q", err, expected)
	})
	output := s.runCommand("status")
	s.expect(!strings.Contains(output, "drift"), "the previous release counts as drift:\n%s", output)
}

// checkSettingChange waits for the drift to end, because the nodes differ until each has the new map.
func (s *upgradeScenario) checkSettingChange() {
	s.Helper()
	s.runCommand("cluster", "set", "scrub.interval=240h", "--yes")
	s.runCommand("cluster", "unset", "scrub.interval", "--yes")
	s.waitUntil(func() error {
		return checkCondition(!strings.Contains(s.runCommand("status"), "drift"), "the nodes differ after a change of a setting")
	})
}

func (s *upgradeScenario) waitForPlan() {
	s.waitForFindings("upgrade_due")
	s.waitUntil(func() error {
		_, err := s.tryCommand("cluster", "upgrade", "--admin-endpoint", s.getNode("east-0").AdminURL)
		return err
	})
}

func (s *upgradeScenario) finalizeUnderLoad() {
	s.waitForPlan()
	s.runUnderMixedLoad("", func() {
		for _, expected := range []string{"Applied.", "Nothing to do"} {
			output := s.runCommand("cluster", "upgrade", "--yes", "--admin-endpoint", s.getNode("east-0").AdminURL)
			s.expect(strings.Contains(output, expected), "output=%q, expected %q", output, expected)
		}
	})
	s.waitForFindings()
}

func (s *upgradeScenario) expectPreviousReleaseToBeRefused() {
	s.Log("the previous release neither starts on a finalized process's disks nor changes them")
	for process, role := range map[string]string{"west-3": "node", "west-controller-0": "controller"} {
		s.runDev("kill", process)
		digests := s.digestFiles(s.getDataDirectory(process))
		output := s.runUntilFailure(role, "--config", s.findConfigPath(process))
		s.expect(strings.Contains(strings.ToLower(output), "format"), "process=%s output=%q, expected it to name the format", process, output)
		s.expect(maps.Equal(digests, s.digestFiles(s.getDataDirectory(process))), "process=%s: the refused start has changed a file", process)
		s.restartProcess(true, process)
	}
	s.waitForRepair()

	s.Log("on empty disks it starts, and no peer answers it")
	s.runDev("wipe", "west-3")
	s.restartProcess(false, "west-3")
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(pollInterval) {
		for _, target := range []video{s.live[0], s.deleted[0].video} {
			s.expectStatus(http.StatusServiceUnavailable, http.MethodGet, target.getURL(s.getNode("west-3")), nil)
		}
	}
	s.expectStatus(http.StatusServiceUnavailable, http.MethodDelete, s.live[0].getURL(s.getNode("west-3")), nil)
	s.runDev("wipe", "west-3") // A failed delete may take effect later.
	s.restartProcess(true, "west-3")
	s.waitForControllers()
	s.waitForRepair()

	s.Log("a replaced node has the raised version, although its bootstrap map has not")
	s.runDev("kill", "west-3")
	s.runUntilFailure("node", "--config", s.findConfigPath("west-3"))
	s.restartProcess(true, "west-3")
}

func (s *upgradeScenario) findConfigPath(process string) string {
	paths, err := filepath.Glob(filepath.Join(s.directory, "*", "*", process, "coralreel.toml"))
	s.requireSuccess(errors.Join(err, checkCondition(len(paths) == 1, "process=%s has configPaths=%q", process, paths)))
	return paths[0]
}

// runUntilFailure runs the previous release, which must exit with an error, and returns its output.
func (s *upgradeScenario) runUntilFailure(arguments ...string) string {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), waitTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, s.previous.executable, arguments...).CombinedOutput()
	if err == nil || ctx.Err() != nil {
		s.Fatalf("arguments=%q: the previous release has started: err=%v\n%s", arguments, err, output)
	}
	return string(output)
}
