//go:build external

package monitoring_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func runPromtool(t *testing.T, arguments ...string) {
	t.Helper()
	if output, err := exec.Command("promtool", arguments...).CombinedOutput(); err != nil {
		t.Errorf("promtool %q: %v\n%s", arguments, err, output)
	}
}

func TestAlertRules(t *testing.T) {
	runPromtool(t, "check", "config", "--syntax-only", "prometheus.yml")
	runPromtool(t, "check", "rules", "alerts.yml", "s3-alerts.yml")
	runPromtool(t, "test", "rules", "alerts_test.yml", "s3-alerts_test.yml")
}

func TestDashboardQueries(t *testing.T) {
	checkDashboardQueries(t, "grafana-dashboard.json")
	checkDashboardQueries(t, "s3-grafana-dashboard.json")
}

// checkDashboardQueries has promtool parse each query of a dashboard, as a recording rule.
func checkDashboardQueries(t *testing.T, dashboardPath string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	if err := json.Unmarshal([]byte(readText(t, dashboardPath)), &dashboard); err != nil {
		t.Fatal(err)
	}
	var rules []string
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			rules = append(rules, fmt.Sprintf("{record: query_%d, expr: %q}", len(rules), strings.ReplaceAll(target.Expr, "$__rate_interval", "1m")))
		}
	}
	if len(rules) == 0 {
		t.Fatal("the dashboard has no query")
	}
	path := filepath.Join(t.TempDir(), "rules.yml")
	if err := os.WriteFile(path, []byte("groups: [{name: dashboard, rules: ["+strings.Join(rules, ", ")+"]}]"), 0o600); err != nil {
		t.Fatal(err)
	}
	runPromtool(t, "check", "rules", path)
}
