//go:build external

package deploy

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// TestHotReadsSurviveACPUOverload shows an open bug: see journal/bugs/reads/overload-fails-hot-reads.md.
// Signals limit the node to about 1% of the time, so that the overload does not starve other tests.
func TestHotReadsSurviveACPUOverload(t *testing.T) {
	const periodCount, readsPerPeriod, readTimeout = 30, 20, 4 * time.Second
	cluster := testcluster.Deploy(t, testcluster.Options{HasTLS: true})
	video, node := cluster.Upload(testcluster.GenerateContent(8<<20)), cluster.Nodes[1]
	readVideo := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), readTimeout)
		defer cancel()
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+"/v1/videos/"+video.ID, nil)
		response, err := cluster.Client.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if _, err = io.Copy(io.Discard, response.Body); response.StatusCode != http.StatusOK {
			return fmt.Errorf("status=%d", response.StatusCode)
		}
		return err
	}
	testcluster.WaitUntil(t, "the node serves the video", readVideo)
	var reads errgroup.Group
	for range periodCount {
		node.SendSignal(syscall.SIGSTOP)
		for range readsPerPeriod {
			reads.Go(readVideo)
		}
		time.Sleep(198 * time.Millisecond)
		node.SendSignal(syscall.SIGCONT)
		time.Sleep(2 * time.Millisecond)
	}
	violation := reads.Wait()
	testcluster.WaitUntil(t, "the node recovers", readVideo)
	knownbug.ExpectRace(t, violation) // A node with very many cores keeps up.
}
