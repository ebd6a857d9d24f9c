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
	// coresPerMutant leaves memory for each simulation.
	coresPerMutant = 2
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
		listVisibilityFileGuards(),
		listIdentityGuards(), listExchangeGuards(), listResumableGuards(), listRegisterGuards(), listHidingGuards())
}

// getTestPackage returns the package that has guard.test. The simulation of the data path does not run
// the listed packages, whose own tests also check the guards in their subdirectories.
func (guard guard) getTestPackage() string {
	for _, directory := range []string{storeDirectory, resumableDirectory, indexDirectory} {
		if strings.HasPrefix(guard.path, directory) {
			return "./" + filepath.Clean(directory)
		}
	}
	return simulationPackage
}

func (guard guard) hasOwnTests() bool { return guard.getTestPackage() != simulationPackage }

// evaluateGuards evaluates the guards whose description contains options.filter in parallel, and prints the table.
func evaluateGuards(ctx context.Context, options options) error {
	guards := slices.DeleteFunc(listAllGuards(), func(guard guard) bool {
		return !strings.Contains(guard.description, options.filter)
	})
	directory, err := os.MkdirTemp("", "coralreel-mutate-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	executables, err := buildMutants(ctx, guards, directory)
	if err != nil {
		return err
	}
	rows, errs := make([]string, len(guards)), make([]error, len(guards))
	var workers errgroup.Group
	workers.SetLimit(max(1, runtime.GOMAXPROCS(0)/coresPerMutant))
	for index, guard := range guards {
		workers.Go(func() (err error) {
			rows[index], err = evaluateGuard(ctx, guard, executables[guard.description], options)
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
func evaluateGuard(ctx context.Context, guard guard, executable string, options options) (row string, err error) {
	// Exact replay gives concurrent mutants the same names for temporary directories.
	directory, err := os.MkdirTemp(filepath.Dir(executable), "")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(directory)
	mutant := mutant{executable, []string{"TMPDIR=" + directory, mutantVariable + "=" + guard.description}}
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
		violations = mutant.findViolations(ctx, pattern, arguments...)
		if len(violations) == 0 {
			return "", fmt.Errorf("test=%s reports no violation without the guard\nreplay: go run %s/mutate -only %q -seed %d",
				guard.test, simulationPackage, guard.description, seed)
		}
	}
	seedResult := "not run"
	if options.scheduleCount > 0 && !guard.hasOwnTests() {
		failures := mutant.findViolations(ctx, pattern, "-test.run", "^TestSeeds$", "-seeds", fmt.Sprint(options.scheduleCount))
		seedResult = fmt.Sprintf("%d of %d", len(failures), options.scheduleCount)
	}
	return fmt.Sprintf("| %s | `%s` | %s | %s |\n", guard.description, guard.test, violations[0], seedResult), nil
}

// buildMutants returns the executable of each guard, by its description. The guards of one test package share one,
// except those outside functions, which cannot be selected at run time.
func buildMutants(ctx context.Context, guards []guard, directory string) (executables map[string]string, err error) {
	type buildKey struct{ testPackage, onlyGuard string }
	guardsByBuild := map[buildKey][]guard{}
	for _, guard := range guards {
		file, err := loadSourceFile(guard.path)
		if err != nil {
			return nil, err
		}
		function, err := file.findFunction(guard)
		if err != nil {
			return nil, err
		}
		key := buildKey{testPackage: guard.getTestPackage()}
		if function == nil {
			key.onlyGuard = guard.description
		}
		guardsByBuild[key] = append(guardsByBuild[key], guard)
	}
	executables = map[string]string{}
	for key, buildGuards := range guardsByBuild {
		executable, err := buildCombinedMutants(ctx, key.testPackage, buildGuards, directory)
		if err != nil {
			return nil, err
		}
		for _, guard := range buildGuards {
			executables[guard.description] = executable
		}
	}
	return executables, nil
}

func buildCombinedMutants(ctx context.Context, testPackage string, guards []guard, directory string) (executable string, err error) {
	contents, err := combineMutants(".", guards)
	if err != nil {
		return "", err
	}
	outputDirectory, err := os.MkdirTemp(directory, "")
	if err != nil {
		return "", err
	}
	return replay.BuildTest(ctx, replay.Build{Package: testPackage, ReplacedFiles: contents}, outputDirectory)
}

// mutant is an executable with the environment variables that remove one guard from it.
type mutant struct {
	executable  string
	environment []string
}

// findViolations runs tests, and returns the violations that they report. A panic or a timeout is none.
func (mutant mutant) findViolations(ctx context.Context, pattern *regexp.Regexp, arguments ...string) (violations []string) {
	command := exec.CommandContext(ctx, mutant.executable, append(arguments, "-test.timeout", "30m")...)
	command.Env = append(command.Environ(), mutant.environment...)
	output, _ := command.CombinedOutput() // A mutant is expected to fail.
	for _, match := range pattern.FindAllSubmatch(output, -1) {
		violations = append(violations, string(match[1]))
	}
	return violations
}
