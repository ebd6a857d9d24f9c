package e2e

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/tools/checker"
)

func TestHistoryUnderRandomFaults(t *testing.T) {
	t.Parallel()
	c := cluster{T: t, directory: t.TempDir(), upArguments: []string{"--capacity-disks", "2"}}
	c.createProcesses(5, 4, "heat.half_life=1s", "repair.delay=3s", "scrub.interval=30s", "delete.retention=20s")
	output := c.runCommand("check", "--seed", "3", "--duration", "45s", "--rounds", "5", "--rate", "100", "--json")
	var report checker.Report
	c.requireSuccess(json.Unmarshal([]byte(output), &report))
	t.Logf("faults=%v outcomes=%v", report.Faults, report.Outcomes)
	// A change to the generator can make the same seed draw other rounds.
	for _, name := range []string{
		"wipe region", "wipe machine", "restart survivors", "lasting dead disk", "lasting stalled disk", "replace machine",
		"kill region", "kill machine", "pause machine", "cut region", "cut link", "limit links", "full disks of region", "stalled disks of machine",
	} {
		c.expect(report.Faults[name] > 0, "the run lacks fault=%q", name)
	}
	for _, operation := range []checker.Operation{checker.OperationBlock, checker.OperationUnblock, checker.OperationRetain, checker.OperationRestore} {
		c.expect(report.Outcomes[operation][http.StatusNoContent] > 0, "the run lacks an acknowledged operation=%s", operation)
	}
	c.expect(report.Outcomes[checker.OperationGet][http.StatusUnavailableForLegalReasons] > 0, "the run read no blocked video")
	c.expect(c.sumMetric("coralreel_demotions_total") > 0 && c.sumMetric("coralreel_promotions_total") > 0, "the run did not move videos both ways")

	// The same record with one wrong byte in one response must fail.
	path := filepath.Join(c.directory, "history-3.jsonl")
	record, err := os.ReadFile(path)
	c.requireSuccess(err)
	digestEnd := regexp.MustCompile(`"operation":"get".*"digest":"`).FindIndex(record)[1]
	record[digestEnd] = 'x'
	c.requireSuccess(os.WriteFile(path, record, 0o600))
	output, err = c.tryCommand("check", "--record", path)
	c.expect(err != nil && strings.Count(output, "wrong_bytes") == 1, "err=%v output=%s, expected one violation", err, output)
}
