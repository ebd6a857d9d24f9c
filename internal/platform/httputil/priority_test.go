package httputil

import (
	"strings"
	"testing"
)

func FuzzOnlyTheLowestUrgencyIsBatch(f *testing.F) {
	for value, expected := range map[string]bool{
		"u=7": true, "u=7, i": true, "i,\tu=7": true, "u=1, u=7": true, "u=7;x=1": true,
		"": false, "u=0, i": false, "u=7, u=3": false, "u=70": false, "xu=7": false, "U=7": false, "i;u=7": false,
	} {
		if actual := IsBatchPriority(value); actual != expected {
			f.Errorf("value=%q actual=%t expected=%t", value, actual, expected)
		}
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		if IsBatchPriority(value) && !strings.Contains(value, BatchPriority) || IsBatchPriority(value+",u=3") || !IsBatchPriority(value+",u=7") {
			t.Errorf("value=%q", value)
		}
	})
}
