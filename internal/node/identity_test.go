package node

import (
	"bytes"
	"log/slog"
	"os/exec"
	"testing"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
)

func TestOnlyDisksThatAnotherProcessMayHaveLoseTheirIdentity(t *testing.T) {
	const copyDisks = "cp -a data backup && rm -r data && mv backup data"
	for name, testCase := range map[string]struct {
		command                                  string
		isReplace, isInterrupted, expectedIsKept bool
	}{
		"restart":                            {command: "true", expectedIsKept: true},
		"failed capacity disk":               {command: "rm -r data/capacity", expectedIsKept: true},
		"failed fast disk":                   {command: "rm -r data/fast", expectedIsKept: true},
		"disk from another machine":          {command: "rm -r data/fast", isReplace: true},
		"replaced machine":                   {command: "rm -r data", isReplace: true},
		"copy":                               {command: copyDisks},
		"copy whose first start has crashed": {command: copyDisks, isInterrupted: true},
		"block snapshot":                     {command: "true", isReplace: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fixture := newStorageFixture(t)
			start := func(options RunOptions) (identity []byte) {
				fixture.withStore(func(store *diskstore.DiskStore) {
					fixture.requireSuccess((&process{logger: slog.New(slog.DiscardHandler)}).recordOrigin(store, options))
					var err error
					identity, err = store.GetValue(blobstore.IdentityValueName)
					fixture.requireSuccess(err)
				})
				return identity
			}
			original := start(RunOptions{Initialize: true})
			command := exec.Command("sh", "-c", testCase.command)
			command.Dir = fixture.directory
			fixture.requireSuccess(command.Run())
			options := RunOptions{Replace: testCase.isReplace}
			fixture.requireSuccess(formatStore(fixture.options, options))
			if testCase.isInterrupted {
				fixture.withStore(func(*diskstore.DiskStore) {})
			}
			if actual := start(options); original == nil || bytes.Equal(actual, original) != testCase.expectedIsKept {
				t.Errorf("identity=%s was %s, expectedIsKept=%t", actual, original, testCase.expectedIsKept)
			}
		})
	}
}
