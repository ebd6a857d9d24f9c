package secrets

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestCommentNamesOnlyTheNextToken(t *testing.T) {
	const token = "0123456789abcdef"
	for prefix, expectedName := range map[string]string{
		"": "", "# name: backup\n": "backup", "\uFEFF #NAME :  Web App 2. \r\n\r\n ": "web app 2.", "# the name: backup\n": "",
		"# name: \"quoted\"\n": "", "# name:\n": "", "# name: backup\nfedcba9876543210\n": "", "# name: backup\n#fedcba9876543210\n": "",
	} {
		path := filepath.Join(t.TempDir(), adminTokensFile)
		testsupport.RequireSuccess(t, os.WriteFile(path, []byte(prefix+token), 0o600))
		tokens, names, err := readNamedTokens(path)
		if err != nil || !slices.Contains(tokens, token) || names[token] != expectedName {
			t.Errorf("prefix=%q: name=%q expectedName=%q err=%v", prefix, names[token], expectedName, err)
		}
	}
}

func TestNamesSurviveRotationUntilRevocation(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "authority")
	authority, err := CreateAuthority(directory)
	testsupport.RequireSuccess(t, err)
	getName := func(token string) string {
		stored, err := LoadAuthority(directory)
		testsupport.RequireSuccess(t, err)
		credentialsDirectory := t.TempDir()
		testsupport.RequireSuccess(t, stored.IssueCredentials("east-0", credentialsDirectory))
		credentials, err := LoadCredentials(credentialsDirectory)
		testsupport.RequireSuccess(t, err)
		return credentials.GetTokenName(token)
	}
	oldToken, err := authority.IssueToken(" Delete", "Backup ")
	testsupport.RequireSuccess(t, err)
	for _, arguments := range [][2]string{{"delete", "backup"}, {"../x", "other"}, {"admin", "a\nb"}, {"admin", ""}, {"admin", "admin:01234567"}} {
		if _, err := authority.IssueToken(arguments[0], arguments[1]); err == nil {
			t.Errorf("IssueToken accepted %q", arguments)
		}
	}
	testsupport.RequireSuccess(t, authority.AddTokens())
	newToken := authority.shared.tokens[deleteTokensFile][1]
	expectNames := func(expectedNames ...string) {
		t.Helper()
		if names := []string{getName(oldToken), getName(newToken)}; !slices.Equal(names, expectedNames) {
			t.Errorf("names=%q expectedNames=%q", names, expectedNames)
		}
	}
	expectNames("backup", "backup")
	testsupport.RequireSuccess(t, authority.RetireTokens())
	expectNames("", "backup")
	testsupport.RequireSuccess(t, authority.RevokeToken("BACKUP"))
	expectNames("", "")
	adminName := getName(authority.GetAdminToken())
	if !strings.HasPrefix(adminName, "admin:") || authority.RevokeToken(adminName) == nil || authority.RevokeToken("backup") == nil {
		t.Errorf("adminName=%q, or RevokeToken accepted the only admin token or an unknown name", adminName)
	}
}

// FuzzNameComment checks that a name is the same after its file was rewritten.
func FuzzNameComment(f *testing.F) {
	f.Add("#Name : Café İ")
	f.Fuzz(func(t *testing.T, line string) {
		name := parseNameComment(line)
		if rewrittenName := parseNameComment(nameCommentPrefix + name); rewrittenName != name {
			t.Errorf("name=%q rewrittenName=%q", name, rewrittenName)
		}
	})
}
