package node

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// storageFixture is a stopped node whose volumes are under directory/data.
type storageFixture struct {
	*testing.T
	directory string
	options   diskstore.Options
}

func newStorageFixture(t *testing.T) storageFixture {
	directory := t.TempDir()
	fixture := storageFixture{t, directory, diskstore.Options{
		FastDirectories:     []string{filepath.Join(directory, "data/fast")},
		CapacityDirectories: []string{filepath.Join(directory, "data/capacity")},
	}}
	fixture.requireSuccess(formatStore(fixture.options, RunOptions{Initialize: true}))
	if volumedir.GetBirthTime(fixture.options.FastDirectories[0]) == 0 {
		t.Skip("the file system records no birth times")
	}
	return fixture
}

func (fixture storageFixture) requireSuccess(err error) {
	fixture.Helper()
	if err != nil {
		fixture.Fatal(err)
	}
}

func (fixture storageFixture) withStore(action func(*diskstore.DiskStore)) {
	time.Sleep(20 * time.Millisecond) // The kernel's file times advance once per scheduler tick.
	store, err := diskstore.Open(fixture.options)
	fixture.requireSuccess(err)
	action(store)
	fixture.requireSuccess(store.Close())
	time.Sleep(20 * time.Millisecond)
}

// runNode starts and stops the node, and reports whether it still claims to have lost no write.
func (fixture storageFixture) runNode(options RunOptions) (isOriginal bool) {
	fixture.withStore(func(store *diskstore.DiskStore) {
		fixture.requireSuccess((&process{logger: slog.New(slog.DiscardHandler)}).recordOrigin(store, options))
		groups, err := store.GetValue("groups")
		fixture.requireSuccess(err)
		isOriginal = groups != nil && !strings.Contains(string(groups), `"is_replaced":true`)
	})
	return isOriginal
}

// runPreviousRelease leaves the state files as release 0.2.0 does: with birthTimesName, and without their own birth times.
func (fixture storageFixture) runPreviousRelease() {
	fixture.withStore(func(store *diskstore.DiskStore) {
		var birthTimes []byte
		for _, directory := range store.ListHealthyDirectories() {
			birthTimes = binary.BigEndian.AppendUint64(birthTimes, uint64(volumedir.GetBirthTime(directory)))
		}
		fixture.requireSuccess(store.SetValue(birthTimesName, birthTimes))
		for _, directory := range store.ListHealthyDirectories() {
			content, err := os.ReadFile(filepath.Join(directory, "STATE"))
			fixture.requireSuccess(err)
			line := regexp.MustCompile(`(?s),"birth_time":.*`).ReplaceAll(content, []byte("}"))
			content = fmt.Appendf(line, "\n%08x\n", crc32.Checksum(line, crc32.MakeTable(crc32.Castagnoli)))
			fixture.requireSuccess(os.WriteFile(filepath.Join(directory, "STATE"), content, 0o600))
		}
	})
}

func TestCopiedDirectoriesAreDetected(t *testing.T) {
	const run, rollBack, backUp, moveBack = "run", "roll back", "cp -a data backup", "rm -r data && mv backup data"
	for name, testCase := range map[string]struct {
		steps          []string
		expectedIsCopy bool
	}{
		"restart":                            {[]string{backUp, run}, false},
		"changed modes and hard links":       {[]string{"chmod -R g+r data && cp -al data backup"}, false},
		"rollback":                           {[]string{rollBack, run, rollBack}, false},
		"copy":                               {[]string{backUp, moveBack}, true},
		"copy of the previous release":       {[]string{rollBack, "cp -r data backup", moveBack}, true},
		"restore in place":                   {[]string{backUp, "write", "cp -a backup/. data"}, true},
		"restore in place after a delete":    {[]string{backUp, "delete", "cp -a backup/. data"}, true},
		"restore in place between deletes":   {[]string{"delete", backUp, "delete", "cp -a backup/. data"}, true},
		"restart after a delete":             {[]string{"delete"}, false},
		"restore in place without times":     {[]string{backUp, "write", "cp -r backup/. data"}, true},
		"restore in place of a prior backup": {[]string{rollBack, backUp, run, "cp -a backup/. data"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fixture := newStorageFixture(t)
			fixture.runNode(RunOptions{Initialize: true})
			for _, step := range testCase.steps {
				switch step {
				case run:
					fixture.runNode(RunOptions{})
				case rollBack:
					fixture.runPreviousRelease()
				case "write":
					fixture.withStore(func(store *diskstore.DiskStore) { fixture.requireSuccess(store.SetValue("sequences", []byte("{}"))) })
				case "delete":
					fixture.withStore(func(store *diskstore.DiskStore) {
						storetest.PutRecords(t, store, storetest.NewRecord(int(store.GetUsage().TombstoneCount), blobstore.KindTombstone, 0))
					})
				default:
					command := exec.Command("sh", "-c", step)
					command.Dir = fixture.directory
					fixture.requireSuccess(command.Run())
				}
			}
			if isCopy := !fixture.runNode(RunOptions{}); isCopy != testCase.expectedIsCopy {
				t.Errorf("isCopy=%t expectedIsCopy=%t", isCopy, testCase.expectedIsCopy)
			}
		})
	}
}
