package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

var listedCommandPattern = regexp.MustCompile(`^go test (\S+) -run '([^']*)'([-\w. ]*)$`)

// replayFailures runs each command of the list, but builds each package only once. A test that no longer exists is a failure.
func replayFailures(ctx context.Context, listPath string) error {
	list, err := os.ReadFile(listPath)
	if err != nil {
		return err
	}
	buildDirectory, err := os.MkdirTemp("", "coralreel-explore-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(buildDirectory)
	lines := slices.DeleteFunc(strings.Split(string(list), "\n"), func(line string) bool { return line == "" || line[0] == '#' })
	executables, commands := map[string]string{}, make([]*exec.Cmd, len(lines))
	for index, line := range lines {
		fields := listedCommandPattern.FindStringSubmatch(line)
		if fields == nil {
			return fmt.Errorf("path=%s line=%q: expected go test PACKAGE -run 'PATTERN' FLAG", listPath, line)
		}
		packagePath := fields[1]
		if executables[packagePath] == "" {
			if executables[packagePath], err = buildPackage(ctx, packagePath, buildDirectory); err != nil {
				return err
			}
		}
		commands[index] = newTestCommand(ctx, executables[packagePath], packagePath, append(strings.Fields(fields[3]), "-test.run", fields[2]))
	}
	var workers errgroup.Group
	workers.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	errs := make([]error, len(lines))
	for index, command := range commands {
		workers.Go(func() error {
			if output, err := command.CombinedOutput(); err != nil || strings.Contains(string(output), "no tests to run") {
				errs[index] = fmt.Errorf("failed: %s\n%s", lines[index], output)
			}
			return nil
		})
	}
	_ = workers.Wait() // errs has every error, not only the first.
	fmt.Printf("replayedCount=%d\n", len(lines))
	return errors.Join(errs...)
}
