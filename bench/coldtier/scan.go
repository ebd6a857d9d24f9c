package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

// scanCounts counts the batch reads that have ended before their scan.
type scanCounts struct{ sizeBytes, refusedCount, failedCount atomic.Int64 }

// scanLibrary keeps -scans batch reads of whole cold videos in flight until ctx ends. Only wrong bytes are an error.
func (c *cluster) scanLibrary(ctx context.Context, counts *scanCounts) error {
	nodes, err := c.listNodes()
	if err != nil {
		return err
	}
	content := loadgen.NewContent(c.library.Seed, c.library.Size)
	var readCount atomic.Int64
	var readers errgroup.Group
	for range c.target.scanCount {
		readers.Go(func() error {
			for ctx.Err() == nil {
				video := c.library.Videos[int(readCount.Add(1))%len(c.library.Videos)]
				err := readRangeWithHeader(nodes[rand.N(len(nodes))].URL, http.Header{"Priority": {"u=7"}}, content, video, 0, video.ID.GetSizeBytes()).err
				switch {
				case errors.Is(err, errWrongBytes):
					return err
				case ctx.Err() != nil:
				case err == nil:
					counts.sizeBytes.Add(video.ID.GetSizeBytes())
				case errors.Is(err, errRefused):
					counts.refusedCount.Add(1)
					wait.Sleep(ctx, time.Second)
				default:
					counts.failedCount.Add(1)
				}
			}
			return nil
		})
	}
	return readers.Wait()
}
