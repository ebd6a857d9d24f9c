package protocol

import (
	"strings"
	"testing"
)

func TestParseSettingsNamesTheCommand(t *testing.T) {
	for _, assignment := range []string{"stripe.width", "stripe.width=2", "width=4"} {
		_, err := ParseSettings([]string{assignment})
		if err == nil || !strings.HasPrefix(err.Error(), "cluster set") {
			t.Errorf("assignment=%q err=%v", assignment, err)
		}
	}
}
