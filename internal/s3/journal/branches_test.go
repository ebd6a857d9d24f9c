package journal

import (
	"errors"
	"slices"
	"testing"
)

// buildBranch names a branch with one letter. Its term is its epoch.
func buildBranch(name byte, term, sequence int64, lastChange Position, superseded ...Position) Branch {
	return Branch{buildSegment(name, 0, term, sequence).Header, Lineage{Term: term, LastChange: lastChange}.Supersede(superseded...)}
}

func buildVersion2Branch(name byte, indexID, epoch, sequence int64) Branch {
	return Branch{buildSegment(name, 0, epoch, sequence).Header, BuildVersion2Lineage(indexID, epoch, sequence)}
}

func TestSelectBranches(t *testing.T) {
	common := Position{1, 1, 5}
	fenced := Position{Term: 1, Sequence: 6}
	late := buildBranch('l', 1, 6, Position{1, 1, 6})
	continued := buildBranch('c', 1, 9, Position{1, 1, 8})
	empty := buildBranch('e', 2, 7, common, fenced)
	written := buildBranch('w', 2, 7, Position{2, 2, 7}, fenced)
	discarding := buildBranch('d', 2, 6, common, Position{Term: 1, Sequence: 9})
	testCases := map[string]struct {
		branches      []Branch
		keptName      string
		expectedNames string
		expectedErr   error
	}{
		"no segment":                    {nil, "", "", ErrEmpty},
		"fenced segment":                {[]Branch{late, written}, "", "w", nil},
		"fenced segment and no change":  {[]Branch{late, empty}, "", "e", nil},
		"changes on the older branch":   {[]Branch{continued, empty}, "", "c", nil},
		"changes on both":               {[]Branch{continued, written}, "", "", ErrFork},
		"operator's choice":             {[]Branch{continued, written}, continued.GetName(), "c", nil},
		"recorded discard":              {[]Branch{continued, discarding}, "", "d", nil},
		"change after the discard":      {[]Branch{buildBranch('c', 1, 10, Position{1, 1, 10}), discarding}, "", "c", nil},
		"empty batch after the discard": {[]Branch{buildBranch('c', 1, 10, Position{1, 1, 8}), discarding}, "", "", ErrFork},
		"two empty takeovers":           {[]Branch{empty, buildBranch('f', 3, 6, common, fenced)}, "", "ef", nil},
		"empty index":                   {[]Branch{continued, buildBranch('i', 7, 1, Position{})}, "", "c", nil},
		"index with changes":            {[]Branch{continued, buildBranch('i', 7, 2, Position{7, 7, 2})}, "", "", ErrFork},
		"version 2, late segment":       {[]Branch{buildVersion2Branch('l', 1, 1, 3), buildVersion2Branch('n', 1, 2, 3)}, "", "n", nil},
		"version 2, longer old history": {[]Branch{buildVersion2Branch('l', 1, 1, 4), buildVersion2Branch('n', 1, 2, 3)}, "", "", ErrFork},
		"version 2, two indexes":        {[]Branch{buildVersion2Branch('a', 1, 1, 1), buildVersion2Branch('b', 2, 2, 1)}, "", "", ErrFork},
	}
	for name, testCase := range testCases {
		for range 2 {
			selected, err := SelectBranches(RemoveCoveredBranches(testCase.branches), testCase.keptName)
			var actualNames []byte
			for _, branch := range selected {
				actualNames = append(actualNames, branch.BatchID[0])
			}
			slices.Sort(actualNames)
			if string(actualNames) != testCase.expectedNames || !errors.Is(err, testCase.expectedErr) {
				t.Errorf("%s: names=%q error=%v, expected %q and %v", name, actualNames, err, testCase.expectedNames, testCase.expectedErr)
			}
			slices.Reverse(testCase.branches)
		}
	}
	if _, err := SelectBranches([]Branch{continued}, "unknown"); err == nil {
		t.Error("SelectBranches accepts an unknown keptName")
	}
}
