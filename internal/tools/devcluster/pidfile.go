package devcluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"strconv"
	"syscall"
)

// A process inherits its PID file with an exclusive flock, which the kernel
// releases when the process ends. The file therefore counts only while it is
// locked: a zombie, a reused PID or a reboot can never make a signal hit another process.

// startDetached starts command in its own session, so that it outlives the caller and its terminal.
func startDetached(command *exec.Cmd, pidPath, logPath string) error {
	// A new inode, because a concurrent fork may briefly keep a lock on the old one.
	if err := os.Remove(pidPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	pidFile, err := os.OpenFile(pidPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	defer pidFile.Close()
	if err := syscall.Flock(int(pidFile.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", pidPath, err)
	}
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr, command.ExtraFiles = logFile, logFile, []*os.File{pidFile}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return err
	}
	go func() { _ = command.Wait() }() // Reaps the child if the caller outlives it.
	if _, err := pidFile.WriteString(strconv.Itoa(command.Process.Pid)); err != nil {
		return errors.Join(err, command.Process.Kill())
	}
	return nil
}

// readPID returns the PID of the process that holds the file at path, or 0 if none does.
func readPID(path string) (int, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
		return 0, err
	}
	content, err := io.ReadAll(file)
	if err != nil {
		return 0, err
	}
	pid, err := strconv.Atoi(string(content))
	if err != nil || pid <= 1 {
		return 0, fmt.Errorf("read PID: path=%q content=%q: expected a PID", path, content)
	}
	return pid, nil
}

// isRunning reports false only if the process of the PID file has certainly ended.
func isRunning(pidPath string) bool {
	pid, err := readPID(pidPath)
	return pid != 0 || err != nil
}
