package scheduling

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func writeFile(t *testing.T, path, content string) {
	testsupport.RequireSuccess(t, os.MkdirAll(filepath.Dir(path), 0o700))
	testsupport.RequireSuccess(t, os.WriteFile(path, []byte(content), 0o600))
}

func TestCPUCgroupsIncludeVisibleAncestors(t *testing.T) {
	const version2Mount = "30 1 0:26 / /cgroup rw shared:4 - cgroup2 cgroup2 rw,nsdelegate\n"
	const version1Mounts = "31 1 0:27 /docker/a /cgroup/cpu ro - cgroup cgroup rw,cpu,cpuacct\n" +
		"32 1 0:28 /docker/a /cgroup/cpuset ro - cgroup cgroup rw,cpuset\n"
	for name, testCase := range map[string]struct {
		cgroups, mounts     string
		expectedDirectories []string
	}{
		"a service":             {"0::/a.slice/b.service\n", version2Mount, []string{"/cgroup/a.slice/b.service", "/cgroup/a.slice", "/cgroup"}},
		"a cgroup namespace":    {"0::/\n", version2Mount, []string{"/cgroup"}},
		"outside its namespace": {"0::/../b\n", version2Mount, nil},
		"a version 1 container": {"3:cpuset:/docker/a\n2:cpu,cpuacct:/docker/a\n0::/\n", version1Mounts, []string{"/cgroup/cpu"}},
		"outside the mount":     {"2:cpu,cpuacct:/docker/ab\n", version1Mounts, nil},
		"no mount":              {"0::/\n", "20 1 0:20 / /proc rw - proc proc rw\n", nil},
		"no cgroups":            {"", version2Mount, nil},
	} {
		procfsDirectory := t.TempDir()
		testsupport.RequireSuccess(t, os.Symlink("7", filepath.Join(procfsDirectory, "self")))
		writeFile(t, filepath.Join(procfsDirectory, "7", "mountinfo"), testCase.mounts)
		if testCase.cgroups != "" {
			writeFile(t, filepath.Join(procfsDirectory, "7", "cgroup"), testCase.cgroups)
		}
		if actual, err := listCPUCgroups(procfsDirectory); err != nil || !slices.Equal(actual, testCase.expectedDirectories) {
			t.Errorf("%s: directories=%q err=%v, expected %q", name, actual, err, testCase.expectedDirectories)
		}
	}
}

// The cores are idle, and the process uses no measurable share of GOMAXPROCS.
func TestExhaustedCPUQuotaSaturatesTheProcess(t *testing.T) {
	for name, testCase := range map[string]struct {
		own, parent      quotaPeriods
		expectsSaturated bool
	}{
		"no quota":                {quotaPeriods{}, quotaPeriods{}, false},
		"bursts below the quota":  {quotaPeriods{5, 3}, quotaPeriods{5, 3}, false},
		"its own quota":           {quotaPeriods{5, 4}, quotaPeriods{5, 0}, true},
		"the quota of its parent": {quotaPeriods{}, quotaPeriods{5, 5}, true},
	} {
		root := t.TempDir() // It has no cpu.stat.
		directories := []string{filepath.Join(root, "parent", "own"), filepath.Join(root, "parent"), root}
		readSample := func(growths ...quotaPeriods) usage {
			for index, growth := range growths {
				writeFile(t, filepath.Join(directories[index], "cpu.stat"), strings.Join([]string{
					"usage_usec 9", fmt.Sprint("nr_periods ", 1000+growth.totalCount),
					fmt.Sprint("nr_throttled ", 900+growth.throttledCount), "throttled_usec 7", "nr_bursts 0\n",
				}, "\n"))
			}
			sample, err := readUsage(directories)
			testsupport.RequireSuccess(t, err)
			return usage{quotas: sample.quotas}
		}
		previous := readSample(quotaPeriods{}, quotaPeriods{})
		growth := readSample(testCase.own, testCase.parent).subtract(previous)
		growth.cores.idleSeconds = 1
		if actual := isSaturated(growth, time.Second); actual != testCase.expectsSaturated {
			t.Errorf("%s: isSaturated=%t growth=%v", name, actual, growth.quotas)
		}
	}
}
