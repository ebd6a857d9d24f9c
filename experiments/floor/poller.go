//go:build linux

package main

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller is an edge-triggered epoll instance that the Go runtime does not watch, so input wakes no thread.
type poller struct {
	descriptor int
	events     [512]unix.EpollEvent
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poller{descriptor: descriptor}, os.NewSyscallError("epoll_create1", err)
}

// watchDescriptor reports the input of descriptor in events whose Fd is token.
func (poller *poller) watchDescriptor(descriptor, token int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(token)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(poller.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event))
}

// waitForEvents sleeps for delay, and returns the events that have accumulated.
func (poller *poller) waitForEvents(delay time.Duration) ([]unix.EpollEvent, error) {
	time.Sleep(delay)
	eventCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(poller.descriptor),
		uintptr(unsafe.Pointer(&poller.events)), uintptr(len(poller.events)), 0, 0, 0)
	if errno != 0 {
		return nil, os.NewSyscallError("epoll_pwait", errno)
	}
	return poller.events[:eventCount], nil
}
