package netsim

import (
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestBandwidthText(t *testing.T) {
	for text, expectedBandwidth := range map[string]Bandwidth{"200Mbit": 200e6, "1.5Gbit": 1.5e9, "1Mbit": 1e6, "unlimited": Unlimited} {
		actualBandwidth := Bandwidth(1)
		if err := actualBandwidth.Set(text); err != nil || actualBandwidth != expectedBandwidth || actualBandwidth.String() != text {
			t.Errorf("text=%q: err=%v actualBandwidth=%d actualText=%q", text, err, actualBandwidth, actualBandwidth.String())
		}
	}
	for _, text := range []string{"", "200", "200MB", "200mbit", "-5Mbit", "0Mbit", "999kbit", "9Ebit"} {
		if new(Bandwidth).Set(text) == nil {
			t.Errorf("text=%q: expected an error", text)
		}
	}
}

// The lower bound holds on any machine, however loaded.
func TestSimulatorsThatMapOneScheduleShareEachLink(t *testing.T) {
	const transferBytes, connectionsPerSimulator = 250_000, 2
	const expectedDuration = 400 * time.Millisecond // 4 transfers at 20 Mbit/s
	path := filepath.Join(t.TempDir(), "schedule")
	startTime := time.Now()
	var transfers sync.WaitGroup
	for range 2 {
		schedule, err := mapSchedule(path)
		testsupport.RequireSuccess(t, err)
		n := startNetworkWithSchedule(t, 0, schedule)
		n.simulator.SetBandwidth(20e6)
		for range connectionsPerSimulator {
			client, server := n.dialFrom(0), n.acceptConnection()
			transfers.Go(func() { _, _ = client.Write(make([]byte, transferBytes)) })
			transfers.Go(func() {
				if _, err := io.ReadFull(server, make([]byte, transferBytes)); err != nil {
					t.Error(err)
				}
			})
		}
	}
	transfers.Wait()
	if elapsed := time.Since(startTime); elapsed < expectedDuration {
		t.Errorf("elapsed=%s, expected at least %s", elapsed, expectedDuration)
	}
}

func TestFullLinkBlocksItsSenderAndStillCarriesOtherConnections(t *testing.T) {
	const maxAcceptedBytes = 1 << 20
	n := startNetwork(t, 0)
	client, server := n.dialFrom(0), n.acceptConnection()
	go func() { _, _ = io.Copy(io.Discard, server) }()
	n.simulator.SetBandwidth(1e6)
	testsupport.RequireSuccess(t, client.SetWriteBuffer(64<<10))
	testsupport.RequireSuccess(t, client.SetWriteDeadline(time.Now().Add(silencePeriod)))
	if acceptedBytes, err := client.Write(make([]byte, maxQueuedBytes)); !os.IsTimeout(err) || acceptedBytes > maxAcceptedBytes {
		t.Errorf("acceptedBytes=%d err=%v, expected a timeout within %d bytes", acceptedBytes, err, maxAcceptedBytes)
	}
	n.sendText(n.dialFrom(0), "other connection")
	n.expectText(n.acceptConnection(), "other connection")

	n.simulator.SetBandwidth(Unlimited)
	testsupport.RequireSuccess(t, client.SetWriteDeadline(time.Now().Add(testTimeout)))
	_, err := client.Write(make([]byte, 16<<20)) // over 2 minutes at the previous limit
	testsupport.RequireSuccess(t, err)
}
