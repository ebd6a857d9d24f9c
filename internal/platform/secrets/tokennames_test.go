package secrets

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestCommentNamesOnlyTheNextToken(t *testing.T) {
	const token = "0123456789abcdef"
	for prefix, expectedName := range map[string]string{
		"": "", "# name: backup\n": "backup", "\uFEFF #NAME :  Web App 2. \r\n\r\n ": "web app 2.", "# the name: backup\n": "",
		"# name: backup\nfedcba9876543210\n": "", "# name: backup\n#fedcba9876543210\n": "",
		"# name: \"Quoted\"\n": "quoted", "# name: r&d (trust: safety)\n": "r&d (trust: safety)", "## name: mode\u0301ration\n": "mod\u00e9ration",
		"# name: backup\n# issued for ticket 123\n": "backup",
	} {
		path := filepath.Join(t.TempDir(), adminTokensFile)
		testsupport.RequireSuccess(t, os.WriteFile(path, []byte(prefix+token), 0o600))
		parsed, err := readTokenFile(path)
		if err != nil || !slices.Contains(parsed.tokens, token) || parsed.names[token] != expectedName {
			t.Errorf("prefix=%q: name=%q expectedName=%q err=%v", prefix, parsed.names[token], expectedName, err)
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

func TestInvalidNameIsRefused(t *testing.T) {
	for _, name := range []string{"", `""`, strings.Repeat("a", 65), "a\x00b", "caf\xe9", "admin:01234567"} {
		if _, err := parseTokenFile("\n# name: " + name + "\n0123456789abcdef"); err == nil || !strings.Contains(err.Error(), "line=2") {
			t.Errorf("name=%q err=%v", name, err)
		}
	}
}

func TestCommentsSurviveRotationInTheAuthorityOnly(t *testing.T) {
	directory, credentialsDirectory := filepath.Join(t.TempDir(), "authority"), t.TempDir()
	_, err := CreateAuthority(directory)
	testsupport.RequireSuccess(t, err)
	const template = "# Header\nTOKEN\n# name: former\n#aaaaaaaaaaaaaaaa\n# Ticket 123\n# name: backup\nTOKEN\n# Trailer\n"
	text := strings.Replace(strings.Replace(template, "TOKEN", "0123456789abcdef", 1), "TOKEN", "fedcba9876543210", 1)
	testsupport.RequireSuccess(t, os.WriteFile(filepath.Join(directory, deleteTokensFile), []byte(text), 0o600))
	for _, runStep := range []func(*Authority) error{
		(*Authority).AddTokens, (*Authority).RetireTokens,
		func(authority *Authority) error { return authority.IssueCredentials("east-0", credentialsDirectory) },
	} {
		authority, err := LoadAuthority(directory)
		testsupport.RequireSuccess(t, err)
		testsupport.RequireSuccess(t, runStep(authority))
	}
	for parent, expected := range map[string]string{directory: template, credentialsDirectory: "TOKEN\n# name: backup\nTOKEN\n"} {
		contents, err := os.ReadFile(filepath.Join(parent, deleteTokensFile))
		if actual := regexp.MustCompile(`[A-Z2-7]{26}`).ReplaceAllString(string(contents), "TOKEN"); err != nil || actual != expected {
			t.Errorf("actual=%q expected=%q err=%v", actual, expected, err)
		}
	}
}

// FuzzTokenFile checks that the tokens and their names are the same after their file was rewritten.
func FuzzTokenFile(f *testing.F) {
	f.Add("#Name : 'Café İ'\n# note\n0123456789abcdef\n# name: a\n# aaaaaaaaaaaaaaaa\nfedcba9876543210\n# end")
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := parseTokenFile(text)
		if err != nil {
			return
		}
		rewritten, err := parseTokenFile(parsed.formatText())
		if err != nil || !slices.Equal(rewritten.tokens, parsed.tokens) || !maps.Equal(rewritten.names, parsed.names) {
			t.Errorf("parsed=%q rewritten=%q err=%v", parsed, rewritten, err)
		}
	})
}
