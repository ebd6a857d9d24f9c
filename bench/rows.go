//go:build linux

package main

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"

	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

// The systems.
const (
	systemCoralreel = "coralreel"
	// systemRouted is Coralreel with clients that send each read to a node that stores its video.
	systemRouted = "coralreel-routed"
	// systemBaseline is another build of Coralreel.
	systemBaseline  = "baseline"
	systemSendfile  = "sendfile"
	systemNginx     = "nginx"
	systemSeaweedFS = "seaweedfs"
	// systemSeaweedFSDegraded has lost 4 of its 10 data shards.
	systemSeaweedFSDegraded = "seaweedfs-degraded"
	systemMinIO             = "minio"
)

// smallVideosPerRealVideo scales --cold-videos to a real-size library, of about 5 GB by default.
const smallVideosPerRealVideo = 167

// row is one comparison.
type row struct {
	name, unit  string
	size        loadgen.SizeClass
	initialRate float64
	// ratePerCore, if not 0, gives all systems one rate instead of a calibrated one.
	ratePerCore float64
	usesTLS     bool
	settings    []string // for Coralreel
	entries     []entry
	// getValue extracts the compared figure from a run at the calibrated rate. If it is nil, the figure
	// is the peak rate per core.
	getValue func(summary loadgen.Summary) float64
}

// entry is one system's part in a row.
type entry struct {
	systemName string
	pattern    loadgen.Pattern
	shape      loadgen.LibraryShape
}

func (e entry) isCoralreel() bool {
	return e.systemName == systemCoralreel || e.systemName == systemRouted || e.systemName == systemBaseline
}

// listRows adds the rows with TLS to listPlainRows, and with hasBaseline repeats each row's first entry.
func listRows(coldVideoCount int, hasBaseline bool) (rows []row) {
	tlsRowNames := map[string]string{"hot-small": "hot-small-tls", "hot-real": "hot-tls", "mix-real": "mix-tls"}
	for _, plain := range listPlainRows(coldVideoCount) {
		if hasBaseline {
			baseline := entry{systemBaseline, plain.entries[0].pattern, plain.entries[0].shape}
			plain.entries = slices.Insert(plain.entries, 1, baseline)
		}
		rows = append(rows, plain)
		if name, hasTLSRow := tlsRowNames[plain.name]; hasTLSRow {
			encrypted := plain
			encrypted.name = name
			encrypted.usesTLS = true
			encrypted.ratePerCore = plain.ratePerCore * 2 / 3 // The plain rate saturates slow cores.
			encrypted.entries = slices.DeleteFunc(slices.Clone(plain.entries), func(e entry) bool {
				return e.systemName == systemSendfile
			})
			rows = append(rows, encrypted)
		}
	}
	return rows
}

func listPlainRows(coldVideoCount int) []row {
	listEntries := func(pattern loadgen.Pattern, shape loadgen.LibraryShape, systemNames ...string) (entries []entry) {
		for _, name := range systemNames {
			entries = append(entries, entry{name, pattern, shape})
		}
		return entries
	}
	allSystems := []string{systemCoralreel, systemSendfile, systemNginx, systemSeaweedFS, systemMinIO}
	hotShape := loadgen.LibraryShape{HotCount: 3000}
	// The cache holds the hot set but little of the cold library, and hours of tiering take seconds.
	tieringSettings := []string{"cache.memory_bytes=32MiB", "heat.half_life=2s"}
	getReadCost := func(summary loadgen.Summary) float64 { return summary.MicrosecondsPerRead }
	getByteRate := func(summary loadgen.Summary) float64 { return summary.BytesPerCPUSecond / 1e9 }
	realShape := loadgen.LibraryShape{HotCount: 24}
	realColdCount := 1 + coldVideoCount/smallVideosPerRealVideo
	uncachedSettings := slices.Concat(tieringSettings, []string{"cache.memory_bytes=0"})
	getRealMixShape := func(coldCount int) loadgen.LibraryShape {
		return loadgen.LibraryShape{HotCount: realShape.HotCount, ReserveCount: 20, ColdCount: coldCount}
	}
	return []row{
		{
			name: "hot-small", unit: "CPU µs per read", initialRate: 8000, getValue: getReadCost,
			entries: listEntries(loadgen.PatternHot, hotShape, allSystems...),
		},
		{
			name: "hot-real", unit: "GB per CPU-second", size: loadgen.SizeReal, initialRate: 50, getValue: getByteRate,
			entries: listEntries(loadgen.PatternHot, realShape, allSystems...),
		},
		{
			name: "cold-small", unit: "CPU µs per read", initialRate: 300, getValue: getReadCost,
			settings: uncachedSettings,
			entries: listEntries(loadgen.PatternCold, loadgen.LibraryShape{ColdCount: coldVideoCount},
				systemCoralreel, systemSeaweedFS, systemSeaweedFSDegraded),
		},
		{
			name: "cold-real", unit: "GB per CPU-second", size: loadgen.SizeReal, ratePerCore: 6, getValue: getByteRate, settings: uncachedSettings,
			entries: listEntries(loadgen.PatternCold, loadgen.LibraryShape{ColdCount: realColdCount},
				systemCoralreel, systemSeaweedFS, systemSeaweedFSDegraded),
		},
		{
			name: "upload", unit: "CPU µs per upload", initialRate: 200,
			getValue: func(summary loadgen.Summary) float64 { return summary.MicrosecondsPerUpload },
			entries:  listEntries(loadgen.PatternUploads, loadgen.LibraryShape{}, systemCoralreel, systemSeaweedFS, systemMinIO),
		},
		{
			name: "mix", unit: "peak reads/s per core", initialRate: 5000, settings: tieringSettings,
			entries: []entry{
				{systemCoralreel, loadgen.PatternMix, loadgen.LibraryShape{HotCount: 3000, ReserveCount: 3000, ColdCount: coldVideoCount}},
				{systemSeaweedFS, loadgen.PatternHot, hotShape},
			},
		},
		{
			name: "mix-real", unit: "GB per CPU-second", size: loadgen.SizeReal, ratePerCore: 75, getValue: getByteRate,
			settings: slices.Concat(tieringSettings, []string{"cache.memory_bytes=384MiB"}),
			// A peer serves every video from the page cache, so the size of its library does not matter.
			entries: slices.Concat(listEntries(loadgen.PatternMix, getRealMixShape(realColdCount), systemCoralreel, systemRouted),
				listEntries(loadgen.PatternMix, getRealMixShape(60), systemSeaweedFS, systemMinIO)),
		},
	}
}

// selectRows keeps the named rows and systems; an empty list of names keeps all.
func selectRows(rows []row, rowNames, systemNames []string) ([]row, error) {
	var knownRowNames, knownSystemNames []string
	for _, r := range rows {
		knownRowNames = append(knownRowNames, r.name)
		for _, e := range r.entries {
			knownSystemNames = append(knownSystemNames, e.systemName)
		}
	}
	rowNames, rowErr := matchNames("row", rowNames, knownRowNames)
	systemNames, systemErr := matchNames("system", systemNames, slices.Compact(slices.Sorted(slices.Values(knownSystemNames))))
	var selected []row
	for _, r := range rows {
		r.entries = slices.DeleteFunc(slices.Clone(r.entries), func(e entry) bool { return !slices.Contains(systemNames, e.systemName) })
		if slices.Contains(rowNames, r.name) && len(r.entries) > 0 {
			selected = append(selected, r)
		}
	}
	if err := errors.Join(rowErr, systemErr); err != nil || len(selected) > 0 {
		return selected, err
	}
	return nil, fmt.Errorf("none of systems=%q takes part in rows=%q", systemNames, rowNames)
}

func matchNames(noun string, names, knownNames []string) (matched []string, err error) {
	if len(names) == 0 {
		return knownNames, nil
	}
	for _, name := range names {
		if name = strings.ToLower(strings.TrimSpace(name)); !slices.Contains(knownNames, name) {
			return nil, fmt.Errorf("unknown %s=%q: expected one of %q", noun, name, knownNames)
		}
		matched = append(matched, name)
	}
	return matched, nil
}

// findPrograms fails before the first row if a later one would lack a program.
func findPrograms(rows []row) error {
	programsBySystem := map[string][]string{
		systemNginx: {"nginx"}, systemSeaweedFS: {"weed"}, systemSeaweedFSDegraded: {"weed"}, systemMinIO: {"minio", "curl"},
	}
	for _, r := range rows {
		for _, e := range r.entries {
			for _, program := range append(programsBySystem[e.systemName], "taskset", "openssl") {
				if _, err := exec.LookPath(program); err != nil {
					return fmt.Errorf("system=%s: %w; install it, or choose others with --systems", e.systemName, err)
				}
			}
		}
	}
	return nil
}
