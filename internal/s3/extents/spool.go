package extents

import (
	"errors"
	"io"
	"os"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

var errSpoolFull = errors.New("spool_bytes is exhausted")

// spooledPipe streams an extent to its upload, and keeps a copy in a temporary file, so that the upload can be repeated
// on another node. A failure of the copy matters only to that repetition.
type spooledPipe struct {
	source     *io.PipeReader
	sink       *io.PipeWriter
	hasStarted atomic.Bool

	// The writer owns these fields until it closes sink.
	budget        *semaphore.Weighted
	reservedBytes int64
	file          *os.File
	copyErr       error
}

func newSpooledPipe(budget *semaphore.Weighted) *spooledPipe {
	p := &spooledPipe{budget: budget}
	p.source, p.sink = io.Pipe()
	p.file, p.copyErr = os.CreateTemp("", "coralreel-s3-")
	if p.copyErr == nil {
		p.copyErr = os.Remove(p.file.Name()) // So the file ends with the process.
	}
	return p
}

func (p *spooledPipe) Read(buffer []byte) (int, error) {
	p.hasStarted.Store(true)
	return p.source.Read(buffer)
}

func (p *spooledPipe) Write(data []byte) (int, error) {
	switch {
	case p.copyErr != nil:
	case p.budget.TryAcquire(int64(len(data))):
		p.reservedBytes += int64(len(data))
		_, p.copyErr = p.file.Write(data)
	default:
		p.copyErr = errSpoolFull
	}
	return p.sink.Write(data)
}

// waitForCopy discards the rest of the stream, and returns the whole extent.
func (p *spooledPipe) waitForCopy() (io.ReadSeeker, error) {
	if _, err := io.Copy(io.Discard, p.source); err != nil {
		return nil, err
	}
	return io.NewSectionReader(p.file, 0, p.reservedBytes), p.copyErr
}

// deleteCopy must follow the last Write.
func (p *spooledPipe) deleteCopy() {
	_ = p.file.Close() // It has no data that is still needed, and may be nil.
	p.budget.Release(p.reservedBytes)
}
