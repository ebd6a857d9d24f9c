package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestHistoryUnderRandomFaults(t *testing.T) {
	c := startCluster(t, 5, 4, "heat.half_life=1s", "repair.delay=3s", "scrub.interval=30s")
	t.Log(c.runCommand("check", "--seed", "3", "--duration", "45s", "--rate", "100"))
	c.expect(c.sumMetric("coralreel_demotions_total") > 0 && c.sumMetric("coralreel_promotions_total") > 0, "the run did not move videos both ways")

	// The same record with one wrong byte in one response must fail.
	path := filepath.Join(c.directory, "history-3.jsonl")
	record, err := os.ReadFile(path)
	c.requireSuccess(err)
	digestEnd := regexp.MustCompile(`"operation":"get".*"digest":"`).FindIndex(record)[1]
	record[digestEnd] = 'x'
	c.requireSuccess(os.WriteFile(path, record, 0o600))
	output, err := c.tryCommand("check", "--record", path)
	c.expect(err != nil && strings.Count(output, "wrong_bytes") == 1, "err=%v output=%s, expected one violation", err, output)
}
