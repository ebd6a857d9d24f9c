package demo

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/client"
)

const (
	minVideoBytes          = 2_000_000
	maxVideoBytes          = 4_000_000
	maxConcurrentTransfers = 4
)

// video is an upload whose incompressible content is a function of its seed.
type video struct {
	id        string
	seed      uint64
	sizeBytes int64
}

func newVideo(seed uint64) video {
	if seed == 0 {
		return video{sizeBytes: viralVideoBytes}
	}
	return video{seed: seed, sizeBytes: minVideoBytes + rand.New(rand.NewPCG(seed, 0)).Int64N(maxVideoBytes-minVideoBytes)}
}

func (v video) generateContent() []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], v.seed)
	content := make([]byte, v.sizeBytes)
	_, _ = rand.NewChaCha8(key).Read(content) // It never fails.
	return content
}

// readAndCompare returns the time from startTime to the first verified chunk.
func (v video) readAndCompare(ctx context.Context, nodeClient *client.Client, startTime time.Time) (time.Duration, error) {
	reader, err := nodeClient.Open(ctx, v.id)
	if err != nil {
		return 0, fmt.Errorf("read video %d: %w", v.seed, err)
	}
	defer reader.Close()
	latency := time.Since(startTime)
	return latency, v.compareContent(reader)
}

func (v video) compareContent(reader io.Reader) error {
	actual := bytes.NewBuffer(make([]byte, 0, v.sizeBytes))
	if _, err := io.Copy(actual, reader); err != nil {
		return fmt.Errorf("read video %d: %w", v.seed, err)
	}
	if !bytes.Equal(actual.Bytes(), v.generateContent()) {
		return fmt.Errorf("video %d differs from its upload: actualBytes=%d expectedBytes=%d", v.seed, actual.Len(), v.sizeBytes)
	}
	return nil
}

// uploadVideos appends count videos to r.videos, sending each through the next of clients.
func (r *runner) uploadVideos(ctx context.Context, clients []*client.Client, count int) error {
	videos := make([]video, count)
	latencies, err := measureTransfers(ctx, count, func(ctx context.Context, index int) (time.Duration, error) {
		videos[index] = newVideo(uint64(len(r.videos) + index))
		content, startTime := videos[index].generateContent(), time.Now()
		uploaded, err := clients[index%len(clients)].Upload(ctx, bytes.NewReader(content), client.UploadOptions{})
		videos[index].id = uploaded.ID
		return time.Since(startTime), err
	})
	if err != nil {
		return err
	}
	r.videos = append(r.videos, videos...)
	r.printResult("uploaded %d videos (%s): durable in %s", count, formatBytes(sumSizeBytes(videos)), formatLatencies(latencies))
	return nil
}

// readVideos reads and compares each video through the next of clients.
func (r *runner) readVideos(ctx context.Context, clients []*client.Client, videos []video) ([]time.Duration, error) {
	r.readCount += len(videos)
	r.readBytes += sumSizeBytes(videos)
	return measureTransfers(ctx, len(videos), func(ctx context.Context, index int) (time.Duration, error) {
		// Counting from the end avoids the node that took the upload.
		return videos[index].readAndCompare(ctx, clients[len(clients)-1-index%len(clients)], time.Now())
	})
}

func measureTransfers(ctx context.Context, count int,
	transfer func(ctx context.Context, index int) (time.Duration, error)) ([]time.Duration, error) {
	latencies := make([]time.Duration, count)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentTransfers)
	for index := range count {
		group.Go(func() (err error) {
			latencies[index], err = transfer(ctx, index)
			return err
		})
	}
	return latencies, group.Wait()
}

func sumSizeBytes(videos []video) (totalBytes int64) {
	for _, v := range videos {
		totalBytes += v.sizeBytes
	}
	return totalBytes
}

func formatBytes(sizeBytes int64) string { return humanize.Bytes(uint64(sizeBytes)) }

// formatLatencies gives the median and the 99th percentile, or the maximum of too few samples for that.
func formatLatencies(latencies []time.Duration) string {
	sorted := slices.Sorted(slices.Values(latencies))
	tailName, tail := "max", sorted[len(sorted)-1]
	if len(sorted) >= 1000 {
		tailName, tail = "p99", sorted[len(sorted)*99/100]
	}
	return fmt.Sprintf("%.1f ms (median), %.1f ms (%s)", sorted[len(sorted)/2].Seconds()*1000, tail.Seconds()*1000, tailName)
}
