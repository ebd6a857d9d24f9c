package rpc

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestInteractiveAnswerDoesNotEndBulkSilence(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{Handler: echoBody})
	client := cluster.startTransport("client", Options{})
	endsBulkSilence := func(class Class) bool {
		sentAt := time.Now()
		testsupport.RequireSuccess(t, Call(t.Context(), client, Request{Peer: "server", Method: 1, Class: class, Timeout: time.Minute}).Err)
		return client.GetPeer("server").GetBulkSilenceDuration() <= time.Since(sentAt)
	}
	if !endsBulkSilence(ClassInteractive) {
		t.Error("without a bulk connection, an interactive answer has not ended the silence")
	}
	if !endsBulkSilence(ClassBulk) {
		t.Error("a bulk answer has not ended the silence")
	}
	// A late pong on the bulk connection can end it once more.
	testsupport.WaitUntil(t, time.Minute, "the bulk connection stays silent", func() bool { return !endsBulkSilence(ClassInteractive) })
}
