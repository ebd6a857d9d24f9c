package extents

import (
	"cmp"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"sync"
	"sync/atomic"
)

var (
	errSpoolFull    = errors.New("spool_bytes is exhausted")
	errSpoolCorrupt = errors.New("a temporary file in TMPDIR returned other bytes than were written")
)

// spool bounds the temporary files of all extents in transfer.
type spool struct {
	capacityBytes int64
	usedBytes     atomic.Int64
	createFile    func() (spoolFile, error)
}

type spoolFile interface {
	io.WriteCloser
	io.ReaderAt
}

// createUnlinkedFile returns a file that ends with the process.
func createUnlinkedFile() (spoolFile, error) {
	file, err := os.CreateTemp("", "coralreel-s3-")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

// allowsBacklog keeps half of the capacity for the copies of other uploads.
func (s *spool) allowsBacklog() bool { return s.usedBytes.Load() <= s.capacityBytes/2 }

// spooledPipe passes an extent from one writer to its upload through a temporary file. So the upload can be repeated
// on another node, and the writer can start the next extent while this one is in transfer.
//
// If the file cannot grow, the rest of the stream bypasses it. The file is deleted as soon as it has been read, so that
// other copies can be completed.
type spooledPipe struct {
	spool      *spool
	hasStarted atomic.Bool

	mutex   sync.Mutex
	changed sync.Cond
	// file has the first copiedBytes of the stream, of which readBytes were read.
	file        spoolFile
	copiedBytes int64
	readBytes   int64
	// bypassing is the unread part of a blocked Write. It is empty unless copyErr is set.
	bypassing []byte
	checksum  uint32 // the CRC-32 of the written bytes
	copyErr   error
	writerErr error // io.EOF after a complete extent
	readerErr error
}

func newSpooledPipe(s *spool) *spooledPipe {
	p := &spooledPipe{spool: s}
	p.changed.L = &p.mutex
	p.file, p.copyErr = s.createFile()
	return p
}

func (p *spooledPipe) unlockAndSignal() {
	p.mutex.Unlock()
	p.changed.Broadcast()
}

func (p *spooledPipe) hasUnreadBytes() bool {
	return p.readBytes < p.copiedBytes || len(p.bypassing) > 0
}

// Write waits for the reader only if the spool is more than half full, or the copy has failed.
func (p *spooledPipe) Write(data []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.checksum = crc32.Update(p.checksum, crc32.IEEETable, data)
	if p.copyErr == nil {
		p.copyErr = p.appendToCopy(data)
	}
	if p.copyErr != nil {
		p.bypassing = data
	}
	p.changed.Broadcast()
	for p.readerErr == nil && p.hasUnreadBytes() && (p.copyErr != nil || !p.spool.allowsBacklog()) {
		p.changed.Wait()
	}
	p.bypassing = nil
	if p.readerErr != nil {
		return 0, p.readerErr
	}
	return len(data), nil
}

func (p *spooledPipe) appendToCopy(data []byte) error {
	sizeBytes := int64(len(data))
	usedBytes := p.spool.usedBytes.Add(sizeBytes)
	err := errSpoolFull
	if usedBytes <= p.spool.capacityBytes {
		_, err = p.file.Write(data)
	}
	if err != nil {
		p.spool.usedBytes.Add(-sizeBytes)
		return err
	}
	p.copiedBytes += sizeBytes
	return nil
}

// Read returns a failure of the writer at once, and io.EOF only after the whole extent.
func (p *spooledPipe) Read(buffer []byte) (byteCount int, err error) {
	p.hasStarted.Store(true)
	p.mutex.Lock()
	defer p.unlockAndSignal()
	for p.writerErr == nil && p.readerErr == nil && !p.hasUnreadBytes() {
		p.changed.Wait()
	}
	switch {
	case p.readerErr != nil:
		return 0, p.readerErr
	case !p.hasUnreadBytes() || p.writerErr != nil && p.writerErr != io.EOF: //nolint:errorlint // Only closeWriter sets io.EOF.
		return 0, p.writerErr
	case p.readBytes < p.copiedBytes:
		unread := io.NewSectionReader(p.file, p.readBytes, p.copiedBytes-p.readBytes)
		byteCount, err = unread.Read(buffer)
		p.readBytes += int64(byteCount)
	default:
		p.closeFile()
		byteCount = copy(buffer, p.bypassing)
		p.bypassing = p.bypassing[byteCount:]
	}
	return byteCount, err
}

// closeWriter ends the stream. An error aborts the upload, so the node publishes nothing.
func (p *spooledPipe) closeWriter(err error) {
	p.mutex.Lock()
	defer p.unlockAndSignal()
	p.writerErr = cmp.Or(err, io.EOF)
}

// closeReader deletes the copy, and fails every later Read and Write.
func (p *spooledPipe) closeReader(err error) {
	p.mutex.Lock()
	defer p.unlockAndSignal()
	p.readerErr = cmp.Or(p.readerErr, err, io.ErrClosedPipe)
	p.copyErr = cmp.Or(p.copyErr, p.readerErr)
	p.closeFile()
}

func (p *spooledPipe) closeFile() {
	if p.file != nil {
		_ = p.file.Close() // It has no data that is still needed.
	}
	p.spool.usedBytes.Add(-p.copiedBytes)
	p.file, p.copiedBytes, p.readBytes = nil, 0, 0
}

func (p *spooledPipe) getCopy() (*io.SectionReader, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return io.NewSectionReader(p.file, 0, p.copiedBytes), p.copyErr
}

// waitForCopy discards the rest of the stream, and returns the whole extent. It does not wait for a failed copy.
func (p *spooledPipe) waitForCopy() (io.ReadSeeker, error) {
	if _, err := p.getCopy(); err != nil {
		return nil, err
	}
	_, streamErr := io.Copy(io.Discard, p)
	extent, err := p.getCopy()
	if err := cmp.Or(streamErr, err); err != nil {
		return nil, err
	}
	if _, err := io.Copy(io.Discard, &verifyingReader{pipe: p, source: extent}); err != nil {
		return nil, err
	}
	return p.getCopy()
}

// verifyingReader returns errSpoolCorrupt instead of io.EOF unless source has the bytes that were written to pipe.
// The client's checksum ends before the file, and the video's ID starts after it.
type verifyingReader struct {
	pipe     *spooledPipe
	source   io.Reader
	checksum uint32
}

func (r *verifyingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	r.checksum = crc32.Update(r.checksum, crc32.IEEETable, buffer[:byteCount])
	if err != io.EOF {
		return byteCount, err
	}
	r.pipe.mutex.Lock()
	defer r.pipe.mutex.Unlock()
	if r.checksum != r.pipe.checksum {
		return 0, errSpoolCorrupt
	}
	return byteCount, io.EOF
}
