package policysim

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// newColdTrace returns a trace of one step with the given reads of one cold video of 8 MB.
func newColdTrace(reads ...Read) *Trace {
	return &Trace{
		HalfLife: 2 * time.Hour, Duration: 30 * time.Minute,
		Videos: []Video{{8_000_000, -day}}, Steps: slices.Values([]*Step{{Reads: reads}}),
	}
}

func TestPoliciesReachTheStorageRatio(t *testing.T) {
	const expectedRatio = 1.95
	trace := generateTestTrace(t, 11, 150_000, 2*time.Hour)
	previousRebuildShare := 1.0
	for _, width := range []int{9, 12} {
		options := Options{StripeWidth: width, StorageRatio: expectedRatio}.withDefaults()
		variants := []variant{newProductionVariant(trace, options), listLRUVariants()[0]}
		report, err := simulateVariants(t.Context(), trace, options, variants)
		testsupport.RequireSuccess(t, err)
		for _, result := range report.Policies {
			if math.Abs(result.StorageRatio-expectedRatio) > 0.001 {
				t.Errorf("width=%d policy=%s storageRatio=%.4f", width, result.Name, result.StorageRatio)
			}
		}
		rebuildShare := report.Policies[0].RebuildShare
		if rebuildShare >= previousRebuildShare || describeMissedRatio(report) != "" {
			t.Errorf("previousRebuildShare=%g report:\n%s", previousRebuildShare, FormatReport(report))
		}
		previousRebuildShare = rebuildShare
	}
}

func TestUnreachableRatioNamesAnAcceptedMinimum(t *testing.T) {
	_, err := Simulate(t.Context(), newColdTrace(), Options{StorageRatio: 1.904})
	if !errors.Is(err, ErrUnreachableRatio) || !strings.Contains(err.Error(), "minimum of 1.905") {
		t.Errorf("error=%v", err)
	}
	simulateTrace(t, newColdTrace(), Options{StorageRatio: 1.905})
}

func TestReportNamesAMissedRatio(t *testing.T) {
	uploadTrace := newColdTrace()
	uploadTrace.Videos[0].CreatedAt = 0
	uploadTrace.Steps = slices.Values([]*Step{{Uploads: []VideoIndex{0}}})
	for expectedText, trace := range map[string]*Trace{"stays below": newColdTrace(), "exceeds": uploadTrace} {
		text := FormatReport(simulateTrace(t, trace, Options{StorageRatio: 2}))
		if !strings.Contains(text, "coralreel "+expectedText+" the storage ratio of 2") {
			t.Errorf("expectedText=%q report:\n%s", expectedText, text)
		}
	}
}

func TestBudgetSweepScalesWhatTheStripesLeave(t *testing.T) {
	base := simulateTrace(t, newColdTrace(), Options{StripeWidth: 12, StorageRatio: 1.9})
	reports, err := SimulateBudgets(t.Context(), newColdTrace(), base)
	testsupport.RequireSuccess(t, err)
	stripeShare := base.Policies[0].StorageRatio
	for index, factor := range []float64{0.25, 0.5, 1, 2, 4} {
		expectedRatio := stripeShare + factor*(1.9-stripeShare)
		if math.Abs(reports[index].StorageRatio-expectedRatio) > 1e-9 {
			t.Errorf("factor=%g storageRatio=%g expectedRatio=%g", factor, reports[index].StorageRatio, expectedRatio)
		}
	}
}
