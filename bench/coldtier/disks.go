package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// The modelled disk, before the slowdown.
const (
	accessTime         = 8 * time.Millisecond
	diskBytesPerSecond = 200e6
)

// diskArray gives each capacity volume an ext4 file system on an image of command harddisk.
type diskArray struct {
	directory string
	volumes   []string
	model     *exec.Cmd
	loopMutex sync.Mutex // Concurrent searches for a free loop device collide.
}

// operationUsage sums a disk's operations of one kind. BusySeconds is at the speed of the disk without the slowdown.
type operationUsage struct {
	SeekCount   float64 `json:"seeks"`
	SizeBytes   float64 `json:"bytes"`
	BusySeconds float64 `json:"busy_seconds"`
}

type diskUsage struct{ Read, Write, Flush operationUsage }

func (usage diskUsage) getBusySeconds() float64 {
	return usage.Read.BusySeconds + usage.Write.BusySeconds + usage.Flush.BusySeconds
}

func getVolumeNode(volume string) string { return filepath.Base(filepath.Dir(volume)) }

// getImageName returns a name such as east-1.capacity-2.
func getImageName(volume string) string { return getVolumeNode(volume) + "." + filepath.Base(volume) }

func (disks *diskArray) getImagePath(volume string) string {
	return filepath.Join(disks.directory, getImageName(volume))
}

// formatImage copies the files of volume into a new file system. Above 16 GiB, a volume has the production segment size.
func (disks *diskArray) formatImage(ctx context.Context, volume string) error {
	return runCommand(ctx, "mkfs.ext4", "-q", "-F", "-N", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0", "-d", volume, disks.getImagePath(volume), "17G")
}

func (disks *diskArray) mountImage(ctx context.Context, volume string) error {
	disks.loopMutex.Lock()
	output, err := exec.CommandContext(ctx, "losetup", "--find", "--show", "--direct-io=on", filepath.Join(disks.directory, "modelled", getImageName(volume))).Output()
	disks.loopMutex.Unlock()
	if err != nil {
		return fmt.Errorf("attach a loop device: volume=%s: %w", volume, err)
	}
	device := strings.TrimSpace(string(output))
	// The detachment takes effect at the unmount. Discards return the memory of erased records.
	return errors.Join(unix.Mount(device, volume, "ext4", unix.MS_NOATIME, "discard"), runCommand(ctx, "losetup", "--detach", device),
		os.RemoveAll(filepath.Join(volume, "lost+found")))
}

// mountVolumes moves the capacity volumes of the stopped cluster in directory to modelled disks. Their delays start with the first takeUsage.
func (disks *diskArray) mountVolumes(ctx context.Context, directory, modelPath string) (err error) {
	disks.directory = filepath.Join(directory, "disks")
	if disks.volumes, err = filepath.Glob(filepath.Join(directory, "cluster/data/*/capacity*")); err != nil {
		return err
	}
	mountPath, socketPath := filepath.Join(disks.directory, "modelled"), filepath.Join(disks.directory, "control")
	if err := os.MkdirAll(mountPath, 0o700); err != nil {
		return err
	}
	if err := runConcurrently(disks.volumes, func(volume string) error { return disks.formatImage(ctx, volume) }); err != nil {
		return err
	}
	model := exec.Command(modelPath, "-access-time", accessTime.String(),
		"-bytes-per-second", fmt.Sprint(diskBytesPerSecond), "-mount", mountPath, "-socket", socketPath)
	for _, volume := range disks.volumes {
		model.Args = append(model.Args, disks.getImagePath(volume))
	}
	model.Stderr, model.SysProcAttr = os.Stderr, &unix.SysProcAttr{Setsid: true} // An interrupt must not end it before the unmounts.
	if err := model.Start(); err != nil {
		return err
	}
	disks.model = model
	if err := waitUntil(ctx, time.Minute, "start the model", func() (bool, error) { return unix.Access(socketPath, unix.F_OK) == nil, nil }); err != nil {
		return err
	}
	return runConcurrently(disks.volumes, func(volume string) error { return disks.mountImage(ctx, volume) })
}

func (disks *diskArray) unmountVolumes(ctx context.Context) error {
	if disks.model == nil {
		return nil
	}
	err := errors.Join(runConcurrently(disks.volumes, func(volume string) error { return runCommand(ctx, "umount", volume) }),
		unix.Unmount(filepath.Join(disks.directory, "modelled"), unix.MNT_DETACH), disks.model.Process.Kill())
	_ = disks.model.Wait() // It reports the signal.
	return err
}

// replaceDisks gives stopped nodes new file systems. It calls whileUnmounted in between.
func (disks *diskArray) replaceDisks(ctx context.Context, nodes []string, whileUnmounted func() error) error {
	volumes := slices.DeleteFunc(slices.Clone(disks.volumes), func(volume string) bool { return !slices.Contains(nodes, getVolumeNode(volume)) })
	if err := runConcurrently(volumes, func(volume string) error { return unix.Unmount(volume, 0) }); err != nil {
		return err
	}
	if err := whileUnmounted(); err != nil {
		return err
	}
	return runConcurrently(volumes, func(volume string) error {
		return errors.Join(os.MkdirAll(volume, 0o700), disks.formatImage(ctx, volume), disks.mountImage(ctx, volume))
	})
}

// takeUsage returns the usage of each image since the previous call, which must have had the same slowdown.
func (disks *diskArray) takeUsage(slowdown float64) (usages map[string]*diskUsage, err error) {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", filepath.Join(disks.directory, "control"))
	}}}
	response, err := client.Post(fmt.Sprint("http://localhost/usage?slowdown=", slowdown), "", nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&usages)
	for _, usage := range usages {
		for _, operations := range []*operationUsage{&usage.Read, &usage.Write, &usage.Flush} {
			operations.BusySeconds /= slowdown
		}
	}
	return usages, err
}

// evictSegments makes the library behave like one that is far larger than the page cache.
func (disks *diskArray) evictSegments() {
	for _, volume := range disks.volumes {
		paths, _ := filepath.Glob(filepath.Join(volume, "*.segment"))
		for _, path := range paths {
			if file, err := os.Open(path); err == nil { // A node may have deleted it meanwhile.
				_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
				file.Close()
			}
		}
	}
}

// sumSegmentBytes returns the allocated bytes of the segments on the capacity disks.
func (disks *diskArray) sumSegmentBytes() (totalBytes float64, err error) {
	for _, volume := range disks.volumes {
		paths, _ := filepath.Glob(filepath.Join(volume, "*.segment"))
		for _, path := range paths {
			var status unix.Stat_t
			err = errors.Join(err, unix.Stat(path, &status))
			totalBytes += float64(status.Blocks * 512)
		}
	}
	return totalBytes, err
}
