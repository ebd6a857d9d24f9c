package micro

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A goroutine posts to a loop that is parked on its gate, and waits for the answer. A lost wake-up hangs.
func BenchmarkPostToParkedLoop(b *testing.B) {
	for _, mode := range []string{"deadline", "eventfd"} {
		b.Run(mode, func(b *testing.B) {
			gate, _ := unix.EpollCreate1(0)
			event, _ := unix.Eventfd(0, unix.EFD_NONBLOCK)
			unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, event, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET})
			unix.SetNonblock(gate, true)
			file := os.NewFile(uintptr(gate), "")
			defer file.Close()
			raw, _ := file.SyscallConn()
			var hasTask, isParked atomic.Bool
			done := make(chan struct{}, 1)
			go func() {
				isReady := func(uintptr) bool { isParked.Store(true); return hasTask.Load() }
				for file.SetReadDeadline(time.Now().Add(time.Hour)) == nil {
					raw.Read(isReady)
					isParked.Store(false)
					if hasTask.Swap(false) {
						done <- struct{}{}
					}
				}
			}()
			for b.Loop() {
				hasTask.Store(true)
				if wasParked := isParked.Swap(false); wasParked && mode == "deadline" {
					file.SetReadDeadline(time.Unix(1, 0))
				} else if wasParked {
					unix.Write(event, []byte{1, 0, 0, 0, 0, 0, 0, 0})
				}
				<-done
			}
		})
	}
}
