// Command harddisk mirrors a directory of disk images through FUSE, and delays each operation on an image as a hard
// disk would. Command coldtier puts loop devices and ext4 on top, so the file system and the page cache are real.
//
// The delays are off until a POST of /usage to the control socket. Each such request returns the usage of each image
// since the previous one. Its optional parameter slowdown is the factor by which the disks are slower from then on.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// imageDirectory is the root of the mount.
type imageDirectory struct {
	fs.Inode
	images    []*imageFile
	model     parameters
	hasDelays atomic.Bool
}

type imageFile struct {
	fs.Inode
	directory *imageDirectory
	backing   *os.File
	drive     drive
}

// OnAdd implements fs.NodeOnAdder.
func (directory *imageDirectory) OnAdd(ctx context.Context) {
	for _, image := range directory.images {
		directory.AddChild(filepath.Base(image.backing.Name()), directory.NewPersistentInode(ctx, image, fs.StableAttr{}), true)
	}
}

// ServeHTTP answers the control socket.
func (directory *imageDirectory) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	slowdown, err := strconv.ParseFloat(cmp.Or(request.FormValue("slowdown"), "1"), 64)
	if err != nil || !(slowdown > 0) {
		http.Error(writer, "slowdown must be a positive number", http.StatusBadRequest)
		return
	}
	directory.hasDelays.Store(true)
	response := map[string]map[string]usage{}
	for _, image := range directory.images {
		used := image.drive.takeUsages()
		image.drive.setParameters(parameters{time.Duration(float64(directory.model.accessTime) * slowdown), directory.model.bytesPerSecond / slowdown})
		response[filepath.Base(image.backing.Name())] = map[string]usage{"read": used[kindRead], "write": used[kindWrite], "flush": used[kindFlush]}
	}
	if err := json.NewEncoder(writer).Encode(response); err != nil {
		log.Print(err)
	}
}

// runOperation calls transfer within the modelled time, so that the copy adds nothing to it.
func (image *imageFile) runOperation(
	kind operationKind, data []byte, offset int64, transfer func([]byte, int64) (int, error),
) (int, syscall.Errno) {
	var completedAt time.Time
	if image.directory.hasDelays.Load() {
		completedAt = image.drive.submitOperation(time.Now(), kind, offset, int64(len(data)))
	}
	byteCount, err := transfer(data, offset)
	time.Sleep(time.Until(completedAt))
	return byteCount, fs.ToErrno(err)
}

// Getattr implements fs.NodeGetattrer.
func (image *imageFile) Getattr(_ context.Context, _ fs.FileHandle, output *fuse.AttrOut) syscall.Errno {
	info, err := image.backing.Stat()
	if err == nil {
		output.Attr = *fuse.ToAttr(info)
	}
	return fs.ToErrno(err)
}

// Open implements fs.NodeOpener. The image has no page cache of its own.
func (*imageFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, fs.OK
}

// Read implements fs.NodeReader.
func (image *imageFile) Read(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	byteCount, errno := image.runOperation(kindRead, data, offset, image.backing.ReadAt)
	return fuse.ReadResultData(data[:byteCount]), errno
}

// Write implements fs.NodeWriter.
func (image *imageFile) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	byteCount, errno := image.runOperation(kindWrite, data, offset, image.backing.WriteAt)
	return uint32(byteCount), errno
}

// Fsync implements fs.NodeFsyncer.
func (image *imageFile) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	_, errno := image.runOperation(kindFlush, nil, 0, func([]byte, int64) (int, error) { return 0, nil })
	return errno
}

// Allocate implements fs.NodeAllocater, so that a discard frees the image's memory. It takes no modelled time.
func (image *imageFile) Allocate(_ context.Context, _ fs.FileHandle, offset, sizeBytes uint64, mode uint32) syscall.Errno {
	return fs.ToErrno(syscall.Fallocate(int(image.backing.Fd()), mode, int64(offset), int64(sizeBytes)))
}

func serveImages(paths []string, mountPath, socketPath string, model parameters) error {
	directory := &imageDirectory{model: model}
	for _, path := range paths {
		backing, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		directory.images = append(directory.images, &imageFile{directory: directory, backing: backing, drive: drive{parameters: model}})
	}
	options := fuse.MountOptions{DirectMountStrict: true, DisableSplice: true, MaxWrite: 1 << 20, MaxBackground: 1 << 12}
	if _, err := fs.Mount(mountPath, directory, &fs.Options{MountOptions: options}); err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(context.Background(), "unix", socketPath)
	if err != nil {
		return err
	}
	http.Handle("POST /usage", directory)
	return (&http.Server{ReadHeaderTimeout: time.Minute}).Serve(listener)
}

func main() {
	var model parameters
	flag.DurationVar(&model.accessTime, "access-time", 8*time.Millisecond, "cost of a non-sequential operation, or of a flush")
	flag.Float64Var(&model.bytesPerSecond, "bytes-per-second", 200e6, "transfer rate")
	mountPath := flag.String("mount", "", "`directory` in which the images appear")
	socketPath := flag.String("socket", "", "`path` of the control socket")
	flag.Parse()
	if *mountPath == "" || *socketPath == "" || flag.NArg() == 0 || model.bytesPerSecond <= 0 {
		log.Fatal("usage: harddisk -mount DIRECTORY -socket PATH [-access-time DURATION] [-bytes-per-second RATE] IMAGE...")
	}
	log.Fatal(serveImages(flag.Args(), *mountPath, *socketPath, model))
}
