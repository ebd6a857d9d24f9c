package policy

import (
	"strings"
	"testing"
	"time"
)

func TestFormatNumber(t *testing.T) {
	for value, expectedText := range map[float64]string{
		0: "0", 1e-300: "0", 0.00001234: "0.0000123", 0.04441: "0.0444", 6: "6", 99.96: "100", 1500.4: "1,500", 2.5e9: "2,500,000,000",
	} {
		if actualText := formatNumber(value); actualText != expectedText {
			t.Errorf("value=%g actualText=%q expectedText=%q", value, actualText, expectedText)
		}
	}
}

func TestReasonNamesHalfLifeWithoutZeroUnits(t *testing.T) {
	for halfLife, expectedText := range map[time.Duration]string{
		2 * time.Hour: "(2h)", 90 * time.Minute: "(1h30m)", 10 * time.Minute: "(10m)", 70 * time.Second: "(1m10s)", 10 * time.Second: "(10s)",
	} {
		engine := NewEngine(Config{HalfLife: halfLife}, testStart)
		if reason := engine.Explain(newOldVideo(1), &Replica{StoredAt: testStart}, testStart).Reason; !strings.Contains(reason, expectedText) {
			t.Errorf("reason=%q lacks expectedText=%q", reason, expectedText)
		}
	}
}

func TestReasonOfViralVideoHasNoExponent(t *testing.T) {
	engine := NewEngine(Config{}, testStart)
	engine.RecordViews(newOldVideo(1), 100_000, testStart)
	if reason := engine.Explain(newOldVideo(1), nil, testStart).Reason; strings.Contains(reason, "e+") {
		t.Errorf("reason=%q has an exponent", reason)
	}
}
