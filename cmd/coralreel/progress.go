package main

import (
	"io"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/coralreel/coralreel/internal/platform/commandline"
)

const progressInterval = 100 * time.Millisecond

func isTerminal(stream any) bool {
	file := commandline.GetFile(stream)
	return file != nil && term.IsTerminal(int(file.Fd()))
}

// transferProgress is a bar of transferred bytes. It is safe for concurrent use.
type transferProgress struct {
	mutex sync.Mutex
	bar   *progressbar.ProgressBar
}

// newTransferProgress returns a bar that is drawn only on a terminal, and never
// under --json. Errors in drawing it are ignored: they do not affect the transfer.
func newTransferProgress(output io.Writer, isJSON bool, description string, totalBytes int64) *transferProgress {
	if isJSON || !isTerminal(output) {
		output = io.Discard
	}
	return &transferProgress{bar: progressbar.NewOptions64(totalBytes,
		progressbar.OptionSetWriter(output),
		progressbar.OptionSetDescription(description),
		progressbar.OptionSetWidth(20),
		progressbar.OptionShowBytes(true),
		progressbar.OptionShowCount(),
		progressbar.OptionThrottle(progressInterval),
		progressbar.OptionSetRenderBlankState(true),
		progressbar.OptionClearOnFinish(),
	)}
}

func (progress *transferProgress) addBytes(byteCount int64) {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	_ = progress.bar.Add64(byteCount)
}

// Write counts data as transferred.
func (progress *transferProgress) Write(data []byte) (int, error) {
	progress.addBytes(int64(len(data)))
	return len(data), nil
}

// Close erases the bar. No transfer may be in progress.
func (progress *transferProgress) Close() { _ = progress.bar.Clear() }

// wrapOutput returns a writer for whole lines that erases the bar first, so that
// the two do not mix on a terminal.
func (progress *transferProgress) wrapOutput(output io.Writer) io.Writer {
	return progressOutput{progress, output}
}

type progressOutput struct {
	progress *transferProgress
	output   io.Writer
}

func (writer progressOutput) Write(line []byte) (int, error) {
	writer.progress.mutex.Lock()
	defer writer.progress.mutex.Unlock()
	_ = writer.progress.bar.Clear()
	return writer.output.Write(line)
}

// progressReader counts the bytes of a file once, however often a retry rereads them.
type progressReader struct {
	file                 io.ReadSeeker
	progress             *transferProgress
	offset, countedBytes int64
}

func (reader *progressReader) Read(buffer []byte) (int, error) {
	byteCount, err := reader.file.Read(buffer)
	if reader.offset += int64(byteCount); reader.offset > reader.countedBytes {
		reader.progress.addBytes(reader.offset - reader.countedBytes)
		reader.countedBytes = reader.offset
	}
	return byteCount, err
}

func (reader *progressReader) Seek(offset int64, whence int) (_ int64, err error) {
	reader.offset, err = reader.file.Seek(offset, whence)
	return reader.offset, err
}
