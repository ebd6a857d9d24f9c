package status

import "testing"

func TestFindingNamesTheDiskOfFullTier(t *testing.T) {
	report := Report{FastLimitBytes: 1e9, CapacityLimitBytes: 1e9, CapacityAvailableBytes: 1e9, MaxReplicaBytes: 1e9, Disks: []Disk{
		{Directory: "/fast", LimitBytes: 1e9}, {Directory: "/capacity", LimitBytes: 1e9, AvailableBytes: 1e9},
	}}
	finding := detectNearlyFullNodes(&Cluster{Nodes: []Node{{Name: "east-0", IsReachable: true, Report: report}}})
	if expected := "A tier has under a tenth of its space free on east-0:/fast."; finding.Summary != expected {
		t.Errorf("summary=%q, expected %q", finding.Summary, expected)
	}
}
