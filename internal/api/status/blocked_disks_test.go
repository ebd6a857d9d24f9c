package status

import (
	"strings"
	"testing"
)

func TestBlockedGroupsBlameDisksIfEveryNodeAnswers(t *testing.T) {
	finding := detectBlockedGroups(&Cluster{BlockedGroups: 1, Nodes: []Node{{Name: "east-0", IsReachable: true}}})
	if !strings.Contains(finding.Summary, "their failed disks") || finding.FirstStep != "" {
		t.Errorf("summary=%q firstStep=%q, expected the disks as the cause, and no node to start", finding.Summary, finding.FirstStep)
	}
}

func TestBlockedCopiesBlameDisksIfEveryNodeAnswers(t *testing.T) {
	finding := detectBlockedGroups(&Cluster{BlockedGroups: 1, Nodes: []Node{{Name: "east-0", IsReachable: true, IsUnconfirmedCopy: true}}})
	if !strings.HasSuffix(finding.FirstStep, "Otherwise mount or replace the failed disks.") {
		t.Errorf("firstStep=%q, expected the disks as the alternative to confirm-copies", finding.FirstStep)
	}
}
