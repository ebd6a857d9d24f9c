//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

const (
	samplesPerSecond = "49" // on each core; a prime avoids lockstep with timers
	otherCategory    = "other"
)

// categories assigns a stack to the first entry that matches any of its frames. On loopback, the receiver's
// TCP input runs inside the sender's system call, and so counts as send.
var categories = []struct {
	name    string
	pattern *regexp.Regexp
}{
	{"send", regexp.MustCompile(`^(tcp_sendmsg|splice_to_socket|do_sendfile)`)},
	{"recv", regexp.MustCompile(`^tcp_recvmsg`)},
	{"file", regexp.MustCompile(`^(shmem_file_|shmem_fallocate|ext4_|vfs_fsync|vfs_fallocate|do_unlinkat|shmem_evict)`)},
	{"fault", regexp.MustCompile(`^(asm_exc_page_fault|__x64_sys_madvise)`)},
	{"sched", regexp.MustCompile(`^(__x64_sys_(epoll_|futex|nanosleep|sched_yield)|runtime\.(schedule|sysmon)$|schedule$)`)},
	{"kernel", regexp.MustCompile(`^(do_syscall_64|asm_sysvec_|asm_common_interrupt)`)},
	{"gc", regexp.MustCompile(`^runtime\.(gcBgMarkWorker|gcDrain|gcAssistAlloc|bgsweep|mallocgc)`)},
	{"hash", regexp.MustCompile(`blake3|sha256|crc32|xxhash`)},
	{"tls", regexp.MustCompile(`^crypto/`)},
	{"code", regexp.MustCompile(`reedsolomon`)},
	{"copy", regexp.MustCompile(`^runtime\.(memmove|memclr)`)},
}

// profiler samples the stacks on a set of cores with perf.
type profiler struct {
	directory string
	recorder  *exec.Cmd
}

func startProfiler(coreList string) (*profiler, error) {
	directory, err := os.MkdirTemp("", "phases")
	if err != nil {
		return nil, err
	}
	p := &profiler{directory: directory}
	p.recorder = exec.Command("perf", "record", "--quiet", "--event", "cpu-clock", "--freq", samplesPerSecond, "-g", "--cpu", coreList,
		"--clockid", "realtime", "--no-buildid", "--no-bpf-event", "--output", p.getPath())
	p.recorder.Stderr = os.Stderr
	if err := p.recorder.Start(); err != nil {
		p.removeProfile()
		return nil, fmt.Errorf("start perf: %w", err)
	}
	return p, nil
}

func (p *profiler) getPath() string { return filepath.Join(p.directory, "perf.data") }

func (p *profiler) removeProfile() { _ = os.RemoveAll(p.directory) }

// stopRecording ignores errors: perf reports the signal, and readShares fails without a profile.
func (p *profiler) stopRecording() {
	_ = p.recorder.Process.Signal(os.Interrupt)
	_ = p.recorder.Wait()
}

func (p *profiler) readShares(ctx context.Context, processIDs map[int]bool, startTime, endTime time.Time) (map[string]float64, error) {
	command := exec.CommandContext(ctx, "perf", "script", "--input", p.getPath(), "--fields", "pid,time,ip,sym", "--no-inline")
	command.Stderr = os.Stderr
	text, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("perf script: %w", err)
	}
	return computeShares(string(text), processIDs, startTime, endTime), nil
}

// computeShares returns each category's share of the stacks of processIDs between two times. In the output of
// `perf script`, a stack is a line "PID SECONDS:", a line "ADDRESS SYMBOL" per frame, and an empty line.
func computeShares(text string, processIDs map[int]bool, startTime, endTime time.Time) map[string]float64 {
	shares, stackCount := map[string]float64{}, 0.0
	categoryBySymbol := map[string]int{}
	for stack := range strings.SplitSeq(text, "\n\n") {
		header, frames, _ := strings.Cut(strings.TrimSpace(stack), "\n")
		var processID int
		var unixSeconds float64
		_, err := fmt.Sscanf(header, "%d %f:", &processID, &unixSeconds)
		instant := time.UnixMicro(int64(unixSeconds * 1e6))
		if err != nil || !processIDs[processID] || instant.Before(startTime) || instant.After(endTime) {
			continue
		}
		firstIndex := len(categories)
		for frame := range strings.Lines(frames) {
			_, symbol, _ := strings.Cut(strings.TrimSpace(frame), " ")
			if _, isKnown := categoryBySymbol[symbol]; !isKnown {
				categoryBySymbol[symbol] = findCategory(symbol)
			}
			firstIndex = min(firstIndex, categoryBySymbol[symbol])
		}
		shares[getCategoryName(firstIndex)]++
		stackCount++
	}
	for name := range shares {
		shares[name] /= stackCount
	}
	return shares
}

// findCategory returns len(categories) if no pattern matches symbol.
func findCategory(symbol string) (index int) {
	for index < len(categories) && !categories[index].pattern.MatchString(symbol) {
		index++
	}
	return index
}

func getCategoryName(index int) string {
	if index == len(categories) {
		return otherCategory
	}
	return categories[index].name
}

// formatShares omits the categories below half a percent.
func formatShares(shares map[string]float64) string {
	text := "cpu%:"
	for index := range len(categories) + 1 {
		if name := getCategoryName(index); shares[name] >= 0.005 {
			text += fmt.Sprintf(" %s=%.0f", name, 100*shares[name])
		}
	}
	return text
}
