package archive

import (
	"os"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// The mock has 20 videos in the even groups 0 and 10, and 10 in the odd group 5.
var evenPart, oddPart = videoid.Part{Index: 0, Count: 2}, videoid.Part{Index: 1, Count: 2}

func TestPartsAreExportedToSeparateDirectories(t *testing.T) {
	source, ids := newMockCluster(30)
	destination, _ := newMockCluster(0)
	if err := source.ImportTombstone(t.Context(), ids[0]); err != nil {
		t.Fatal(err)
	}
	for part, expected := range map[videoid.Part]Summary{evenPart: {Copied: 19, Tombstones: 1}, oddPart: {Copied: 10}} {
		h := harness{t, t.TempDir()}
		h.checkRun(func(options Options) (Summary, error) {
			options.Part = part
			return Export(t.Context(), source, options)
		}, expected, "")
		h.checkExport(source, Summary{}, "has part="+part.String()+", not 0/1")
		h.checkImport(destination, expected, "")
	}
	if len(destination.videos) != len(source.videos) {
		t.Errorf("importedCount=%d expectedCount=%d", len(destination.videos), len(source.videos))
	}
}

func TestEveryPartOfAnImportNoticesAMissingFile(t *testing.T) {
	h := harness{t, t.TempDir()}
	source, ids := newMockCluster(30)
	destination, _ := newMockCluster(0)
	if err := source.ImportTombstone(t.Context(), ids[0]); err != nil {
		t.Fatal(err)
	}
	h.checkExport(source, Summary{Copied: 29, Tombstones: 1}, "")
	importPart := func(part videoid.Part) func(Options) (Summary, error) {
		return func(options Options) (Summary, error) {
			options.Part = part
			return Import(t.Context(), destination, options)
		}
	}
	h.checkRun(importPart(oddPart), Summary{Copied: 10}, "")
	h.checkRun(importPart(evenPart), Summary{Copied: 19, Tombstones: 1}, "")
	if err := os.Remove(getVideoPath(h.directory, ids[1])); err != nil {
		t.Fatal(err)
	}
	h.checkRun(importPart(oddPart), Summary{Present: 10}, "has 28 videos")
	h.checkRun(importPart(evenPart), Summary{Present: 18, Tombstones: 1}, "has 28 videos")
}

func TestImportRefusesAPartThatTheExportCannotHave(t *testing.T) {
	h := harness{t, t.TempDir()}
	source, _ := newMockCluster(30)
	h.checkRun(func(options Options) (Summary, error) {
		options.Part = evenPart
		return Export(t.Context(), source, options)
	}, Summary{Copied: 20}, "")
	for _, testCase := range []struct {
		part          videoid.Part
		expectedCount int64
		expectedError string
	}{
		{oddPart, 0, "no video of part=1/2"},
		{videoid.Part{Index: 3, Count: 4}, 0, "no video of part=3/4"},
		{videoid.Part{Index: 65533, Count: 65534}, 0, "has only part=0/2"},
		{evenPart, 20, ""},
		{videoid.Part{Index: 2, Count: 4}, 10, ""},
		{videoid.Part{Index: 1, Count: 3}, 10, ""},
	} {
		destination, _ := newMockCluster(0)
		h.checkRun(func(options Options) (Summary, error) {
			options.Part = testCase.part
			return Import(t.Context(), destination, options)
		}, Summary{Copied: testCase.expectedCount}, testCase.expectedError)
	}
}
