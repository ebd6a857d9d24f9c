package scheduling

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// minThrottledShare is four of the five periods that a sample has by default. A burst below the quota throttles fewer.
const minThrottledShare = 0.75

// quotaPeriods counts the enforcement periods of one cgroup's CPU quota, and those in which the quota was used up.
type quotaPeriods struct{ totalCount, throttledCount int64 }

// readQuotaPeriods returns the counters of the cgroups in directories, by directory.
func readQuotaPeriods(directories []string) (map[string]quotaPeriods, error) {
	periods := map[string]quotaPeriods{}
	for _, directory := range directories {
		content, err := os.ReadFile(filepath.Join(directory, "cpu.stat"))
		if isUnavailable(err) {
			continue
		} else if err != nil {
			return nil, fmt.Errorf("read CPU quota: %w", err)
		}
		var counts quotaPeriods
		for line := range strings.Lines(string(content)) { // Both versions of cgroups have these keys. Other lines do not match.
			_, _ = fmt.Sscanf(line, "nr_periods %d", &counts.totalCount)
			_, _ = fmt.Sscanf(line, "nr_throttled %d", &counts.throttledCount)
		}
		periods[directory] = counts
	}
	return periods, nil
}

// isUnavailable reports whether the kernel has no such file, or a sandbox hides it.
func isUnavailable(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission)
}

// listCPUCgroups returns the directories of this process's cgroup and of its visible ancestors. Each of them can have a
// CPU quota, which other processes may share.
func listCPUCgroups(procfsDirectory string) (directories []string, err error) {
	filesystem, err := procfs.NewFS(procfsDirectory)
	if err != nil {
		return nil, fmt.Errorf("open procfs: %w", err)
	}
	process, err := filesystem.Self()
	if err != nil {
		return nil, fmt.Errorf("find this process in procfs: %w", err)
	}
	cgroups, cgroupsErr := process.Cgroups()
	mounts, mountsErr := process.MountInfo()
	if err := errors.Join(cgroupsErr, mountsErr); err != nil && !isUnavailable(err) {
		return nil, fmt.Errorf("list the cgroups that can have a CPU quota: %w", err)
	}
	for _, cgroup := range cgroups {
		if strings.HasPrefix(cgroup.Path+"/", "/../") { // It is outside the cgroup namespace, so no mount has it.
			continue
		}
		for _, mount := range mounts {
			_, hasCPUController := mount.SuperOptions["cpu"]
			isVersion1 := mount.FSType == "cgroup" && hasCPUController && slices.Contains(cgroup.Controllers, "cpu")
			isVersion2 := mount.FSType == "cgroup2" && cgroup.HierarchyID == 0
			// A container may mount only its own part of the hierarchy.
			path, err := filepath.Rel(mount.Root, cgroup.Path)
			if !isVersion1 && !isVersion2 || err != nil || !filepath.IsLocal(path) {
				continue
			}
			for ; path != "."; path = filepath.Dir(path) {
				directories = append(directories, filepath.Join(mount.MountPoint, path))
			}
			directories = append(directories, mount.MountPoint)
		}
	}
	return directories, nil
}

// subtractQuotaPeriods omits a cgroup that the process has joined between the readings.
func subtractQuotaPeriods(current, previous map[string]quotaPeriods) map[string]quotaPeriods {
	growth := map[string]quotaPeriods{}
	for directory, counts := range current {
		if earlier, exists := previous[directory]; exists {
			growth[directory] = quotaPeriods{counts.totalCount - earlier.totalCount, counts.throttledCount - earlier.throttledCount}
		}
	}
	return growth
}

// isQuotaExhausted reports whether one cgroup was throttled in at least minThrottledShare of its periods in growth.
func isQuotaExhausted(growth map[string]quotaPeriods) bool {
	for _, counts := range growth {
		if counts.throttledCount > 0 && float64(counts.throttledCount) >= minThrottledShare*float64(counts.totalCount) {
			return true
		}
	}
	return false
}
