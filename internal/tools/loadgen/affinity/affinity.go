// Package affinity pins processes to cores for benchmarks. Pinning needs Linux.
package affinity

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const maxCoreCount = 1024 // the size of the kernel's cpu_set_t

// ParseCores parses a list in the syntax of taskset, such as "0-3,8", into ascending core numbers.
func ParseCores(text string) ([]int, error) {
	var cores []int
	for element := range strings.SplitSeq(text, ",") {
		firstText, lastText, isRange := strings.Cut(element, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(strings.TrimSpace(firstText))
		last, lastErr := strconv.Atoi(strings.TrimSpace(lastText))
		if firstErr != nil || lastErr != nil || first > last || last >= maxCoreCount {
			return nil, fmt.Errorf("invalid cores=%q: expected a list such as 0-3,8 with numbers below %d", text, maxCoreCount)
		}
		for core := first; core <= last; core++ {
			cores = append(cores, core)
		}
	}
	slices.Sort(cores)
	return slices.Compact(cores), nil
}

// FormatCores is the inverse of ParseCores.
func FormatCores(cores []int) string {
	elements := make([]string, len(cores))
	for index, core := range cores {
		elements[index] = strconv.Itoa(core)
	}
	return strings.Join(elements, ",")
}

// ExcludeCores returns the cores that are not in excluded.
func ExcludeCores(cores, excluded []int) []int {
	return slices.DeleteFunc(slices.Clone(cores), func(core int) bool { return slices.Contains(excluded, core) })
}
