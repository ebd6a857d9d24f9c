package simulation

import (
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/replay"
)

const packagePath = "./internal/datapath/simulation"

var (
	nativeFlag  = flag.Bool("native", false, "use Go's own scheduler, without exact replay, as -overlay and -gcflags need")
	digestsFlag = flag.Bool("digests", false, "print the digest of each run's trace")
	compareFlag = flag.String("compare", "", "the tests whose traces TestRunsReplayExactly compares, instead of a sample")
)

// errNoOverlay is the reason why this process lacks the overlay, if it does.
var errNoOverlay = errors.New("this executable has no overlay for exact replay: start it with go test, without -native or -cover")

// TestMain builds this package again with the overlay of package replay, and runs that executable instead.
func TestMain(m *testing.M) {
	flag.Parse()
	// An executable from `go test -c` may be older than the source, so it runs its own code.
	isStartedByGoTest := flag.Lookup("test.paniconexit0").Value.String() == "true"
	if !replay.IsEnabled && isStartedByGoTest && !*nativeFlag && testing.CoverMode() == "" {
		exitCode, err := runWithOverlay()
		if err == nil {
			os.Exit(exitCode)
		}
		errNoOverlay = err
		fmt.Println("The tests run without exact replay:", err)
	}
	debug.SetGCPercent(400) // The heap of a run is small, and a quarter of the time would go to collecting it.
	// A sync.Pool keeps a finished cluster's buffers for one more collection, so without a limit each heap goal exceeds the last.
	debug.SetMemoryLimit(min(8<<30, debug.SetMemoryLimit(-1)))
	m.Run()
}

// runWithOverlay returns an error only if the tests did not start.
func runWithOverlay() (exitCode int, err error) {
	directory, err := os.MkdirTemp("", "coralreel-replay-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(directory)
	buildInfo, _ := debug.ReadBuildInfo()
	detectsRaces := slices.Contains(buildInfo.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	executable, err := replay.BuildTest(context.Background(), replay.Build{Package: packagePath, DetectsRaces: detectsRaces}, directory)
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

// formatReplayCommand returns the command that repeats the run of the named test.
func formatReplayCommand(testName string, seed uint64) string {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(testName), "/", "$/^") + "$"
	command := fmt.Sprintf("go test %s -run '%s' -seed %d", packagePath, strings.ReplaceAll(pattern, "'", "."), seed)
	if *skipReadyWaitFlag {
		command += " -skip-ready-wait"
	}
	return command
}

// printDigest prints a hash of the trace and of the bubble's generator, which every scheduling decision advances.
func (cluster *cluster) printDigest() {
	digest := sha256.New()
	cluster.withLock(func() {
		for _, past := range cluster.events {
			fmt.Fprintln(digest, past.elapsed, fmt.Sprintf(past.format, past.arguments...))
		}
		for _, subject := range cluster.videos {
			fmt.Fprintln(digest, subject.id)
		}
		fmt.Fprintln(digest, cluster.random.Uint64(), rand.Uint64())
		fmt.Printf("trace test=%s eventCount=%d digest=%x\n", cluster.t.Name(), len(cluster.events), digest.Sum(nil)[:16])
	})
}

// collectDigests runs the tests that match pattern in a new process, and returns its sorted lines of printDigest.
func collectDigests(t *testing.T, pattern string, environment []string, arguments ...string) []string {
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

// The second process has other thread counts, garbage collections, addresses and concurrent tests.
func TestRunsReplayExactly(t *testing.T) {
	if !replay.IsEnabled {
		t.Fatal(errNoOverlay)
	}
	t.Parallel()
	const directedSample = "^TestUploadOnFourReplicasIsRefused$|^TestIncompleteStripeIsNotCommitted$"
	pattern := directedSample + "|^TestCanceledReadsHarmNoOtherRead$|^TestSeeds$/^1?[0-9]$"
	if *compareFlag != "" {
		pattern = *compareFlag
	}
	first := collectDigests(t, pattern, nil)
	second := collectDigests(t, pattern, []string{"GOMAXPROCS=7", "GOMEMLIMIT=2GiB"}, "-test.shuffle", "1")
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
	for _, line := range collectDigests(t, directedSample, nil, "-seed", "2") {
		if slices.Contains(first, line) {
			t.Errorf("seed=2 repeats %q of seed=1", line)
		}
	}
}
