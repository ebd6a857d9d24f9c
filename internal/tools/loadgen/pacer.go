package loadgen

import (
	"errors"
	"os"
	"runtime"
)

const requestsPerYieldPerCore = 32

// pacer keeps the dispatcher from starving the responses when the generator runs out of CPU.
//
// The Go scheduler prefers runnable goroutines and timers to the network poller. A dispatcher with a
// backlog would therefore start thousands of requests before it read one response; each would need a
// new connection and suspect its node, and that work would grow the backlog. So after each batch the
// dispatcher blocks on a pipe, from which only the network poller can wake it. A backlog then waits in
// the schedule, where it costs nothing and still counts as latency. Servers have no effect on a pacer.
type pacer struct {
	reader, writer *os.File
	batchSize      int
	requestCount   int
}

func newPacer() (*pacer, error) {
	reader, writer, err := os.Pipe()
	return &pacer{reader: reader, writer: writer, batchSize: requestsPerYieldPerCore * runtime.GOMAXPROCS(0)}, err
}

// countRequest returns at once, except at the end of a batch.
func (p *pacer) countRequest() error {
	if p.requestCount++; p.requestCount%p.batchSize != 0 {
		return nil
	}
	go func() {
		if _, err := p.writer.Write([]byte{0}); err != nil {
			_ = p.writer.Close() // fails the read
		}
	}()
	_, err := p.reader.Read(make([]byte, 1))
	return err
}

func (p *pacer) closePipe() error { return errors.Join(p.reader.Close(), p.writer.Close()) }
