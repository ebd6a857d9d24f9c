package secrets

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTokenLineIsOnlyAToken(t *testing.T) {
	const token = "0123456789abcdefXYZ"
	path := filepath.Join(t.TempDir(), adminTokensFile)
	for line, isValid := range map[string]bool{
		token: true, " " + token + "\t": true, token + "+/-_.~==": true, token + "=": true,
		`"` + token + `"`: false, "'" + token + "'": false, "“" + token + "”": false, "\u200b" + token: false,
		"NAME=" + token: false, "name:" + token: false, token + ",": false, token + "#old": false,
		"${CORALREEL_ADMIN_TOKEN}": false, "CORALREEL_ADMIN_TOKEN=": false,
	} {
		if err := os.WriteFile(path, []byte("# current\n"+line+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := ReadTokens(path)
		if (err == nil) != isValid {
			t.Errorf("line=%q err=%v isValid=%t", line, err, isValid)
		}
		if err != nil && (!strings.Contains(err.Error(), "line=2") || strings.Contains(err.Error(), token)) {
			t.Errorf("err=%v, expected the line number without the token", err)
		}
	}
}
