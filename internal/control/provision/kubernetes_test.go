package provision

import (
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestInvalidKubernetesTopologiesAreRefused(t *testing.T) {
	for _, testCase := range []struct{ oldText, newText, expectedText string }{
		{"east-0.coralreel-east.svc.cluster.local", "east-0.example.com", "SERVICE.NAMESPACE.svc.DOMAIN"},
		{"east-0.coralreel-east", "0.coralreel-east", "starts with a letter"},
		{"east-0.coralreel-east", strings.Repeat("a", 53) + ".coralreel-east", "at most 52"},
		{"east-0.coralreel-east", "east-controller.coralreel-east", "already used by east-controller"},
		{"east-0.coralreel-east", "coralreel-east.coralreel-east", "reserved"},
		{`name = "east"`, `name = "us_east"`, "the name of a region"},
		{"image =", "# image =", "kubernetes.image is empty"},
		{"500Gi", "500GB", "kubernetes.fast_volume"},
		{"10Gi", "10", "kubernetes.controller_volume"},
		{"/var/lib/coralreel/fast", "fast", "must be absolute"},
	} {
		topology, err := parseTopology(t, strings.Replace(ExampleKubernetesTopology, testCase.oldText, testCase.newText, 1))
		testsupport.RequireSuccess(t, err)
		if _, err := buildPlan(topology); err == nil || !strings.Contains(err.Error(), testCase.expectedText) {
			t.Errorf("testCase=%+v: err=%v", testCase, err)
		}
	}
}
