package loadgen

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

var (
	errRefused   = errors.New("refused before the body")
	errTruncated = errors.New("truncated after the header")
)

// videoTransfer is the state of one download or upload, over all its attempts.
type videoTransfer struct {
	video         *Video
	sizeBytes     int64
	startTime     time.Time
	receivedBytes int64
	startLatency  time.Duration // until latencyBytes were received, or the upload was acknowledged
	bytesByWindow map[int]int64
	wasTruncated  bool
}

// attemptFunction sends one request of transfer.
type attemptFunction func(ctx context.Context, nodeURL string, transfer *videoTransfer) error

func (run *saturationRun) recordProgress(transfer *videoTransfer, byteCount int64) {
	transfer.receivedBytes += byteCount
	transfer.bytesByWindow[run.recorder.getWindowIndex(time.Now())] += byteCount
	if transfer.startLatency == 0 && transfer.receivedBytes >= min(transfer.sizeBytes, latencyBytes) {
		transfer.startLatency = time.Since(transfer.startTime)
	}
}

// downloadVideo requests and verifies the bytes that transfer lacks.
func (run *saturationRun) downloadVideo(ctx context.Context, nodeURL string, transfer *videoTransfer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, string(coralreelProtocol{}.AppendReadPath([]byte(nodeURL), transfer.video)), nil)
	if err != nil {
		return err
	}
	if transfer.receivedBytes > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", transfer.receivedBytes))
	}
	response, err := run.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return readFailure(response, false)
	}
	if expectedBytes := transfer.sizeBytes - transfer.receivedBytes; response.ContentLength != expectedBytes {
		return fmt.Errorf("%w: videoIndex=%#x contentLength=%d expectedContentLength=%d", errWrongBytes, transfer.video.Index, response.ContentLength, expectedBytes)
	}
	for memory := newBuffers(SizeReal); transfer.receivedBytes < transfer.sizeBytes; {
		byteCount, err := io.ReadAtLeast(response.Body, memory.transfer, 1)
		if err != nil && ctx.Err() != nil {
			return fmt.Errorf("receivedBytes=%d sizeBytes=%d: %w", transfer.receivedBytes, transfer.sizeBytes, ctx.Err())
		} else if err != nil {
			return fmt.Errorf("%w: receivedBytes=%d sizeBytes=%d: %w", errTruncated, transfer.receivedBytes, transfer.sizeBytes, err)
		}
		if !run.content.isEqual(memory.transfer[:byteCount], transfer.video.Index, transfer.receivedBytes, memory.scratch) {
			return fmt.Errorf("%w: videoIndex=%#x offset=%d length=%d", errWrongBytes, transfer.video.Index, transfer.receivedBytes, byteCount)
		}
		run.recordProgress(transfer, int64(byteCount))
	}
	return nil
}

// uploadVideo sends the body only after "100 Continue", which shows whether a refusal came before the node read it.
func (run *saturationRun) uploadVideo(ctx context.Context, nodeURL string, transfer *videoTransfer) error {
	body := &contentReader{content: run.content, videoIndex: transfer.video.Index}
	method, path := coralreelProtocol{}.GetUploadRequest(transfer.video)
	request, err := http.NewRequestWithContext(ctx, method, nodeURL+path, io.LimitReader(body, transfer.sizeBytes))
	if err != nil {
		return err
	}
	request.ContentLength = transfer.sizeBytes
	request.Header = http.Header{"Authorization": {"Bearer " + run.Target.Token}, "Content-Type": {"video/mp4"}, "Expect": {"100-continue"}}
	response, err := run.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusCreated {
		return readFailure(response, body.offset.Load() > 0)
	}
	run.recordProgress(transfer, transfer.sizeBytes)
	return nil
}

func readFailure(response *http.Response, hasSentBody bool) error {
	detail, _ := io.ReadAll(io.LimitReader(response.Body, maxSmallBodyBytes)) // the status is the cause
	err := &statusError{status: response.StatusCode, body: string(detail)}
	if response.StatusCode == http.StatusServiceUnavailable && !hasSentBody {
		return fmt.Errorf("%w: %w", errRefused, err)
	}
	return err
}

// contentReader generates the bytes of a video, without an end.
type contentReader struct {
	content    *Content
	videoIndex uint64
	offset     atomic.Int64 // the transport may still call Read after the response
}

func (reader *contentReader) Read(buffer []byte) (int, error) {
	reader.content.Fill(buffer, reader.videoIndex, reader.offset.Add(int64(len(buffer)))-int64(len(buffer)))
	return len(buffer), nil
}
