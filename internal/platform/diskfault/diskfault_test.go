package diskfault_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/platform/diskfault"
)

const fileBytes = 2 * diskfault.SectorBytes

// fixture has one file on each disk. Its control is another mapping than that of its file system.
type fixture struct {
	control     *diskfault.Control
	fileSystem  vfs.FS
	directories [2]string
	files       [2]vfs.File
}

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func newFixture(t *testing.T) *fixture {
	path := filepath.Join(t.TempDir(), "control")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	f := &fixture{control: requireValue(diskfault.OpenControl(path)), directories: [2]string{t.TempDir(), t.TempDir()}}
	nodeControl := requireValue(diskfault.OpenControl(path))
	f.fileSystem = nodeControl.WrapFileSystem(vfs.Default, f.directories[:])
	for index, directory := range f.directories {
		f.files[index] = requireValue(f.fileSystem.Create(directory+"/file", vfs.WriteCategoryUnspecified))
		requireValue(f.files[index].Write(make([]byte, fileBytes)))
	}
	t.Cleanup(func() {
		_ = errors.Join(f.files[0].Close(), f.files[1].Close(), f.control.Close(), nodeControl.Close())
	})
	return f
}

// outcomes has the error of each operation, or 0.
type outcomes struct{ stat, readFirstSector, readSecondSector, overwrite, extend, sync syscall.Errno }

func (f *fixture) tryOperations(diskIndex int) (actual outcomes) {
	getErrno := func(_ any, err error) syscall.Errno {
		errno, _ := errors.AsType[syscall.Errno](err)
		return errno
	}
	file, buffer := f.files[diskIndex], make([]byte, diskfault.SectorBytes)
	return outcomes{
		getErrno(f.fileSystem.Stat(f.directories[diskIndex])), getErrno(file.ReadAt(buffer, 0)), getErrno(file.ReadAt(buffer, 1)),
		getErrno(file.WriteAt(buffer, 0)), getErrno(file.WriteAt(buffer, fileBytes)), getErrno(nil, file.SyncData()),
	}
}

func TestFaultAffectsOnlyItsOperationsAndDisk(t *testing.T) {
	const eio = syscall.EIO
	for name, expected := range map[string]outcomes{
		"healthy":      {},
		"full":         {extend: syscall.ENOSPC},
		"bad-sectors":  {readSecondSector: eio},
		"write-errors": {overwrite: eio, extend: eio},
		"sync-errors":  {sync: eio},
		"dead":         {eio, eio, eio, eio, eio, eio},
	} {
		f := newFixture(t)
		sector := requireValue(diskfault.DrawSectors(f.directories[1]))[0]
		sector.Offset = diskfault.SectorBytes
		f.control.SetFault(1, diskfault.Fault{Kind: requireValue(diskfault.ParseKind(name)), BadSectors: []diskfault.Sector{sector}})
		if actual, other := f.tryOperations(1), f.tryOperations(0); actual != expected || other != (outcomes{}) {
			t.Errorf("fault=%s actual=%+v expected=%+v otherDisk=%+v", name, actual, expected, other)
		}
		if usage := requireValue(f.fileSystem.GetDiskUsage(f.directories[1])); (usage.AvailBytes == 0) != (name == "full") {
			t.Errorf("fault=%s usage=%+v", name, usage)
		}
		f.control.SetFault(1, diskfault.Fault{})
		if actual := f.tryOperations(1); actual != (outcomes{}) {
			t.Errorf("fault=%s has not ended: actual=%+v", name, actual)
		}
	}
}

func TestBadSectorsReturnDifferentErrnos(t *testing.T) {
	f := newFixture(t)
	sector := requireValue(diskfault.DrawSectors(f.directories[0]))[0]
	for sectorIndex, expected := range []syscall.Errno{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EBADMSG} {
		sectors := append(make([]diskfault.Sector, sectorIndex), sector)
		f.control.SetFault(0, diskfault.Fault{Kind: diskfault.KindBadSectors, BadSectors: sectors})
		if actual := f.tryOperations(0).readSecondSector; actual != expected {
			t.Errorf("sectorIndex=%d actualErrno=%v expectedErrno=%v", sectorIndex, actual, expected)
		}
	}
}

func TestFullDiskOffersTheSpaceOfRemovedFiles(t *testing.T) {
	f := newFixture(t)
	f.control.SetFault(0, diskfault.Fault{Kind: diskfault.KindFull})
	file := requireValue(f.fileSystem.Create(f.directories[0]+"/second", vfs.WriteCategoryUnspecified))
	defer file.Close()
	err := errors.Join(f.files[0].Sync(), f.fileSystem.Remove(f.directories[0]+"/file"))
	_, fittingErr := file.Write(make([]byte, fileBytes))
	if _, excessErr := file.Write([]byte{0}); err != nil || fittingErr != nil || !errors.Is(excessErr, syscall.ENOSPC) {
		t.Errorf("err=%v fittingErr=%v excessErr=%v, expected ENOSPC for the last only", err, fittingErr, excessErr)
	}
}

func TestSlowAndStalledDisksDelayOperations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for kind, expectedDuration := range map[diskfault.Kind]time.Duration{diskfault.KindSlow: time.Second, diskfault.KindStalled: time.Minute} {
			f.control.SetFault(0, diskfault.Fault{Kind: kind, Delay: time.Second})
			timer := time.AfterFunc(time.Minute, func() { f.control.SetFault(0, diskfault.Fault{}) })
			startedAt := time.Now()
			if err := f.files[0].SyncData(); err != nil || time.Since(startedAt).Round(time.Second) != expectedDuration {
				t.Errorf("kind=%d err=%v actualDuration=%v expectedDuration=%v", kind, err, time.Since(startedAt), expectedDuration)
			}
			timer.Stop()
		}
	})
}

func TestFullDiskOffersTheSpaceOfHoles(t *testing.T) {
	f := newFixture(t)
	f.control.SetFault(0, diskfault.Fault{Kind: diskfault.KindFull})
	punchErr := unix.Fallocate(int(f.files[0].Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, diskfault.SectorBytes)
	err := errors.Join(punchErr, f.files[0].SyncData())
	if usage := requireValue(f.fileSystem.GetDiskUsage(f.directories[0])); err != nil || usage.AvailBytes != diskfault.SectorBytes {
		t.Errorf("err=%v usage=%+v expectedAvailableBytes=%d", err, usage, diskfault.SectorBytes)
	}
}
