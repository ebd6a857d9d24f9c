package node

import (
	"bytes"
	"log/slog"
	"os/exec"
	"testing"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

func TestOnlyDisksThatAnotherProcessMayHaveLoseTheirIdentity(t *testing.T) {
	const copyDisks = "cp -a data backup && rm -r data && mv backup data"
	for name, testCase := range map[string]struct {
		command        string
		isReplace      bool
		expectedIsKept bool
	}{
		"restart":                {"true", false, true},
		"failed disk":            {"rm -r data/capacity", false, true},
		"replaced capacity disk": {"rm -r data/capacity", true, true},
		"replaced fast disk":     {"rm -r data/fast", true, true},
		"replaced machine":       {"rm -r data", true, false},
		"copy":                   {copyDisks, false, false},
		"copy of one disk":       {copyDisks + " && rm -r data/fast", true, false},
		"block snapshot":         {"true", true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fixture := newStorageFixture(t)
			start := func(options RunOptions, hasFormatted bool) (identity []byte) {
				fixture.withStore(func(store *blobstore.DiskStore) {
					fixture.requireSuccess((&process{logger: slog.New(slog.DiscardHandler)}).recordOrigin(store, options, hasFormatted))
					var err error
					identity, err = store.GetValue(blobstore.IdentityValueName)
					fixture.requireSuccess(err)
				})
				return identity
			}
			original := start(RunOptions{Initialize: true}, true)
			command := exec.Command("sh", "-c", testCase.command)
			command.Dir = fixture.directory
			fixture.requireSuccess(command.Run())
			options := RunOptions{Replace: testCase.isReplace}
			hasFormatted, err := formatStore(fixture.options, options)
			fixture.requireSuccess(err)
			if actual := start(options, hasFormatted); original == nil || bytes.Equal(actual, original) != testCase.expectedIsKept {
				t.Errorf("identity=%s was %s, expectedIsKept=%t", actual, original, testCase.expectedIsKept)
			}
		})
	}
}
