// Prototype: one process with N loops serves hits from the product's shared cache, beside large encrypted transfers.
package main

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/cache"
)

const videoBytes, videoCount, largeIndex = 8300, 3000, 1 << 20

var (
	loopCount   = flag.Int("loops", 1, "")
	cores       = flag.String("cores", "16", "")
	clientCount = flag.Int("clients", 512, "")
	largeCount  = flag.Int("large", 0, "clients that each ask for 1 MiB every 20 ms")
	isInline    = flag.Bool("inline", false, "encrypt and send large responses on the loop")
	isShared    = flag.Bool("shared-metrics", false, "")
	thinkTime   = flag.Duration("think", 0, "")
)

func main() {
	flag.Parse()
	if os.Getenv("SERVER") != "" {
		runServer()
	}
	descriptor, _ := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	unix.Bind(descriptor, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}})
	unix.Listen(descriptor, 4096)
	address, _ := unix.Getsockname(descriptor)
	server := exec.Command("taskset", append([]string{"-c", *cores}, os.Args...)...)
	server.Env, server.ExtraFiles, server.Stderr = append(os.Environ(), "SERVER=1"), []*os.File{os.NewFile(uintptr(descriptor), "")}, os.Stderr
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	server.Start()
	defer server.Process.Kill()
	var mutex sync.Mutex
	var latencies []time.Duration
	var clients sync.WaitGroup
	largeTotal := 0
	startAt := time.Now().Add(700 * time.Millisecond)
	endAt := startAt.Add(1500 * time.Millisecond)
	for index := range *clientCount + *largeCount {
		stream, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", address.(*unix.SockaddrInet4).Port))
		if err != nil {
			panic(err)
		}
		clients.Go(func() {
			var own []time.Duration
			isLarge, request, response := index >= *clientCount, make([]byte, 4), make([]byte, videoBytes)
			if isLarge {
				response = make([]byte, 1<<20)
			}
			for time.Now().Before(endAt) {
				video := uint32(math.Pow(videoCount, rand.Float64())) - 1
				if isLarge {
					video = largeIndex
					time.Sleep(rand.N(40 * time.Millisecond))
				}
				time.Sleep(*thinkTime)
				sentAt := time.Now()
				binary.LittleEndian.PutUint32(request, video)
				stream.Write(request)
				if _, err := io.ReadFull(stream, response); err != nil || !isLarge && response[0] != byte(video) {
					panic(err)
				}
				if sentAt.After(startAt) {
					own = append(own, time.Since(sentAt))
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			if isLarge {
				largeTotal += len(own)
			} else {
				latencies = append(latencies, own...)
			}
		})
	}
	clients.Wait()
	slices.Sort(latencies)
	fmt.Printf("%.0fk/%d/%d/%.0f ", float64(len(latencies))/1500, latencies[len(latencies)/2].Microseconds(), latencies[len(latencies)*99/100].Microseconds(), float64(largeTotal)/1.5)
}

var ids [videoCount]videoid.ID

func newMetrics() (prometheus.Histogram, prometheus.Counter) {
	return prometheus.NewHistogram(prometheus.HistogramOpts{Name: "h"}), prometheus.NewCounter(prometheus.CounterOpts{Name: "c"})
}

func runServer() {
	shared, _ := cache.New(256 << 20)
	random := rand.NewChaCha8([32]byte{})
	for index := range ids {
		random.Read(ids[index][:])
		data := make([]byte, videoBytes)
		data[0] = byte(index)
		shared.Add(ids[index], 0, data, 1)
	}
	histogram, counter := newMetrics()
	var pollers []int
	for range *loopCount {
		poller, _ := unix.EpollCreate1(0)
		pollers = append(pollers, poller)
		go runLoop(poller, shared, histogram, counter)
	}
	for index := 0; ; index++ {
		descriptor, _, _ := unix.Accept(3)
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
		unix.EpollCtl(pollers[index%len(pollers)], unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(descriptor)})
	}
}

var (
	block, _   = aes.NewCipher(make([]byte, 16))
	aead, _    = cipher.NewGCM(block)
	largeVideo = make([]byte, 256<<10-16)
	buffers    = sync.Pool{New: func() any { return new([256 << 10]byte) }}
)

func sendLarge(descriptor int) {
	buffer := buffers.Get().(*[256 << 10]byte)
	defer buffers.Put(buffer)
	for range 4 {
		for data := aead.Seal(buffer[:0], largeVideo[:12], largeVideo, nil); len(data) > 0; {
			count, _ := unix.Write(descriptor, data)
			data = data[max(count, 0):]
		}
	}
}

func runLoop(poller int, shared *cache.Cache, histogram prometheus.Histogram, counter prometheus.Counter) {
	gate, _ := unix.EpollCreate1(0)
	unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, poller, &unix.EpollEvent{Events: unix.EPOLLONESHOT})
	unix.SetNonblock(gate, true)
	raw, _ := os.NewFile(uintptr(gate), "").SyscallConn()
	var events [256]unix.EpollEvent
	var request [64]byte
	var count uintptr
	poll := func(uintptr) bool {
		count, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(poller), uintptr(unsafe.Pointer(&events)), 256, 0, 0, 0)
		if count == 0 {
			unix.EpollCtl(gate, unix.EPOLL_CTL_MOD, poller, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
		}
		return count > 0
	}
	for {
		raw.Read(poll)
		for _, event := range events[:count] {
			if size, _, _ := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(event.Fd), uintptr(unsafe.Pointer(&request)), 64, unix.MSG_DONTWAIT, 0, 0); size != 4 {
				continue
			}
			switch video := binary.LittleEndian.Uint32(request[:]); {
			case video == largeIndex && *isInline:
				sendLarge(int(event.Fd))
			case video == largeIndex:
				go sendLarge(int(event.Fd))
			default:
				chunk, _ := shared.Get(ids[video], 0)
				unix.RawSyscall6(unix.SYS_SENDTO, uintptr(event.Fd), uintptr(unsafe.Pointer(&chunk.Data[0])), videoBytes, unix.MSG_NOSIGNAL, 0, 0)
				chunk.Release()
				if *isShared {
					histogram.Observe(0.001)
					counter.Add(videoBytes)
				}
			}
		}
	}
}
