package main

import "testing"

const refusal = "(refused)"

func getOutcome(value string, err error) string {
	if err != nil {
		return refusal
	}
	return value
}

func TestParseRedirectTarget(t *testing.T) {
	for argument, expected := range map[string]string{
		" Off": "", "NODES": "nodes", "https://videos.example.com/": "https://videos.example.com",
		"none": refusal, "node": refusal, "false": refusal, "": refusal, "ftp://videos.example.com": refusal,
	} {
		if actual := getOutcome(parseRedirectTarget(argument)); actual != expected {
			t.Errorf("argument=%q actual=%q expected=%q", argument, actual, expected)
		}
	}
}

func TestParseObjectKey(t *testing.T) {
	for argument, expected := range map[string]string{
		"": "", "incoming/": "incoming/", "s3://videos/incoming/": "incoming/", "s3://videos//incoming/": "/incoming/",
		"/incoming/": refusal, "s3://videos2/incoming/": refusal, "S3://videos/incoming/": refusal,
	} {
		if actual := getOutcome(parseObjectKey("videos", argument)); actual != expected {
			t.Errorf("argument=%q actual=%q expected=%q", argument, actual, expected)
		}
	}
}
