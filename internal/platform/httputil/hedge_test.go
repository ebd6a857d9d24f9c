package httputil

import (
	"testing"
	"time"
)

var interimDelayByValue = map[string]time.Duration{
	"processing=7": 7 * time.Millisecond, "timeout=5, processing=200": 200 * time.Millisecond,
	"": 0, "timeout=5, max=100": 0, "processing": 0, "processing=": 0, "processing=-1": 0, "processing=1.5": 0, "processing=100000": 0,
}

func TestParseInterimDelay(t *testing.T) {
	for value, expected := range interimDelayByValue {
		if actual := ParseInterimDelay([]byte(value)); actual != expected {
			t.Errorf("value=%q actual=%s expected=%s", value, actual, expected)
		}
	}
}

func FuzzParseInterimDelay(f *testing.F) {
	for value := range interimDelayByValue {
		f.Add([]byte(value))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		delay := ParseInterimDelay(value)
		if delay < 0 || delay >= 100*time.Second || ParseInterimDelay(AppendInterimValue(nil, delay)) != delay {
			t.Errorf("value=%q delay=%s", value, delay)
		}
	})
}
