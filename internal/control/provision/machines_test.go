package provision

import (
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// The region has three nodes, so a shared machine leaves too few for any width.
func TestOneHostIsNeverTwoMachines(t *testing.T) {
	for _, testCase := range []struct{ firstHost, firstMachine, secondHost, secondMachine, expectedText string }{
		{"a.example.com", "", "A.example.com.", "", "has 2 machines"},
		{"a.example.com", "", "b.example.com", " a.example.com. ", "has 2 machines"},
		{"2001:db8::1", "", "2001:0DB8:0::0001", "", "has 2 machines"},
		{"192.0.2.1", "", "::ffff:192.0.2.1", "", "has 2 machines"},
		{"2001:db8::1", "", "b.example.com", "[2001:db8::1]", "has 2 machines"},
		{"a.example.com", "rack-1", "a.example.com.", "", "set machine on each"},
		{"a.example.com", "", "a.example.com", "rack-1", "set machine on each"},
	} {
		topology, err := parseTopology(t, ExampleTopology)
		testsupport.RequireSuccess(t, err)
		topology.Settings = nil
		topology.Regions[0].Nodes = []Node{
			{Process: Process{Name: "first", Host: testCase.firstHost}, Machine: testCase.firstMachine},
			{Process: Process{Name: "second", Host: testCase.secondHost, Port: 8000}, Machine: testCase.secondMachine},
			{Process: Process{Host: "c.example.com"}},
		}
		if _, err := CreateCluster(topology, t.TempDir(), ""); err == nil || !strings.Contains(err.Error(), testCase.expectedText) {
			t.Errorf("testCase=%+v err=%v", testCase, err)
		}
	}
}
