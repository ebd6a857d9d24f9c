package devcluster

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestDiskSelection(t *testing.T) {
	directories := relativeLayout.getDataDirectories(&process{Name: "east-0", Kind: kindNode, CapacityDiskCount: 3})
	for class, expectedNames := range map[string]string{
		"": "fast capacity capacity-2 capacity-3", "fast": "fast", "capacity": "capacity capacity-2 capacity-3",
		"capacity-1": "capacity", "capacity-3": "capacity-3", "capacity-0": "", "capacity-4": "",
	} {
		var names []string
		for diskIndex, directory := range directories {
			if isDiskSelected(class, diskIndex) {
				names = append(names, filepath.Base(directory))
			}
		}
		if actualNames := strings.Join(names, " "); actualNames != expectedNames {
			t.Errorf("class=%q: actualNames=%q expectedNames=%q", class, actualNames, expectedNames)
		}
	}
}
