package main

import "testing"

func TestEveryGuardMatchesTheSource(t *testing.T) {
	for _, guard := range listAllGuards() {
		if _, err := removeGuard("../../../..", guard); err != nil {
			t.Errorf("guard=%q: %v", guard.description, err)
		}
	}
}
