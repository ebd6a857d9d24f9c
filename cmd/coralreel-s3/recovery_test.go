package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

func TestManifestIsReadFromStandardInput(t *testing.T) {
	id, _ := videotest.GenerateVideo(1, 0, 1)
	manifest := fmt.Sprintf(`{"format": "coralreel-export", "s3_journal_ids": [%q]}`, id)
	if videoIDs, err := readExportedIDs("-", strings.NewReader(manifest)); err != nil || len(videoIDs) != 1 || !videoIDs[id.String()] {
		t.Errorf("videoIDs=%v error=%v", videoIDs, err)
	}
}
