package simulation

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/resumable"
	"github.com/coralreel/coralreel/internal/api/resumable/resumabletest"
	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// callbackReceiver answers each callback with statusCode, without a socket.
type callbackReceiver struct{ statusCode atomic.Int32 }

func (receiver *callbackReceiver) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: int(receiver.statusCode.Load()), Body: http.NoBody}, nil
}

func TestRemovalWaitsForResumableUploadAndItsCallback(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		keeper, receiver, key := cluster.getSpareNode(1), &callbackReceiver{}, resumable.NewKey()
		receiver.statusCode.Store(http.StatusBadGateway)
		service := resumable.Start(resumable.Options{
			Cluster: cluster.getProcess(keeper).dataPath, Registerer: cluster.getProcess(keeper).metrics,
			Disks: resumabletest.NewDisk(), Lifetime: time.Hour, MaxBytes: 1 << 20, MaxCount: 1,
			ChooseMediaType: func(string, *bufio.Reader) (videoid.MediaType, error) { return videoid.MediaTypeUnknown, nil },
			CallbackURL:     "http://receiver.invalid/", CallbackTransport: receiver, GetCallbackKeys: func() []string { return []string{"key"} },
		})
		defer service.Close()
		expectCheck := func(removed *node, expectedText string) {
			t.Helper()
			running := cluster.getProcess(cluster.getSpareNode(0))
			if err := status.CheckRemoval(running.ctx, running.dataPath.Network.GetView, listNames(removed)); !strings.Contains(fmt.Sprint(err), expectedText) {
				t.Errorf("node=%s err=%v expectedText=%q", removed.name, err, expectedText)
			}
		}
		_, content := videotest.GenerateVideo(1, 0, smallVideoBytes)
		service.ServeStep(&wire.ResumableRequest{Step: wire.ResumableCreate, Key: key, SizeBytes: int64(len(content)), Reference: "clip"})
		expectCheck(keeper, "unfinishedUploadCount=1 pendingCallbackCount=0")
		expectCheck(cluster.getSpareNode(2), "<nil>")

		writer := service.ServeStep(&wire.ResumableRequest{Step: wire.ResumableBegin, Key: key}).Writer
		service.ServeStep(&wire.ResumableRequest{Step: wire.ResumableAppend, Key: key, Writer: writer, Pieces: [][]byte{content}})
		expectCheck(keeper, "unfinishedUploadCount=0 pendingCallbackCount=1")

		receiver.statusCode.Store(http.StatusNoContent)
		time.Sleep(time.Minute)
		expectCheck(keeper, "<nil>")
	})
}
