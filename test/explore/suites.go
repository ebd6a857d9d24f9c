package main

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/coralreel/coralreel/internal/testutil/replay"
)

// seedsPerRound is the number of schedules that each seeded test of a simulation runs in one round.
const seedsPerRound = 50

// simulation is a package whose tests replay exactly.
type simulation struct {
	packagePath string
	// alternatingFlags are boolean flags that every second seed sets.
	alternatingFlags []string
	// hasSeedCount says that the package has the flag -seeds.
	hasSeedCount bool
}

func listSimulations() []simulation {
	return []simulation{
		{packagePath: "./internal/datapath/simulation", alternatingFlags: []string{"-skip-ready-wait"}, hasSeedCount: true},
		{packagePath: "./internal/datapath/summary"},
		{packagePath: "./internal/s3/index", hasSeedCount: true},
	}
}

var (
	replayCommandPattern = regexp.MustCompile(`replay: (go test .*)`)
	failedTestPattern    = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)
	testFunctionPattern  = regexp.MustCompile(`^(Test\w+)\((?s:.*)\brapid\.`)
)

// suite is a test executable whose runs a seed determines.
type suite struct {
	packagePath        string
	executable         string
	listArguments      func(seed uint64) []string
	listReplayCommands func(seed uint64, output string) []string
}

// buildSuites compiles the suites that have a test matching pattern.
func buildSuites(ctx context.Context, pattern, buildDirectory string) (suites []suite, err error) {
	topLevelPattern, _, _ := strings.Cut(pattern, "/")
	selector, err := regexp.Compile(topLevelPattern)
	if err != nil {
		return nil, fmt.Errorf("parse -run: %w", err)
	}
	for _, simulated := range listSimulations() {
		executable, testNames, err := simulated.buildExecutable(ctx, buildDirectory)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(testNames, selector.MatchString) {
			suites = append(suites, simulated.describeSuite(executable, pattern))
		}
	}
	propertyTests, err := findPropertyTests(os.DirFS("."))
	if err != nil {
		return nil, err
	}
	for directory, testNames := range propertyTests {
		testNames = slices.DeleteFunc(testNames, func(name string) bool { return !selector.MatchString(name) })
		if len(testNames) == 0 {
			continue
		}
		executable, err := buildPackage(ctx, "./"+directory, buildDirectory)
		if err != nil {
			return nil, err
		}
		suites = append(suites, describeProperties("./"+directory, executable, testNames))
	}
	if len(suites) == 0 {
		return nil, fmt.Errorf("no simulation or property test matches pattern=%q", pattern)
	}
	return suites, nil
}

// buildPackage compiles the tests of a package, with the overlay for exact replay if it is a simulation.
func buildPackage(ctx context.Context, packagePath, buildDirectory string) (executable string, err error) {
	outputDirectory, err := os.MkdirTemp(buildDirectory, "")
	if err != nil {
		return "", err
	}
	if slices.ContainsFunc(listSimulations(), func(simulated simulation) bool { return simulated.packagePath == packagePath }) {
		return replay.BuildTest(ctx, replay.Build{Package: packagePath}, outputDirectory)
	}
	executable = filepath.Join(outputDirectory, "properties.test")
	if output, err := exec.CommandContext(ctx, "go", "test", "-c", "-o", executable, packagePath).CombinedOutput(); err != nil {
		return "", fmt.Errorf("compile package=%s: %w\n%s", packagePath, err, output)
	}
	return executable, nil
}

func (simulated simulation) buildExecutable(
	ctx context.Context, buildDirectory string,
) (executable string, testNames []string, err error) {
	executable, err = buildPackage(ctx, simulated.packagePath, buildDirectory)
	if err != nil {
		return "", nil, err
	}
	output, err := exec.CommandContext(ctx, executable, "-test.list", "^Test").Output()
	if err != nil {
		return "", nil, fmt.Errorf("list the tests of package=%s: %w", simulated.packagePath, err)
	}
	return executable, strings.Fields(string(output)), nil
}

func (simulated simulation) describeSuite(executable, pattern string) suite {
	return suite{
		packagePath: simulated.packagePath,
		executable:  executable,
		listArguments: func(seed uint64) []string {
			arguments := []string{"-test.run", pattern, "-test.skip", "^TestRunsReplayExactly$", "-seed", fmt.Sprint(seed)}
			if simulated.hasSeedCount {
				arguments = append(arguments, "-seeds", fmt.Sprint(seedsPerRound))
			}
			if seed%2 == 0 {
				arguments = append(arguments, simulated.alternatingFlags...)
			}
			return arguments
		},
		listReplayCommands: func(_ uint64, output string) []string { return findCaptures(replayCommandPattern, output) },
	}
}

func describeProperties(packagePath, executable string, testNames []string) suite {
	return suite{
		packagePath: packagePath,
		executable:  executable,
		listArguments: func(seed uint64) []string {
			return []string{"-test.run", "^(" + strings.Join(testNames, "|") + ")$", "-rapid.seed", fmt.Sprint(seed), "-rapid.nofailfile"}
		},
		listReplayCommands: func(seed uint64, output string) (commands []string) {
			for _, testName := range findCaptures(failedTestPattern, output) {
				commands = append(commands, fmt.Sprintf("go test %s -run '^%s$' -rapid.seed %d", packagePath, testName, seed))
			}
			return commands
		},
	}
}

// findCaptures returns the distinct values of the first group of pattern in text.
func findCaptures(pattern *regexp.Regexp, text string) (captures []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		captures = append(captures, match[1])
	}
	slices.Sort(captures)
	return slices.Compact(captures)
}

// findPropertyTests returns the names of the test functions of module that use package rapid, by directory.
func findPropertyTests(module fs.FS) (map[string][]string, error) {
	testNames := map[string][]string{}
	err := fs.WalkDir(module, ".", func(filePath string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(filePath, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(module, filePath)
		if err != nil || !strings.Contains(string(source), `"pgregory.net/rapid"`) {
			return err
		}
		directory := path.Dir(filePath)
		for function := range strings.SplitSeq(string(source), "\nfunc ") {
			if match := testFunctionPattern.FindStringSubmatch(function); match != nil {
				testNames[directory] = append(testNames[directory], match[1])
			}
		}
		return nil
	})
	return testNames, err
}
