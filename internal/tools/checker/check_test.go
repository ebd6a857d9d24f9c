package checker

import (
	"bytes"
	"encoding/json"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

const (
	testSeed      = 7
	testSizeBytes = 1000
	keptVideo     = 1
	deletedVideo  = 2
)

func newRegions(nodesPerRegion int) map[string]string {
	regions := map[string]string{}
	for _, region := range []string{"east", "central", "west"} {
		for index := range nodesPerRegion {
			regions[region+"-"+strconv.Itoa(index)] = region
		}
	}
	return regions
}

// newEvent returns an event that lasts 100 ms.
func newEvent(second int, operation Operation, node string, video, status int) Event {
	start := time.Duration(second) * time.Second
	return Event{Operation: operation, Start: start, End: start + 100*time.Millisecond, Node: node, Video: video, Status: status}
}

func newStep(second int, operation Operation, targets ...string) Event {
	event := newEvent(second, operation, "", 0, 0)
	event.Targets = targets
	return event
}

func newUpload(second int, node string, video int) Event {
	event := newEvent(second, OperationUpload, node, video, http.StatusCreated)
	event.ID, event.SizeBytes = "id-"+strconv.Itoa(video), testSizeBytes
	return event
}

func newRead(second int, node string, video int) Event {
	event := newEvent(second, OperationGet, node, video, http.StatusOK)
	event.ETag, event.ContentLength, event.ReceivedBytes = `"tag"`, testSizeBytes, testSizeBytes
	event.Digest = computeDigest(GenerateContent(testSeed, video, testSizeBytes))
	return event
}

func newFailedRead(second, status int) Event {
	event := newEvent(second, OperationGet, "east-0", keptVideo, status)
	event.Error, event.HasRetryAfter = "failed", true
	return event
}

func newList(second int, listed ...int) Event {
	return modifyEvent(newEvent(second, OperationList, "east-0", 0, http.StatusOK), func(event *Event) { event.Listed = listed })
}

func modifyEvent(event Event, modify func(*Event)) Event {
	modify(&event)
	return event
}

func markAudit(event *Event) { event.IsAudit = true }

// newCleanRecord has west cut off from 10 s to 30 s, a delete at 12 s, and the final audit at 60 s.
func newCleanRecord() Record {
	return Record{Header: Header{Version: formatVersion, Seed: testSeed, Regions: newRegions(3)}, Events: []Event{
		newUpload(0, "east-0", keptVideo), newUpload(0, "west-0", deletedVideo), newRead(1, "east-1", keptVideo),
		newStep(10, OperationCut, "west"), newEvent(12, OperationDelete, "east-0", deletedVideo, http.StatusNoContent),
		newStep(30, OperationHeal, "west"), newStep(40, OperationRepair),
		modifyEvent(newEvent(60, OperationGet, "west-1", deletedVideo, http.StatusGone), markAudit),
		modifyEvent(newRead(60, "west-1", keptVideo), markAudit),
	}}
}

func listRules(record Record) (rules []Rule) {
	for _, violation := range Check(record).Violations {
		rules = append(rules, violation.Rule)
	}
	return rules
}

func TestCheckCatchesPlantedViolations(t *testing.T) {
	content := GenerateContent(testSeed, keptVideo, testSizeBytes)
	corrupt := bytes.Clone(content)
	corrupt[100] ^= 1
	newModifiedRead := func(modify func(*Event)) Event { return modifyEvent(newRead(20, "east-0", keptVideo), modify) }
	newRangeRead := func(received []byte) Event {
		return newModifiedRead(func(event *Event) {
			event.Status, event.RangeOffset, event.RangeBytes, event.ContentRange = http.StatusPartialContent, 10, 5, "bytes 10-14/1000"
			event.ContentLength, event.ReceivedBytes, event.Digest = 5, 5, computeDigest(received)
		})
	}
	newShortRead := func(received []byte, readError string) Event {
		return newModifiedRead(func(event *Event) {
			event.ReceivedBytes, event.Digest, event.Error = len(received), computeDigest(received), readError
		})
	}
	for name, testCase := range map[string]struct {
		planted      Event
		expectedRule Rule // Empty if the event is allowed.
	}{
		"wrong byte":                    {newShortRead(corrupt, ""), RuleWrongBytes},
		"wrong byte before an abort":    {newShortRead(corrupt[:200], "unexpected EOF"), RuleWrongBytes},
		"right bytes before an abort":   {newShortRead(content[:200], "unexpected EOF"), ""},
		"silent truncation":             {newShortRead(content[:200], ""), RuleWrongBytes},
		"right range":                   {newRangeRead(content[10:15]), ""},
		"shifted range":                 {newRangeRead(content[11:16]), RuleWrongBytes},
		"wrong length":                  {newModifiedRead(func(event *Event) { event.ContentLength-- }), RuleWrongBytes},
		"second ETag":                   {newModifiedRead(func(event *Event) { event.ETag = `"other"` }), RuleWrongBytes},
		"failed audit":                  {modifyEvent(newFailedRead(20, http.StatusServiceUnavailable), markAudit), RuleLost},
		"upload that no audit read":     {newUpload(2, "east-0", 3), RuleLost},
		"404":                           {newFailedRead(20, http.StatusNotFound), RuleNotFound},
		"410 without a delete":          {newFailedRead(20, http.StatusGone), RuleNotFound},
		"500":                           {newFailedRead(20, http.StatusInternalServerError), RuleInvalidFailure},
		"503 during a fault":            {newFailedRead(20, http.StatusServiceUnavailable), ""},
		"503 without a fault":           {newFailedRead(50, http.StatusServiceUnavailable), RuleUnreadable},
		"served 4 s after the delete":   {newRead(16, "east-1", deletedVideo), ""},
		"served 6 s after the delete":   {newRead(18, "east-1", deletedVideo), RuleResurrected},
		"served while cut off":          {newRead(25, "west-1", deletedVideo), ""},
		"served 4 s after reconnecting": {newRead(34, "west-1", deletedVideo), ""},
		"served 6 s after reconnecting": {newRead(36, "west-1", deletedVideo), RuleResurrected},
		"right listing":                 {newList(50, keptVideo), ""},
		"listing lacks a video":         {newList(50), RuleUnlisted},
		"listing has a deleted video":   {newList(50, keptVideo, deletedVideo), RuleResurrected},
		"repair timed out":              {modifyEvent(newStep(50, OperationRepair), func(event *Event) { event.Error = "degraded" }), RuleNotRepaired},
		"delete in an isolated region":  {newEvent(20, OperationDelete, "west-0", keptVideo, http.StatusNoContent), RuleIsolatedWrite},
	} {
		record := newCleanRecord()
		record.Events = append(record.Events, testCase.planted)
		rules := listRules(record)
		if testCase.expectedRule == "" && len(rules) > 0 || testCase.expectedRule != "" && !slices.Contains(rules, testCase.expectedRule) {
			t.Errorf("%s: rules=%v, expected %q", name, rules, testCase.expectedRule)
		}
	}
}

func TestLinkCutDoesNotExtendDeleteDeadline(t *testing.T) {
	record := newCleanRecord()
	for index, event := range record.Events {
		if event.Targets != nil {
			record.Events[index].Targets = []string{"west", "east"}
		}
	}
	record.Events = append(record.Events, newRead(25, "west-1", deletedVideo))
	if rules := listRules(record); !slices.Equal(rules, []Rule{RuleResurrected}) {
		t.Errorf("rules=%v, expected only %s", rules, RuleResurrected)
	}
}

func TestCheckCoversRemovedNodesAndDiskFaults(t *testing.T) {
	newFailure := func(second int, node string) Event {
		return modifyEvent(newFailedRead(second, http.StatusServiceUnavailable), func(event *Event) { event.Node = node })
	}
	for name, testCase := range map[string]struct {
		planted       Event
		expectedRules []Rule
	}{
		"removed node refuses":                  {newFailure(45, "east-2"), nil},
		"node refuses before its removal":       {newFailure(3, "east-2"), []Rule{RuleUnreadable}},
		"member refuses during a removal":       {newFailure(5, "east-1"), []Rule{RuleUnreadable}},
		"removed node serves a deleted video":   {newRead(18, "east-2", deletedVideo), []Rule{RuleResurrected}},
		"removed node is healthy":               {newEvent(11, OperationHealth, "east-2", 0, http.StatusOK), []Rule{RuleRemovedHealthy}},
		"added node is cut off with its region": {newRead(25, "west-3", deletedVideo), nil},
		"read fails during a disk fault":        {newFailure(51, "central-0"), nil},
		"full disk serves a deleted video":      {newRead(51, "central-0", deletedVideo), []Rule{RuleResurrected}},
	} {
		record := newCleanRecord()
		record.Events = append([]Event{
			modifyEvent(newStep(4, OperationAdd, "west"), func(event *Event) { event.Node = "west-3" }), newStep(5, OperationRemove, "east-2"),
		}, record.Events...)
		record.Events = append(record.Events, newStep(50, OperationDisk, "central-0"), newStep(55, OperationRepair), testCase.planted)
		if rules := listRules(record); !slices.Equal(rules, testCase.expectedRules) {
			t.Errorf("%s: rules=%v expectedRules=%v", name, rules, testCase.expectedRules)
		}
	}
}

func encodeRecord(record Record) []byte {
	var encoded bytes.Buffer
	output := &recorder{encoder: json.NewEncoder(&encoded)}
	output.add(record.Header)
	for _, event := range record.Events {
		output.add(event)
	}
	return encoded.Bytes()
}

func TestReadRecord(t *testing.T) {
	encoded := encodeRecord(newCleanRecord())
	if record, err := ReadRecord(bytes.NewReader(encoded)); err != nil || !reflect.DeepEqual(record, newCleanRecord()) {
		t.Errorf("record=%+v err=%v, expected the encoded record", record, err)
	}
	for text, expectedError := range map[string]string{"": "header", `{"version":5}`: "version=5", string(encoded[:len(encoded)-5]): "line=10"} {
		if _, err := ReadRecord(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("err=%v, expected it to contain %q", err, expectedError)
		}
	}
}

func FuzzCheckSavedRecord(f *testing.F) {
	f.Add(encodeRecord(newCleanRecord()))
	f.Add([]byte(`{"version":1} {"operation":"cut"}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := ReadRecord(bytes.NewReader(data)); err == nil && !reflect.DeepEqual(Check(record), Check(record)) {
			t.Error("two checks of one record differ")
		}
	})
}
