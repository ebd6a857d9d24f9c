package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// pausedChanges is a server whose changes wait before they begin, as in the socket of a paused node.
type pausedChanges struct {
	*fixture
	register *memoryRegister
	requests []string
	arrived  chan struct{}
	resumed  chan struct{}
}

func startPausedChanges(t *testing.T, start func(*testing.T, Options) *fixture) pausedChanges {
	paused := pausedChanges{
		register: &memoryRegister{records: map[videoid.ID]visibility.Record{}}, arrived: make(chan struct{}), resumed: make(chan struct{}),
	}
	paused.fixture = start(t, Options{Visibility: paused.register, DeleteRetention: time.Minute, IsDeleteToken: func(string) bool {
		paused.arrived <- struct{}{}
		<-paused.resumed
		return true
	}})
	path, _ := paused.addVideo(10)
	body := fmt.Sprintf(`{"ids":[%q]}`, strings.TrimPrefix(path, videoPathPrefix))
	paused.requests = []string{
		formatRequest(http.MethodDelete, path, adminAuthorization),
		formatRequest(http.MethodPut, path+blockSuffix, adminAuthorization),
		formatRequest(http.MethodDelete, path+blockSuffix, adminAuthorization),
		formatRequest(http.MethodPost, path+restoreSuffix, adminAuthorization),
		formatRequest(http.MethodPost, restoresPath, adminAuthorization, fmt.Sprint("Content-Length: ", len(body))) + body,
	}
	return paused
}

func (paused pausedChanges) resumeChanges() {
	time.Sleep(200 * time.Millisecond) // A busy kernel may defer the delivery of a FIN.
	close(paused.resumed)
}

// HAProxy closes the connection to a hung node, and repeats the request on another one. Its client sees only one 204.
func TestChangeDoesNotBeginAfterItsClientHasClosed(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T, Options) *fixture{"TCP": startFixture, "TLS": startTLSFixture} {
		t.Run(name, func(t *testing.T) {
			paused := startPausedChanges(t, start)
			for _, request := range paused.requests {
				stream := paused.dialStream(request)
				<-paused.arrived
				testsupport.RequireSuccess(t, stream.Close())
			}
			paused.resumeChanges()
			testsupport.RequireSuccess(t, paused.server.Shutdown(t.Context())) // It waits for the handlers.
			for _, record := range paused.register.records {
				t.Errorf("changeCount=%d abandoned requests took effect", record.AcceptedBallot)
			}
		})
	}
}

func TestChangeSurvivesAHalfClose(t *testing.T) {
	t.Parallel()
	paused := startPausedChanges(t, startFixture)
	var clients []*rawClient
	for _, request := range paused.requests {
		client := paused.dialRaw(request)
		<-paused.arrived
		testsupport.RequireSuccess(t, client.CloseWrite())
		clients = append(clients, client)
	}
	paused.resumeChanges()
	for _, client := range clients[:len(clients)-1] {
		expectStatus(t, client.readReply(http.MethodDelete), http.StatusNoContent)
	}
	expectStatus(t, clients[len(clients)-1].readReply(http.MethodPost), http.StatusOK)
}
