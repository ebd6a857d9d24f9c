package checker

import (
	"net/http"
	"slices"
	"testing"
	"time"
)

const (
	testRetention = 20 * time.Second
	statusBlocked = http.StatusUnavailableForLegalReasons
)

func newChange(second int, operation Operation, status int) Event {
	event := newEvent(second, operation, "east-0", keptVideo, status)
	event.HasRetryAfter = true
	return event
}

func markConditional(event *Event) { event.HasPrecondition = true }

func TestCheckCatchesPlantedVisibilityViolations(t *testing.T) {
	acknowledge := func(second int, operation Operation) Event { return newChange(second, operation, http.StatusNoContent) }
	serve := func(second int) Event { return newRead(second, "east-0", keptVideo) }
	inWest := func(event Event) Event { return modifyEvent(event, func(event *Event) { event.Node = "west-0" }) }
	block, retain := acknowledge(100, OperationBlock), acknowledge(100, OperationRetain)
	unblock, restore := acknowledge(110, OperationUnblock), acknowledge(110, OperationRestore)
	for name, testCase := range map[string]struct {
		planted      []Event
		expectedRule Rule // Empty if the events are allowed.
	}{
		"served 4 s after a block":           {[]Event{block, serve(104)}, ""},
		"served 6 s after a block":           {[]Event{block, serve(106)}, RuleResurrected},
		"served 6 s after a retention began": {[]Event{retain, serve(106)}, RuleResurrected},
		"served after an unblock":            {[]Event{block, unblock, serve(111)}, ""},
		"served after a restore":             {[]Event{retain, restore, serve(111)}, ""},
		"a restore lifts a block":            {[]Event{block, retain, restore, serve(120)}, RuleResurrected},
		"an unblock lifts a deletion":        {[]Event{block, retain, unblock, serve(120)}, RuleResurrected},
		"served while cut off":               {[]Event{acknowledge(12, OperationBlock), inWest(serve(25)), acknowledge(50, OperationUnblock)}, ""},
		"served 6 s after reconnecting":      {[]Event{acknowledge(12, OperationBlock), inWest(serve(36)), acknowledge(50, OperationUnblock)}, RuleResurrected},
		"451 without a block":                {[]Event{retain, newFailedRead(101, statusBlocked)}, RuleNotFound},
		"410 for a block":                    {[]Event{block, newFailedRead(101, http.StatusGone)}, RuleNotFound},
		"451 4 s after an unblock":           {[]Event{block, unblock, newFailedRead(114, statusBlocked)}, ""},
		"451 6 s after an unblock":           {[]Event{block, unblock, newFailedRead(116, statusBlocked)}, RuleNotFound},
		"410 4 s after a restore":            {[]Event{retain, restore, newFailedRead(114, http.StatusGone)}, ""},
		"410 6 s after a restore":            {[]Event{retain, restore, newFailedRead(116, http.StatusGone)}, RuleNotFound},
		"failed block takes effect":          {[]Event{newChange(100, OperationBlock, http.StatusServiceUnavailable), newFailedRead(120, statusBlocked), serve(121)}, ""},
		"failed block undoes an unblock":     {[]Event{newChange(100, OperationBlock, http.StatusServiceUnavailable), unblock, newFailedRead(120, statusBlocked)}, RuleNotFound},
		"unanswered delete undoes a restore": {[]Event{newChange(100, OperationRetain, 0), restore, newFailedRead(120, http.StatusGone)}, ""},
		"the same with a precondition":       {[]Event{modifyEvent(newChange(100, OperationRetain, 0), markConditional), restore, newFailedRead(120, http.StatusGone)}, RuleNotFound},
		"expiry after the retention":         {[]Event{retain, newChange(125, OperationRestore, http.StatusGone)}, ""},
		"expiry within the retention":        {[]Event{retain, newChange(115, OperationRestore, http.StatusGone)}, RuleNotFound},
		"expiry after a restore":             {[]Event{retain, restore, newChange(125, OperationRestore, http.StatusGone)}, RuleTwoWinners},
		"expiry of a second delete":          {[]Event{retain, restore, acknowledge(112, OperationRetain), newChange(135, OperationRestore, http.StatusGone)}, ""},
		"expiry under the first deadline":    {[]Event{retain, restore, acknowledge(112, OperationRetain), newChange(125, OperationRestore, http.StatusGone)}, RuleTwoWinners},
		"restore after an expiry":            {[]Event{retain, newChange(125, OperationBlock, http.StatusGone), acknowledge(126, OperationRestore)}, RuleTwoWinners},
		"unblock after an expiry":            {[]Event{retain, newChange(125, OperationBlock, http.StatusGone), acknowledge(126, OperationUnblock)}, RuleTwoWinners},
		"restore after a purge":              {[]Event{acknowledge(100, OperationDelete), restore}, RuleResurrected},
		"412 after an opposite request":      {[]Event{block, modifyEvent(newChange(101, OperationUnblock, http.StatusPreconditionFailed), markConditional)}, ""},
		"412 because of the other field":     {[]Event{block, modifyEvent(newChange(101, OperationRestore, http.StatusPreconditionFailed), markConditional)}, RuleInvalidFailure},
		"listing lacks a retained video":     {[]Event{retain, newList(110)}, ""},
		"listing has a retained video":       {[]Event{retain, newList(110, keptVideo)}, RuleResurrected},
		"listing lacks a restored video":     {[]Event{retain, restore, newList(120)}, RuleUnlisted},
		"listing lacks a blocked video":      {[]Event{block, newList(110)}, RuleUnlisted},
		"unblock in an isolated region":      {[]Event{inWest(acknowledge(20, OperationUnblock))}, RuleIsolatedWrite},
	} {
		record := newCleanRecord()
		record.Retention, record.Events = testRetention, append(record.Events, testCase.planted...)
		rules := slices.Compact(listRules(record))
		if testCase.expectedRule == "" && len(rules) > 0 || testCase.expectedRule != "" && !slices.Equal(rules, []Rule{testCase.expectedRule}) {
			t.Errorf("%s: rules=%v, expected %q", name, rules, testCase.expectedRule)
		}
	}
}
