package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

func TestConfirmationFollowsNewerMap(t *testing.T) {
	for _, expectedErr := range []error{nil, videoid.ErrDeleted} {
		t.Run(fmt.Sprint(expectedErr), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				subject, gateway := cluster.createColdVideo(), cluster.getSpareNode(1)
				cluster.delaySteps(5*time.Second, func(current step) bool {
					return current.method == methodFetchMap && current.process.node == gateway
				})
				cluster.drainNodes(cluster.getHolder(0))
				time.Sleep(3 * controllerInterval)
				if expectedErr != nil {
					cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(2), subject))
				}
				cluster.setInterceptor(nil)
				running := cluster.getProcess(gateway)
				if epoch := running.dataPath.Network.GetView().Epoch; epoch >= cluster.getMap().Groups[0].Version {
					t.Fatalf("the gateway already has epoch=%d", epoch)
				}
				if err := running.dataPath.ConfirmNotDeleted(cluster.ctx, subject.id); !errors.Is(err, expectedErr) {
					t.Errorf("err=%v, expected %v", err, expectedErr)
				}
			})
		})
	}
}
