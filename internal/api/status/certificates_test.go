package status

import (
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/secrets"
)

func TestDiagnoseCertificates(t *testing.T) {
	const day = 24 * time.Hour
	for _, testCase := range []struct {
		owner                      string
		use                        secrets.CertificateUse
		remaining                  time.Duration
		restartError               string
		expectedKind, expectedSafe string
	}{
		{"east-1", secrets.UseProcess, 31 * day, "", "", "any one machine"},
		{"east-1", secrets.UsePublic, 11 * day, "", "", "any one machine"},
		{"east-1", secrets.UsePublic, 9 * day, "", "expiring_certificates", "any one machine"},
		{"east-1", secrets.UseCA, 29 * day, "", "expiring_certificates", "any one machine"},
		{"east-1", secrets.UseProcess, 100 * day, "no such file", "invalid_certificates", "any one machine except east-1"},
		{"east-1", secrets.UseAdmin, -day, "expired", "invalid_certificates", "any one machine except east-1"},
		{"east-1", secrets.UseHTTP, -day, "", "invalid_certificates", "any one machine"},
		{"east-1", secrets.UseProcess, time.Minute, "expires", "invalid_certificates", "no node"},
		{"east-1", secrets.UseCA, -day, "", "invalid_certificates", "no node"},
		{"east-controller", secrets.UseProcess, day, "", "expiring_certificates", "any one machine"},
		{"east-controller", secrets.UseProcess, -day, "expired", "invalid_certificates", "any one machine"},
	} {
		cluster := buildHealthyCluster(3)
		cluster.CollectedAt = time.Now()
		certificates := &cluster.Nodes[1].Certificates
		if testCase.owner == "east-controller" {
			certificates = &cluster.ControlPlane.Controllers[0].Certificates
		}
		*certificates = []secrets.CertificateStatus{
			{Use: testCase.use, ExpiresAt: cluster.CollectedAt.Add(testCase.remaining), RestartError: testCase.restartError},
		}
		cluster.markUnrestartableNodes()
		health := DiagnoseHealth(cluster)
		first := append(health.Findings, Finding{Summary: testCase.owner})[0]
		if first.Kind != testCase.expectedKind || !strings.Contains(first.Summary, testCase.owner) || health.SafeToStop != testCase.expectedSafe ||
			strings.Contains(health.UnsafeToStopReason, "after a restart") == (testCase.expectedSafe == "any one machine") {
			t.Errorf("testCase=%+v health=%+v", testCase, health)
		}
	}
}
