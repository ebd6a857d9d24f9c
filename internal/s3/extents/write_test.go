package extents

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/testutil/clienttest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

const testExtentBytes = 2 << 20

// uploadFixture is a transport without sockets, whose uploads read nothing until resumed is closed.
type uploadFixture struct {
	*testing.T
	store        *Store
	cluster      *clienttest.Cluster
	log          bytes.Buffer
	resumed      chan struct{}
	startedCount atomic.Int32
	deletedCount atomic.Int32
}

func runWithUploads(t *testing.T, spoolBytes int64, runTest func(*uploadFixture)) {
	cluster := clienttest.Start(t, 1)
	synctest.Test(t, func(t *testing.T) {
		f := &uploadFixture{T: t, cluster: cluster, resumed: make(chan struct{})}
		storeClient, err := client.New(client.Options{
			Endpoints: []string{"http://node.invalid"}, Transport: f, StallTimeout: time.Hour,
		})
		testsupport.RequireSuccess(t, err)
		f.store, err = NewStore(Options{
			Client: storeClient, ExtentBytes: testExtentBytes, SpoolBytes: spoolBytes,
			Logger: slog.New(slog.NewTextHandler(&f.log, nil)),
		})
		testsupport.RequireSuccess(t, err)
		defer f.store.Close()
		runTest(f)
		synctest.Wait()
		if usedBytes := f.store.spool.usedBytes.Load(); usedBytes != 0 {
			t.Errorf("the spool still has usedBytes=%d", usedBytes)
		}
	})
}

func (f *uploadFixture) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	if request.Method == http.MethodDelete {
		f.deletedCount.Add(1)
	}
	if request.Method == http.MethodPost {
		f.startedCount.Add(1)
		<-f.resumed
		content, err := io.ReadAll(request.Body)
		if err != nil {
			return nil, err
		}
		recorder.WriteHeader(http.StatusCreated)
		fmt.Fprintf(recorder, `{"id": %q}`, f.cluster.AddVideo(content, videoid.ContentTypeS3Extent))
	}
	return recorder.Result(), nil
}

func (f *uploadFixture) checkUpload(sizeBytes int) {
	_, expected := videotest.GenerateVideo(uint64(sizeBytes), 0, sizeBytes)
	extents, err := f.store.WriteBody(bytes.NewReader(expected), false)
	var actual []byte
	for _, extent := range extents {
		actual = append(actual, f.cluster.GetContent(extent.VideoID)...)
	}
	if err != nil || !bytes.Equal(actual, expected) {
		f.Errorf("sizeBytes=%d storedBytes=%d: wrong content, err=%v", sizeBytes, len(actual), err)
	}
}

func TestExtentsAreUploadedConcurrentlyWithinHalfOfTheSpool(t *testing.T) {
	for spoolBytes, expectedCount := range map[int64]int32{0: 1, 3 * testExtentBytes: 2, 1 << 30: concurrentExtentCount} {
		runWithUploads(t, spoolBytes, func(f *uploadFixture) {
			go f.checkUpload(5*testExtentBytes + 1)
			synctest.Wait()
			if actualCount := f.startedCount.Load(); actualCount != expectedCount {
				f.Errorf("spoolBytes=%d: actualCount=%d expectedCount=%d", spoolBytes, actualCount, expectedCount)
			}
			close(f.resumed)
		})
	}
}

func TestBodiesAtTheBoundsOfBuffers(t *testing.T) {
	runWithUploads(t, 1<<30, func(f *uploadFixture) {
		close(f.resumed)
		for _, sizeBytes := range []int{initialBufferBytes, bufferBytes / bufferGrowthFactor, bufferBytes, testExtentBytes} {
			for difference := -1; difference <= 1; difference++ {
				f.checkUpload(sizeBytes + difference)
			}
		}
	})
}

func TestFailedBodyPublishesNoIncompleteExtent(t *testing.T) {
	runWithUploads(t, 1<<30, func(f *uploadFixture) {
		time.AfterFunc(time.Second, func() { close(f.resumed) })
		body := io.MultiReader(bytes.NewReader(make([]byte, bufferBytes+1)), iotest.ErrReader(io.ErrUnexpectedEOF))
		_, err := f.store.WriteBody(body, false)
		if !errors.Is(err, io.ErrUnexpectedEOF) || len(f.cluster.ListIDs()) != 0 {
			f.Errorf("err=%v videoIDs=%v", err, f.cluster.ListIDs())
		}
	})
}

// faultyFile is on a disk with freeBytes. With isCorrupt, it changes a bit of each read.
type faultyFile struct {
	spoolFile
	freeBytes int
	isCorrupt bool
}

func (file *faultyFile) Write(data []byte) (int, error) {
	byteCount, err := file.spoolFile.Write(data[:min(len(data), file.freeBytes)])
	file.freeBytes -= byteCount
	if byteCount < len(data) {
		err = syscall.ENOSPC
	}
	return byteCount, err
}

func (file *faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := file.spoolFile.ReadAt(buffer, offset)
	if file.isCorrupt {
		buffer[0] ^= 1
	}
	return byteCount, err
}

func (f *uploadFixture) setFaultyDisk(freeBytes int, isCorrupt bool) {
	f.store.spool.createFile = func() (spoolFile, error) {
		if freeBytes == 0 {
			return nil, syscall.ENOSPC
		}
		file, err := createUnlinkedFile()
		return &faultyFile{file, freeBytes, isCorrupt}, err
	}
}

func TestUploadSucceedsAndWarnsWithAFullDisk(t *testing.T) {
	for _, freeBytes := range []int{0, 1000, bufferBytes + 300_000} {
		runWithUploads(t, 1<<30, func(f *uploadFixture) {
			close(f.resumed)
			f.setFaultyDisk(freeBytes, false)
			f.checkUpload(2 * testExtentBytes)
			if !strings.Contains(f.log.String(), syscall.ENOSPC.Error()) {
				f.Errorf("freeBytes=%d: log=%q", freeBytes, &f.log)
			}
		})
	}
}

func TestCorruptSpoolStoresNothing(t *testing.T) {
	runWithUploads(t, 1<<30, func(f *uploadFixture) {
		close(f.resumed)
		f.setFaultyDisk(1<<30, true)
		_, err := f.store.WriteBody(bytes.NewReader(make([]byte, testExtentBytes)), false)
		if !errors.Is(err, errSpoolCorrupt) || len(f.cluster.ListIDs()) != 0 {
			f.Errorf("err=%v videoIDs=%v", err, f.cluster.ListIDs())
		}
	})
}

func TestUploadAboveTheLimitWaitsUntilItsTimeout(t *testing.T) {
	runWithUploads(t, 0, func(f *uploadFixture) {
		f.store.uploads = semaphore.NewWeighted(1)
		go f.checkUpload(9000)
		synctest.Wait()
		if _, err := f.store.WriteBody(http.NoBody, false); !errors.Is(err, ErrBusy) {
			f.Errorf("err=%v", err)
		}
		time.AfterFunc(uploadQueueTimeout/2, func() { close(f.resumed) })
		f.checkUpload(9001)
	})
}

func TestFailedBodyLeavesItsExtentsOnlyWhileCollectionIsPaused(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		runWithUploads(t, 1<<30, func(f *uploadFixture) {
			close(f.resumed)
			f.store.isCollectionPaused = func() bool { return isPaused }
			body := io.MultiReader(bytes.NewReader(make([]byte, f.store.extentBytes+1)), readerFunc(func([]byte) (int, error) {
				time.Sleep(time.Second) // The first extent is stored meanwhile.
				return 0, io.ErrUnexpectedEOF
			}))
			if _, err := f.store.WriteBody(body, false); !errors.Is(err, io.ErrUnexpectedEOF) || (f.deletedCount.Load() == 0) != isPaused {
				f.Errorf("isPaused=%t err=%v deletedCount=%d", isPaused, err, f.deletedCount.Load())
			}
		})
	}
}

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }
