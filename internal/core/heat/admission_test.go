package heat

import (
	"fmt"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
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
	knownbug.ExpectFailure(t, checkAdmission(2, 1))
}
