//go:build external

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/api/status"
)

func TestResumedUploadFindsLatentDamageInBothTiers(t *testing.T) {
	c, directory := startCluster(t, 3, 3, "cache.memory_bytes=0"), t.TempDir()
	for _, name := range []string{"cold", "hot"} {
		c.requireSuccess(os.WriteFile(filepath.Join(directory, name), generateContent(8_300_000), 0o600))
	}
	arguments := []string{"upload", "--token", c.getState().UploadToken, "--resume", filepath.Join(t.TempDir(), "progress"), directory}
	expectedOutput := c.runCommand(arguments...)
	ids := strings.Fields(expectedOutput)
	c.waitForLayout(c.demoteVideos([]video{{id: ids[0]}}), status.TierCold, [3]int{})
	c.waitForLayout([]video{{id: ids[1]}}, status.TierHot, [3]int{2, 2, 2})
	output := c.runCommand(arguments...)
	c.expect(output == expectedOutput, "output=%q expectedOutput=%q", output, expectedOutput)
	c.damageAllSegments()
	output, err := c.tryCommand(arguments...)
	c.expect(err != nil && output == "\n\n", "output=%q err=%v, expected 2 failed files", output, err)
}
