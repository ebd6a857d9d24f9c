package policy

import (
	"math"
	"testing"
	"time"
)

// The expected rates are the price of two replicas for two hours, less that of the stripe, divided by that of a rebuild.
func TestThresholdFollowsTheWidthOfTheVideo(t *testing.T) {
	engine := NewEngine(Config{}, time.Unix(0, 0))
	for _, testCase := range []struct {
		width        int
		isCommitted  bool
		expectedRate float64
	}{{3, true, 0.07334}, {9, true, 0.04355}, {12, true, 0.04208}, {3, false, 0.05205}, {12, false, 0.03492}} {
		actualRate := engine.getReleaseThreshold(Video{SizeBytes: 1, StripeWidth: testCase.width}, testCase.isCommitted)
		if math.Abs(actualRate-testCase.expectedRate) > 2e-5 {
			t.Errorf("%+v: actualRate=%.5f", testCase, actualRate)
		}
	}
}
