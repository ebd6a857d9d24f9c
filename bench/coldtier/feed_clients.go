package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

// A slow viewer downloads at a rate between these two, and leaves after an exponentially distributed time.
const (
	minViewerBytesPerSecond = 1e6 / 8
	maxViewerBytesPerSecond = 4e6 / 8
	meanViewTime            = 4 * time.Second
)

// slowClient has the buffer and the segment size of a client on Ethernet, instead of the loopback defaults.
var slowClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: (&net.Dialer{
	Control: func(_, _ string, connection syscall.RawConn) (err error) {
		controlErr := connection.Control(func(descriptor uintptr) {
			err = errors.Join(unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, 64<<10),
				unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1400))
		})
		return errors.Join(err, controlErr)
	},
}).DialContext}}

// resultList is safe for concurrent use.
type resultList struct {
	mutex   sync.Mutex
	results []viewResult
}

func (list *resultList) addResult(result viewResult) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	list.results = append(list.results, result)
}

// fetchRouter returns the routes that lead to nodes. The first endpoint of a video has its head.
func fetchRouter(url string, nodes []devcluster.NodeState) (routing.Router, error) {
	response, err := viewClient.Get(url + routing.Path)
	if err != nil {
		return routing.Router{}, err
	}
	defer response.Body.Close()
	var routes routing.Table
	var urls []string
	for _, node := range nodes {
		urls = append(urls, node.URL)
	}
	err = json.NewDecoder(response.Body).Decode(&routes)
	return routing.NewRouter(routes, urls), err
}

// measureSlowViewers requests whole videos, reads them at a player's rate, and disconnects.
func measureSlowViewers(ctx context.Context, c *cluster) (rows table, err error) {
	if err := c.runCLI(ctx, "cluster", "set", "cache.memory_bytes=256MiB", "--yes"); err != nil {
		return nil, err
	}
	var delays resultList
	cost, err := c.measureReads(ctx, c.viewsPerSecond, c.duration, false, func(urls []string, content *loadgen.Content, video loadgen.Video) (viewResult, int64) {
		bytesPerSecond := minViewerBytesPerSecond + rand.Float64()*(maxViewerBytesPerSecond-minViewerBytesPerSecond)
		watchedBytes := min(int64(bytesPerSecond*min(rand.ExpFloat64(), 4)*meanViewTime.Seconds())+1, video.ID.GetSizeBytes())
		startedAt := time.Now()
		response, err := slowClient.Get(urls[rand.N(len(urls))] + "/v1/videos/" + video.ID.String())
		if err != nil {
			return viewResult{err: err}, 0
		}
		defer response.Body.Close()
		result := viewResult{firstChunkLatency: time.Since(startedAt)}
		var delay time.Duration
		delay, result.err = playBody(response.Body, content, video, watchedBytes, bytesPerSecond)
		delays.addResult(viewResult{firstChunkLatency: delay})
		return result, watchedBytes
	})
	rows.addRow("views; watched MB per view", "%d; %.2f", len(cost.views), cost.takenBytes/float64(len(cost.views))/1e6)
	rows.addRow("cross-region bytes per watched byte", "%.2f", cost.getIncrease("cross_region_sent_bytes_total")/cost.takenBytes)
	milliseconds := listFirstChunkMilliseconds(delays.results)
	rows.addRow("longest wait of a view after its header: p50; p99 (ms)", "%.0f; %.0f", getQuantile(milliseconds, 0.5), getQuantile(milliseconds, 0.99))
	return rows, err
}

// playBody reads and compares watchedBytes at the given rate. It returns the longest time for which a read has blocked.
func playBody(body io.Reader, content *loadgen.Content, video loadgen.Video, watchedBytes int64, bytesPerSecond float64) (longestWait time.Duration, err error) {
	const stepBytes = 16 << 10
	actual, expected, startedAt := make([]byte, stepBytes), make([]byte, stepBytes), time.Now()
	for offset := int64(0); offset < watchedBytes; offset += stepBytes {
		time.Sleep(time.Until(startedAt.Add(time.Duration(float64(offset) / bytesPerSecond * float64(time.Second)))))
		sizeBytes, readAt := min(stepBytes, watchedBytes-offset), time.Now()
		if _, err := io.ReadFull(body, actual[:sizeBytes]); err != nil {
			return longestWait, err
		}
		longestWait = max(longestWait, time.Since(readAt))
		if content.Fill(expected[:sizeBytes], video.Index, offset); !slices.Equal(actual[:sizeBytes], expected[:sizeBytes]) {
			return longestWait, errors.New("a slow viewer got wrong bytes or an error")
		}
	}
	return longestWait, nil
}
