package rpc

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
)

// pollYielder lets a large transfer give way to every goroutine whose socket is ready.
//
// The Go scheduler polls the network only when it has nothing to run, or every 10 ms, so a transfer
// that never blocks delays each small request of a busy process by that long. runtime.Gosched does
// not help, because the goroutine stays runnable. Waiting for a byte on a pipe does.
type pollYielder struct {
	mutex          sync.Mutex // serializes the transfers
	reader, writer *os.File   // opened by the first yield
	rawReader      syscall.RawConn
}

// yield returns after the scheduler has polled the network once.
func (yielder *pollYielder) yield() error {
	yielder.mutex.Lock()
	defer yielder.mutex.Unlock()
	if yielder.rawReader == nil {
		var err error
		if yielder.reader, yielder.writer, err = os.Pipe(); err == nil {
			yielder.rawReader, err = yielder.reader.SyscallConn()
		}
		if err != nil {
			return fmt.Errorf("open pipe: %w", err)
		}
	}
	var token [1]byte
	var writeErr error
	isWritten := false
	err := yielder.rawReader.Read(func(descriptor uintptr) bool {
		if isWritten {
			byteCount, _ := readNonblocking(descriptor, token[:])
			return byteCount == 1
		}
		// Written here and not before Read, which discards earlier events.
		_, writeErr = yielder.writer.Write(token[:])
		isWritten = true
		return writeErr != nil
	})
	return errors.Join(err, writeErr)
}

// close must follow the last yield.
func (yielder *pollYielder) close() error {
	yielder.mutex.Lock()
	defer yielder.mutex.Unlock()
	if yielder.rawReader == nil {
		return nil
	}
	yielder.rawReader = nil
	return errors.Join(yielder.reader.Close(), yielder.writer.Close())
}
