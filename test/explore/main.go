// Command explore runs the simulation, directed scenarios included, and the property tests with new seeds.
//
//	go run ./test/explore [-duration 10m] [-run PATTERN]
//	go run ./test/explore -replay
//
// Run it from the module's root. It appends the command that replays each failure to
// test/explore/failed-seeds.txt, and exits with status 1 if it found any. CI runs those commands with -replay.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// Several small processes keep all cores busy while one of them finishes its slowest test.
	coresPerProcess     = 4
	memoryGiBPerProcess = 3
	maxSeed             = 1_000_000_000
)

func main() {
	duration := flag.Duration("duration", 10*time.Minute, "start no new run after this time")
	pattern := flag.String("run", "", "explore only the tests that match this pattern of go test")
	listPath := flag.String("list", "test/explore/failed-seeds.txt", "the file that the replay commands are appended to")
	isReplay := flag.Bool("replay", false, "run the commands in that file instead")
	flag.Parse()
	var err error
	if *isReplay {
		err = replayFailures(context.Background(), *listPath)
	} else {
		err = exploreSeeds(*duration, *pattern, *listPath)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "explore:", err)
		os.Exit(1)
	}
}

func exploreSeeds(duration time.Duration, pattern, listPath string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	list, err := os.OpenFile(listPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer list.Close()
	buildDirectory, err := os.MkdirTemp("", "coralreel-explore-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(buildDirectory)
	suites, err := buildSuites(ctx, pattern, buildDirectory)
	if err != nil {
		return err
	}
	results := &results{list: list}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(max(1, runtime.GOMAXPROCS(0)/coresPerProcess))
	roundCount := 0
	for deadline := time.Now().Add(duration); time.Now().Before(deadline) && ctx.Err() == nil; roundCount++ {
		seed := 1 + rand.Uint64N(maxSeed)
		for _, suite := range suites {
			workers.Go(func() error { return runSuite(ctx, suite, seed, results) })
		}
	}
	err = workers.Wait()
	fmt.Printf("roundCount=%d failureCount=%d\n", roundCount, results.failureCount)
	if results.failureCount > 0 {
		err = errors.Join(err, fmt.Errorf("fix the cause of each failure, and commit path=%s", listPath))
	}
	return err
}

func newTestCommand(ctx context.Context, executable, packagePath string, arguments []string) *exec.Cmd {
	command := exec.CommandContext(ctx, executable, append(arguments, "-test.timeout", "30m")...)
	command.Dir = packagePath
	command.Env = append(command.Environ(),
		fmt.Sprintf("GOMAXPROCS=%d", coresPerProcess), fmt.Sprintf("GOMEMLIMIT=%dGiB", memoryGiBPerProcess))
	return command
}

func runSuite(ctx context.Context, suite suite, seed uint64, results *results) error {
	command := newTestCommand(ctx, suite.executable, suite.packagePath, suite.listArguments(seed))
	output, err := command.CombinedOutput()
	if err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	return results.recordFailures(suite.listReplayCommands(seed, string(output)), fmt.Sprintf("%s\n%s\n%v\n", command, output, err))
}

// results collects the failures of concurrent runs.
type results struct {
	mutex        sync.Mutex
	list         *os.File
	failureCount int
}

// recordFailures keeps the output of a failed process, and adds replayCommands to the list.
func (results *results) recordFailures(replayCommands []string, output string) error {
	log, err := os.CreateTemp("", "coralreel-explore-*.log")
	if err != nil {
		return err
	}
	defer log.Close()
	if _, err := log.WriteString(output); err != nil {
		return err
	}
	if len(replayCommands) == 0 {
		return fmt.Errorf("a process failed without naming a test: see log=%s", log.Name())
	}
	results.mutex.Lock()
	defer results.mutex.Unlock()
	for _, command := range replayCommands {
		results.failureCount++
		fmt.Printf("%s # log=%s\n", command, log.Name())
		if _, err := fmt.Fprintln(results.list, command); err != nil {
			return err
		}
	}
	return nil
}
