package main

import (
	"strings"
	"testing"
	"time"
)

func TestParseDeletedSince(t *testing.T) {
	now := time.Date(2027, 1, 10, 16, 30, 0, 0, time.UTC)
	for _, text := range []string{"2h", " 120m ", "2027-01-10T14:30:00Z", "2027-01-10 15:30:00+01:00", "2027-01-10t14:30:00.000z"} {
		if since, err := parseDeletedSince(text, now); err != nil || now.Sub(since) != 2*time.Hour {
			t.Errorf("text=%q since=%v err=%v", text, since, err)
		}
	}
	for text, expected := range map[string]string{
		"": "positive duration", "0s": "positive duration", "-2h": "positive duration", "2": "positive duration",
		"2027-01-10": "zone", "2027-01-10 14:30:00": "zone", "2027-01-10T16:30:01Z": "in the future",
	} {
		if _, err := parseDeletedSince(text, now); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("text=%q err=%v expected=%q", text, err, expected)
		}
	}
}
