package replay

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
)

// Suite is a test package whose simulation replays exactly.
type Suite struct {
	packagePath   string
	isNative      *bool
	printsDigests *bool
	// overlayErr is the reason why this process lacks the overlay, if it does.
	overlayErr error
}

// NewSuite defines the flags -native and -digests. packagePath is relative to the module's root.
func NewSuite(packagePath string) *Suite {
	return &Suite{
		packagePath:   packagePath,
		isNative:      flag.Bool("native", false, "use Go's own scheduler, without exact replay, as -overlay and -gcflags need"),
		printsDigests: flag.Bool("digests", false, "print the digest of each run's trace"),
		overlayErr: errors.New(
			"this executable has no overlay for exact replay: start it with go test, without -native or -cover"),
	}
}

// RestartWithOverlay builds the package again with the overlay, runs that executable, and exits with its status.
// It returns only if this process has to run the tests itself. TestMain calls it first.
func (suite *Suite) RestartWithOverlay() {
	flag.Parse()
	// An executable from `go test -c` may be older than the source, so it runs its own code.
	isStartedByGoTest := flag.Lookup("test.paniconexit0").Value.String() == "true"
	isBenchmark := flag.Lookup("test.bench").Value.String() != ""
	if IsEnabled || !isStartedByGoTest || isBenchmark || *suite.isNative || testing.CoverMode() != "" {
		return
	}
	exitCode, err := suite.runWithOverlay()
	if err == nil {
		os.Exit(exitCode)
	}
	suite.overlayErr = err
	fmt.Println("The tests run without exact replay:", err)
}

// runWithOverlay returns an error only if the tests did not start.
func (suite *Suite) runWithOverlay() (exitCode int, err error) {
	directory, err := os.MkdirTemp("", "coralreel-replay-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(directory)
	buildInfo, _ := debug.ReadBuildInfo()
	buildSettings := map[string]string{}
	for _, setting := range buildInfo.Settings {
		buildSettings[setting.Key] = setting.Value
	}
	build := Build{Package: suite.packagePath, DetectsRaces: buildSettings["-race"] == "true", Tags: buildSettings["-tags"]}
	executable, err := BuildTest(context.Background(), build, directory)
	if err != nil {
		return 0, err
	}
	command := exec.Command(executable, os.Args[1:]...)
	command.Stdout = os.Stdout
	command.Stderr = os.Stderr
	if err := command.Start(); err != nil {
		return 0, err
	}
	if err := command.Wait(); err != nil {
		fmt.Println(err)
		return 1, nil
	}
	return 0, nil
}

// FormatCommand returns the command that repeats the run of the named test.
func (suite *Suite) FormatCommand(testName string, seed uint64) string {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(testName), "/", "$/^") + "$"
	return fmt.Sprintf("go test %s -run '%s' -seed %d", suite.packagePath, strings.ReplaceAll(pattern, "'", "."), seed)
}

// PrintsDigests reports whether each run has to print a line that starts with "trace test=", for CollectDigests.
func (suite *Suite) PrintsDigests() bool { return *suite.printsDigests }

// CollectDigests runs the tests that match pattern in a new process, and returns the sorted lines of their digests.
func CollectDigests(t *testing.T, pattern string, environment []string, arguments ...string) []string {
	t.Helper()
	command := exec.CommandContext(t.Context(), os.Args[0], "-digests", "-test.run", pattern, "-test.skip", "^"+t.Name()+"$")
	command.Args = append(command.Args, arguments...)
	command.Env = append(command.Environ(), environment...)
	output, _ := command.CombinedOutput() // A failing run must replay too.
	lines := regexp.MustCompile(`(?m)^trace test=.*$`).FindAllString(string(output), -1)
	if len(lines) == 0 {
		t.Fatalf("pattern=%q printed no digest:\n%s", pattern, output)
	}
	slices.Sort(lines)
	return lines
}

// RequireEqualRuns runs the tests that match pattern in two processes, and returns their digests, which must be
// equal. The second process has other thread counts, garbage collections, addresses and concurrent tests.
func (suite *Suite) RequireEqualRuns(t *testing.T, pattern string) (digests []string) {
	t.Helper()
	if !IsEnabled {
		t.Fatal(suite.overlayErr)
	}
	first := CollectDigests(t, pattern, nil)
	second := CollectDigests(t, pattern, []string{"GOMAXPROCS=7", "GOMEMLIMIT=2GiB"}, "-test.shuffle", "1")
	for _, line := range first {
		if !slices.Contains(second, line) {
			t.Errorf("the second run differs from %q", line)
		}
	}
	if !slices.Equal(first, second) {
		t.Fatal("runs do not replay exactly: either this Go release has a source of nondeterminism that " +
			"internal/testutil/replay does not patch, or the code depends on state outside its synctest bubble")
	}
	t.Logf("runCount=%d replayed exactly", len(first))
	return first
}
