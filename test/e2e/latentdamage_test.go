//go:build external

package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/api/status"
)

func TestRepeatedExportFindsLatentDamageInBothTiers(t *testing.T) {
	const sizeBytes = 8_300_000
	c := startCluster(t, 3, 3, "cache.memory_bytes=0")
	c.demoteVideos(c.uploadVideos(1, sizeBytes))
	c.waitForLayout(c.uploadVideos(1, sizeBytes), status.TierHot, [3]int{2, 2, 2})
	directory := t.TempDir()
	c.runCommand("export", directory)
	c.runCommand("export", directory)
	c.damageAllSegments()
	output, err := c.tryCommand("export", directory)
	c.expect(err != nil && strings.Contains(output, "2 failed"), "output=%q err=%v, expected 2 failed videos", output, err)
}

func (c cluster) damageAllSegments() {
	for _, node := range c.getNodes() {
		c.requireSuccess(filepath.WalkDir(c.getDataDirectory(node.Name), func(path string, _ fs.DirEntry, _ error) error {
			if extension := filepath.Ext(path); extension != ".segment" && extension != ".blob" {
				return nil
			}
			return damageEveryMebibyte(path)
		}))
	}
}

// damageEveryMebibyte ignores a segment that compaction has removed.
func damageEveryMebibyte(path string) error {
	segment, err := os.OpenFile(path, os.O_WRONLY, 0)
	if os.IsNotExist(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer segment.Close()
	info, err := segment.Stat()
	for offset := int64(1 << 20); err == nil && offset+4096 <= info.Size(); offset += 1 << 20 {
		_, err = segment.WriteAt(generateContent(4096), offset)
	}
	return err
}
