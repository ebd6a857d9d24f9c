// Command mutate removes each safety guard of the data path, the store and the S3 index in turn, and shows that a
// test fails without it. It uses `go test -overlay`, so the source tree is never changed, and each
// simulation replays exactly.
//
//	go run ./internal/datapath/simulation/mutate [-only TEXT] [-seed N] [-interleavings N] [-seeds N]
//
// Run it from the module's root. It prints one table row per guard, and exits with status 1 if the
// test of any guard passes without that guard.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/testutil/replay"
)

const (
	simulationPackage = "./internal/datapath/simulation"
	// coresPerMutant is about how many cores one incremental build keeps busy.
	coresPerMutant = 3
)

// options are the command's flags.
type options struct {
	filter                       string
	firstSeed, interleavingCount uint64
	scheduleCount                int
}

func main() {
	var options options
	flag.StringVar(&options.filter, "only", "", "remove only the guards whose description contains this text")
	flag.Uint64Var(&options.firstSeed, "seed", 1, "the first seed of each guard's simulation test")
	flag.Uint64Var(&options.interleavingCount, "interleavings", 1, "require that test to fail with this many seeds")
	flag.IntVar(&options.scheduleCount, "seeds", 0, "also count how many of this many random schedules fail")
	flag.Parse()
	if err := evaluateGuards(context.Background(), options); err != nil {
		fmt.Fprintln(os.Stderr, "mutate:", err)
		os.Exit(1)
	}
}

func listAllGuards() []guard {
	return slices.Concat(
		listGuards(), listStoreGuards(), listRepairGuards(), listPinGuards(), listDeletionGuards(), listReadGuards(), listHeadGuards(), listIndexGuards(),
		listIdentityGuards())
}

// hasOwnTests holds for the packages that the simulation of the data path does not run.
func (guard guard) hasOwnTests() bool {
	return strings.HasPrefix(guard.path, storeDirectory) || guard.isInIndex()
}

// evaluateGuards evaluates the guards whose description contains options.filter in parallel, and prints the table.
func evaluateGuards(ctx context.Context, options options) error {
	guards := slices.DeleteFunc(listAllGuards(), func(guard guard) bool {
		return !strings.Contains(guard.description, options.filter)
	})
	rows, errs := make([]string, len(guards)), make([]error, len(guards))
	var workers errgroup.Group
	workers.SetLimit(max(1, runtime.GOMAXPROCS(0)/coresPerMutant))
	for index, guard := range guards {
		workers.Go(func() (err error) {
			rows[index], err = evaluateGuard(ctx, guard, options)
			if err != nil {
				errs[index] = fmt.Errorf("guard=%q: %w", guard.description, err)
			}
			return nil
		})
	}
	_ = workers.Wait() // errs has every error, not only the first.
	fmt.Print("| Guard removed | Test that fails | Violation | Failing seeds |\n| --- | --- | --- | --- |\n", strings.Join(rows, ""))
	return errors.Join(errs...)
}

// evaluateGuard returns the guard's table row, or an error if its test passes without it.
func evaluateGuard(ctx context.Context, guard guard, options options) (row string, err error) {
	directory, err := os.MkdirTemp("", "coralreel-mutate-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(directory)
	executable, err := buildMutant(ctx, guard, directory)
	if err != nil {
		return "", err
	}
	pattern := regexp.MustCompile(`VIOLATION at \S+ (.*)`)
	if guard.hasOwnTests() {
		pattern = regexp.MustCompile(`_test\.go:\d+: (.{1,100})`)
	}
	var violations []string
	for seed := options.firstSeed; seed < options.firstSeed+max(options.interleavingCount, 1); seed++ {
		arguments := []string{"-test.run", "^" + guard.test + "$"}
		if guard.isInIndex() {
			arguments = append(arguments, listIndexArguments(seed)...)
		} else if !guard.hasOwnTests() {
			arguments = append(arguments, "-seed", fmt.Sprint(seed))
		}
		violations = findViolations(ctx, executable, pattern, arguments...)
		if len(violations) == 0 {
			return "", fmt.Errorf("test=%s reports no violation without the guard\nreplay: go run %s/mutate -only %q -seed %d",
				guard.test, simulationPackage, guard.description, seed)
		}
	}
	seedResult := "not run"
	if options.scheduleCount > 0 && !guard.hasOwnTests() {
		failures := findViolations(ctx, executable, pattern, "-test.run", "^TestSeeds$", "-seeds", fmt.Sprint(options.scheduleCount))
		seedResult = fmt.Sprintf("%d of %d", len(failures), options.scheduleCount)
	}
	return fmt.Sprintf("| %s | `%s` | %s | %s |\n", guard.description, guard.test, violations[0], seedResult), nil
}

// removeGuard returns the content of the guard's file without the guard.
func removeGuard(moduleDirectory string, guard guard) (string, error) {
	source, err := os.ReadFile(filepath.Join(moduleDirectory, guard.path))
	if err != nil {
		return "", err
	}
	if matchCount := strings.Count(string(source), guard.original); matchCount != 1 {
		return "", fmt.Errorf("path=%s has matchCount=%d of %q, expected 1: update listGuards", guard.path, matchCount, guard.original)
	}
	return strings.Replace(string(source), guard.original, guard.replacement, 1), nil
}

// buildMutant compiles the guard's test package without the guard, and returns the path of the executable.
func buildMutant(ctx context.Context, guard guard, directory string) (string, error) {
	mutatedSource, err := removeGuard(".", guard)
	if err != nil {
		return "", err
	}
	testPackage := simulationPackage
	if guard.hasOwnTests() {
		testPackage = "./" + filepath.Dir(guard.path)
	}
	build := replay.Build{Package: testPackage, ReplacedFiles: map[string]string{guard.path: mutatedSource}}
	if guard.isInIndex() {
		return buildIndexMutant(ctx, build, directory)
	}
	return replay.BuildTest(ctx, build, directory)
}

// findViolations runs tests, and returns the violations that they report. A panic or a timeout is none.
func findViolations(ctx context.Context, executable string, pattern *regexp.Regexp, arguments ...string) (violations []string) {
	command := exec.CommandContext(ctx, executable, append(arguments, "-test.timeout", "30m")...)
	// Exact replay gives concurrent mutants the same names for temporary directories.
	command.Env = append(command.Environ(), "TMPDIR="+filepath.Dir(executable))
	output, _ := command.CombinedOutput() // A mutant is expected to fail.
	for _, match := range pattern.FindAllSubmatch(output, -1) {
		violations = append(violations, string(match[1]))
	}
	return violations
}
