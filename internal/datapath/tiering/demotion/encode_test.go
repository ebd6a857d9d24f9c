package demotion

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func TestChooseEncoders(t *testing.T) {
	testCases := map[string]struct{ usable, lagging, slow, expected clustermap.SlotSet }{
		"owners":            {0b111_111_111, 0, 0, 0b001_001_001},
		"lagging owner":     {0b111_111_111, 0b000_001_000, 0, 0b001_010_001},
		"all of one region": {0b111_110_111, 0b000_110_000, 0, 0b001_010_001},
		"second round":      {0b000_110_000, 0, 0, 0b000_010_000},
		"slow primaries":    {0b111_111_111, 0, 0b000_011_001, 0b001_001_010},
	}
	for name, testCase := range testCases {
		if actual := chooseEncoders(&clustermap.Map{UploadWidth: 3}, 0, testCase.usable, testCase.lagging, testCase.slow); actual != testCase.expected {
			t.Errorf("%s: actual=%09b, expected=%09b", name, actual, testCase.expected)
		}
	}
}
