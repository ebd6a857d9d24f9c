//go:build linux

package main

import (
	"context"
	"net"
	"os"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/cloudwego/netpoll"
	"github.com/lesismal/nbio"
	"github.com/lesismal/nbio/logging"
	"github.com/panjf2000/gnet/v2"
	"golang.org/x/sys/unix"
)

// Prototype switches. Errors are ignored, because the generator checks every response.
var (
	waitMode, diskMode, libraryName = os.Getenv("WAIT"), os.Getenv("DISK"), os.Getenv("LIB")
	isSplit, hasAffinity            = os.Getenv("SPLIT") != "", os.Getenv("AFFINITY") != ""
	peerInterval, _                 = time.ParseDuration(os.Getenv("PEER_INTERVAL"))
	processorCount, _               = strconv.Atoi(os.Getenv("PROCS"))
	gate                            int
	gateFile                        *os.File
	gateRaw                         syscall.RawConn
)

func (poller *poller) pollOnce() []unix.EpollEvent {
	count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(poller.descriptor), uintptr(unsafe.Pointer(&poller.events)), uintptr(len(poller.events)), 0, 0, 0)
	return poller.events[:count]
}

func (poller *poller) waitVariant(delay time.Duration, mayPark bool) (events []unix.EpollEvent) {
	if gateFile == nil {
		gate, _ = unix.EpollCreate1(0)
		event := unix.EpollEvent{Events: unix.EPOLLONESHOT}
		if waitMode == "ungated" {
			gate = poller.descriptor
		} else if waitMode == "" {
			unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, poller.descriptor, &event)
		}
		unix.SetNonblock(gate, true)
		gateFile = os.NewFile(uintptr(gate), "gate")
		gateRaw, _ = gateFile.SyscallConn()
		if waitMode == "locked" {
			runtime.LockOSThread()
		}
	}
	timeout := unix.NsecToTimespec(int64(delay))
	switch {
	case delay <= 0:
	case waitMode == "raw" || waitMode == "rawyield":
		if waitMode == "rawyield" {
			runtime.Gosched()
		}
		unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	case waitMode == "syscall" || waitMode == "locked":
		unix.Nanosleep(&timeout, nil)
	default:
		time.Sleep(delay)
	}
	if !mayPark {
		return poller.pollOnce()
	}
	if waitMode == "syscall" || waitMode == "locked" {
		count, _ := unix.EpollWait(poller.descriptor, poller.events[:], -1)
		return poller.events[:max(count, 0)]
	}
	gateRaw.Read(func(uintptr) bool {
		events = poller.pollOnce()
		if len(events) == 0 && waitMode == "" {
			event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
			unix.EpollCtl(gate, unix.EPOLL_CTL_MOD, poller.descriptor, &event)
		}
		return len(events) > 0
	})
	return events
}

type diskJob struct {
	target   *connection
	reply    message
	location record
	buffer   []byte
}

var (
	pendingJobs, freeJobs []*diskJob
	jobQueue              = make(chan []*diskJob, 4096)
	jobsDone              sync.WaitGroup
)

func (node *node) readWithSyscall(location record, buffer []byte) []byte {
	if diskMode == "probe" {
		var stats unix.Cachestat_t
		pages := unix.CachestatRange{Off: uint64(location.offset), Len: uint64(location.sizeBytes)}
		if _, _, errno := unix.RawSyscall6(unix.SYS_CACHESTAT, node.library.descriptor, uintptr(unsafe.Pointer(&pages)), uintptr(unsafe.Pointer(&stats)), 0, 0, 0); errno != 0 {
			panic(errno)
		}
	}
	if diskMode == "probe" || diskMode == "" {
		data, _ := node.library.readRecord(location, buffer)
		return data
	}
	unix.Pread(int(node.library.descriptor), buffer[:location.sizeBytes], int64(location.offset))
	checkRecord(buffer[:location.sizeBytes])
	return buffer[:location.sizeBytes]
}

func (node *node) startDiskWorkers() {
	for range 16 {
		go func() {
			for jobs := range jobQueue {
				for _, job := range jobs {
					job.reply.payload = node.readWithSyscall(job.location, job.buffer)
				}
				jobsDone.Done()
			}
		}()
	}
}

func (node *node) submitJob(target *connection, reply message, location record) {
	if len(freeJobs) == 0 {
		freeJobs = append(freeJobs, &diskJob{buffer: make([]byte, maxVideoBytes)})
	}
	job := freeJobs[len(freeJobs)-1]
	freeJobs = freeJobs[:len(freeJobs)-1]
	job.target, job.reply, job.location = target, reply, location
	pendingJobs = append(pendingJobs, job)
	if diskMode == "each" {
		jobsDone.Add(1)
		jobQueue <- pendingJobs[len(pendingJobs)-1:]
	}
}

// finishJobs waits for this turn's reads, so that their replies leave in the turn's writes.
func (node *node) finishJobs() {
	if diskMode == "batch" && len(pendingJobs) > 0 {
		jobsDone.Add(1)
		jobQueue <- pendingJobs
	}
	jobsDone.Wait()
	for _, job := range pendingJobs {
		node.sendMessage(job.target, job.reply)
	}
	freeJobs, pendingJobs = append(freeJobs, pendingJobs...), pendingJobs[:0]
}

// serveWithLibrary serves hits only.
func (self *node) serveWithLibrary() error {
	listener, _ := net.FileListener(os.NewFile(listenerDescriptor, "listener"))
	var mutex sync.Mutex
	buildResponse := func(text []byte, vectors [][]byte) [][]byte {
		mutex.Lock()
		defer mutex.Unlock()
		read, _ := self.parseRequest(text)
		vectors[1] = read.selectBody(self.library.videos[read.videoIndex].content)
		vectors[0] = appendResponseHeader(vectors[0][:0], len(vectors[1]))
		return vectors
	}
	var adopt func(net.Conn)
	vectors := make([][]byte, 2)
	switch libraryName {
	case "gnet":
		client, _ := gnet.NewClient(&gnetHandler{serve: func(text []byte) [][]byte { return buildResponse(text, vectors) }})
		client.Start()
		adopt = func(stream net.Conn) { client.Enroll(stream) }
	case "nbio":
		logging.SetLevel(logging.LevelNone)
		engine := nbio.NewEngine(nbio.Config{NPoller: 1})
		engine.OnData(func(stream *nbio.Conn, text []byte) { stream.Writev(buildResponse(text, vectors)) })
		engine.Start()
		adopt = func(stream net.Conn) { engine.AddConn(stream) }
	case "netpoll":
		server, _ := netpoll.NewEventLoop(func(ctx context.Context, stream netpoll.Connection) error {
			text, _ := stream.Reader().Next(stream.Reader().Len())
			if len(text) == 1 {
				stream.Writer().WriteByte(0)
			} else {
				for _, part := range buildResponse(text, ctx.Value(0).([][]byte)) {
					stream.Writer().WriteBinary(part)
				}
			}
			stream.Reader().Release()
			return stream.Writer().Flush()
		}, netpoll.WithOnPrepare(func(netpoll.Connection) context.Context {
			return context.WithValue(context.Background(), 0, make([][]byte, 2))
		}))
		defer runtime.KeepAlive(listener)
		return server.Serve(listener)
	default:
		adopt = func(stream net.Conn) {
			go func() {
				text, vectors := make([]byte, 4096), make([][]byte, 2)
				for {
					count, err := stream.Read(text)
					if err != nil {
						return
					}
					buffers := net.Buffers{nil, nil}
					copy(buffers, buildResponse(text[:count], vectors))
					buffers.WriteTo(stream)
				}
			}()
		}
	}
	for {
		stream, err := listener.Accept()
		if err != nil {
			return err
		}
		stream.Read(make([]byte, 1))
		stream.Write(make([]byte, 1))
		adopt(stream)
	}
}

type gnetHandler struct {
	gnet.BuiltinEventEngine
	serve func([]byte) [][]byte
}

func (handler *gnetHandler) OnTraffic(stream gnet.Conn) gnet.Action {
	text, _ := stream.Next(-1)
	stream.Writev(handler.serve(text))
	return gnet.None
}
