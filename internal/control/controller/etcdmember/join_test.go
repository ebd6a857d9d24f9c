package etcdmember_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/control/controller/controltest"
	"github.com/coralreel/coralreel/internal/control/controller/etcdmember"
	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
)

// Another controller's admission causes the same mismatch of IDs as a lagging peer.
func TestJoinUnderUnexpectedIDCanBeRetried(t *testing.T) {
	cluster := controltest.Provision(t)
	bootstrap, err := mapstore.ReadMapFile(cluster.GetControllerConfig(cluster.Controllers[0]).MapFile)
	requireSuccess(t, err)
	controllers := bootstrap.Controllers
	leader, err := etcdmember.Bootstrap(buildOptions(t, cluster, controllers[0].Name, controllers), "test", controllers[:1])
	requireSuccess(t, err)
	stopAtEnd(t, leader)
	commitNextEpoch(t, leader, bootstrap)
	_, err = leader.Admit(t.Context(), controllers[1])
	requireSuccess(t, err)
	otherAdmission, err := leader.Admit(t.Context(), controllers[2])
	requireSuccess(t, err)

	options := buildOptions(t, cluster, controllers[1].Name, controllers)
	_, err = etcdmember.Join(t.Context(), options, otherAdmission)
	if err == nil || !strings.Contains(err.Error(), "instead of expectedID") || errors.Is(err, etcdmember.ErrUnusable) {
		t.Fatalf("err=%v, expected a mismatch that does not end the process", err)
	}
	// Resume needs the file locks that the failed attempt held.
	learner, err := etcdmember.Resume(options)
	requireSuccess(t, err)
	stopAtEnd(t, learner)
}
