package secrets

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestTokensFileWithAnyLineEnding(t *testing.T) {
	expected := []string{strings.Repeat("a", minTokenLength), strings.Repeat("b", minTokenLength)}
	path := filepath.Join(t.TempDir(), "tokens")
	for _, lineEnding := range []string{"\n", "\r\n", "\r"} {
		testsupport.RequireSuccess(t, os.WriteFile(path, []byte(strings.Join(expected, lineEnding)+lineEnding), 0o600))
		if actual, err := ReadTokens(path); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("lineEnding=%q tokens=%q err=%v", lineEnding, actual, err)
		}
	}
}
