package etcdmember_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/control/controller/etcdmember"
	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

func TestWritesResumeAfterSpaceAlarm(t *testing.T) {
	_, bootstrap, options := provisionMember(t)
	member, err := etcdmember.Bootstrap(options, "test", bootstrap.Controllers[:1])
	requireSuccess(t, err)
	stopAtEnd(t, member)
	commitNextEpoch(t, member, bootstrap)
	requireSuccess(t, member.RaiseSpaceAlarm(t.Context()))
	if err := member.SwapMap(t.Context(), bootstrap.Epoch, membershiptest.AdvanceMap(bootstrap)); err == nil {
		t.Fatal("the alarm did not refuse a write")
	}
	requireSuccess(t, member.ClearSpaceAlarms(t.Context()))
	commitNextEpoch(t, member, bootstrap)
}

func TestPeerListenerAcceptsOnlyCurrentControllers(t *testing.T) {
	cluster, bootstrap, options := provisionMember(t)
	var isAdded atomic.Bool
	options.IsController = func(name string) bool { return name == "added" && isAdded.Load() }
	member, err := etcdmember.Bootstrap(options, "test", bootstrap.Controllers[:1])
	requireSuccess(t, err)
	stopAtEnd(t, member)
	credentials, err := secrets.LoadCredentials(cluster.GetControllerConfig("added").CredentialsDirectory)
	requireSuccess(t, err)
	client := http.Client{Transport: &http.Transport{TLSClientConfig: credentials.NewClientTLSConfig(options.Name), DisableKeepAlives: true}}
	for _, isController := range []bool{false, true, false} {
		isAdded.Store(isController)
		response, err := client.Get(bootstrap.Controllers[0].PeerURL + "/version")
		if err == nil {
			requireSuccess(t, response.Body.Close())
		}
		if (err == nil) != isController {
			t.Errorf("isController=%t err=%v", isController, err)
		}
	}
}

func TestMembersFollowOnlyTheStoredMap(t *testing.T) {
	cluster, bootstrap, options := provisionMember(t)
	member, err := etcdmember.Bootstrap(options, "test", bootstrap.Controllers[:1])
	requireSuccess(t, err)
	stopAtEnd(t, member)
	commitNextEpoch(t, member, bootstrap)
	leader, learner, observer := bootstrap.Controllers[0], bootstrap.Controllers[1], bootstrap.Controllers[2]
	_, err = member.Admit(t.Context(), learner)
	requireSuccess(t, err)
	expectPeerURLs := func(reconciledMap *clustermap.Map, expectedURLs ...string) {
		t.Helper()
		requireSuccess(t, member.ReconcileMembers(t.Context(), reconciledMap))
		admission, err := member.Admit(t.Context(), observer)
		slices.Sort(admission.PeerURLs)
		slices.Sort(expectedURLs)
		if err != nil || !slices.Equal(admission.PeerURLs, expectedURLs) {
			t.Errorf("peerURLs=%q expectedURLs=%q err=%v", admission.PeerURLs, expectedURLs, err)
		}
	}

	movedURL := "https://" + cluster.GetControllerConfig("moved").Controller.PeerListenAddress
	afterMove := membershiptest.AdvanceMap(bootstrap)
	afterMove.Controllers[1].PeerURL = movedURL
	expectPeerURLs(afterMove, leader.PeerURL, learner.PeerURL)
	requireSuccess(t, member.SwapMap(t.Context(), bootstrap.Epoch, afterMove))
	expectPeerURLs(afterMove, leader.PeerURL) // The former member ID is removed, so the moved controller must rejoin.
	_, err = member.Admit(t.Context(), afterMove.Controllers[1])
	requireSuccess(t, err)
	expectPeerURLs(afterMove, leader.PeerURL, movedURL)

	afterRemoval := membershiptest.AdvanceMap(afterMove)
	afterRemoval.Controllers = []clustermap.Controller{leader, observer}
	requireSuccess(t, member.SwapMap(t.Context(), afterMove.Epoch, afterRemoval))
	expectPeerURLs(afterRemoval, leader.PeerURL)
}

func TestDialAcceptsOnlyTheCertificateOfAController(t *testing.T) {
	cluster, bootstrap, options := provisionMember(t)
	for name, isAccepted := range map[string]bool{"east-0": false, cluster.Controllers[1]: true} {
		credentials, err := secrets.LoadCredentials(cluster.GetControllerConfig(name).CredentialsDirectory)
		requireSuccess(t, err)
		listener, err := tls.Listen("tcp", "127.0.0.1:0", credentials.NewServerTLSConfig())
		requireSuccess(t, err)
		founders := slices.Clone(bootstrap.Controllers[:2])
		founders[1].PeerURL, options.Directory = "https://"+listener.Addr().String(), t.TempDir()
		handshakeErrors := make(chan error, 1)
		go func() {
			connection, err := listener.Accept()
			if err == nil {
				err = connection.(*tls.Conn).Handshake()
				_ = connection.Close()
			}
			handshakeErrors <- errors.Join(err, listener.Close())
		}()
		member, err := etcdmember.Bootstrap(options, "test", founders)
		requireSuccess(t, err)
		stopMember := stopAtEnd(t, member)
		if err := <-handshakeErrors; (err == nil) != isAccepted {
			t.Errorf("name=%s isAccepted=%t err=%v", name, isAccepted, err)
		}
		stopMember()
	}
}

// A replacement that resumes from a copy of the directory has the same member ID and peer URL as this former process.
func TestMemberThatIsNotAtItsPeerURLDoesNotVote(t *testing.T) {
	cluster, bootstrap, options := provisionMember(t)
	founders := bootstrap.Controllers[:2]
	member, err := etcdmember.Bootstrap(options, "test", founders)
	requireSuccess(t, err)
	stopAtEnd(t, member)
	formerOptions := buildOptions(t, cluster, founders[1].Name, bootstrap.Controllers)
	formerOptions.ListenAddress = "127.0.0.1:0"
	former, err := etcdmember.Bootstrap(formerOptions, "test", founders)
	requireSuccess(t, err)
	stopAtEnd(t, former)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var violation error
	if _, err := member.ReadEpoch(ctx); err == nil {
		violation = errors.New("the quorum counts a process that does not answer at its peer URL")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestReadFailsOnceEtcdHasStoppedItself(t *testing.T) {
	_, bootstrap, options := provisionMember(t)
	member, err := etcdmember.Bootstrap(options, "test", bootstrap.Controllers[:1])
	requireSuccess(t, err)
	stopAtEnd(t, member)
	commitNextEpoch(t, member, bootstrap)
	member.StopServer()
	if _, err := member.ReadNewerMap(t.Context(), 0); err == nil {
		t.Error("a read of the closed database has succeeded")
	}
}
