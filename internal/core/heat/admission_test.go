package heat

import (
	"fmt"
	"math"
	"testing"
)

// checkAdmission adds 12 views of a new key, in reports of reportViews, to a table that is full of entries with storedViews.
func checkAdmission(storedViews, reportViews float64) error {
	const entryCount, expectedViews = 1000, 12
	table := NewTable(entryCount)
	for key := range uint64(entryCount) {
		table.AddViews(key, storedViews, 0)
	}
	for range int(expectedViews / reportViews) {
		table.AddViews(entryCount, reportViews, 1)
	}
	if views := table.GetHeat(entryCount, 1).Counts[ScaleLong]; views != expectedViews {
		return fmt.Errorf("reportViews=%v: views=%v expectedViews=%d", reportViews, views, expectedViews)
	}
	return nil
}

func TestFullTableCountsViewsInSlices(t *testing.T) {
	for _, reportViews := range []float64{1, 0.5, 1.0 / 32} {
		if err := checkAdmission(1, reportViews); err != nil {
			t.Error(err)
		}
	}
}

func TestTableFullOfRepeatedViewsCountsNewVideo(t *testing.T) {
	for _, storedViews := range []float64{2, 1000} {
		for _, reportViews := range []float64{1, 1.0 / 32} {
			if err := checkAdmission(storedViews, reportViews); err != nil {
				t.Errorf("storedViews=%v: %v", storedViews, err)
			}
		}
	}
}

// After two scans a third one runs, with as many reads between two views of the video as the probation table has entries.
func TestWatchedVideoEntersFullTableDuringScan(t *testing.T) {
	const entryCount, watchedKey, viewCount = 16_000, math.MaxUint64, 30
	table, scannedKey := NewTable(entryCount), uint64(0)
	for ; scannedKey < entryCount; scannedKey++ {
		table.AddViews(scannedKey, 2, 0)
	}
	for range viewCount {
		table.AddViews(watchedKey, 1, 0)
		for range entryCount / entriesPerProbationEntry {
			scannedKey++
			table.AddViews(scannedKey, 1, 0)
		}
	}
	restored := NewTable(entryCount)
	if err := restored.RestoreEntries(table.AppendEntries(nil, 0), 0); err != nil {
		t.Fatal(err)
	}
	if views := restored.GetHeat(watchedKey, 0).Counts[ScaleLong]; views < viewCount/2 {
		t.Errorf("views=%v of viewCount=%d", views, viewCount)
	}
}
