package replay

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestPatchMustMatchTheLibrary(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "proc.go")
	testsupport.RequireSuccess(t, os.WriteFile(path, []byte("once twice twice"), 0o600))
	contents, err := patchLibrary(directory, []patch{appendText("proc.go", "once", "!"), replaceAllText("*.go", "twice", "2")})
	if expected := "once! 2 2"; err != nil || contents[path] != expected {
		t.Errorf("content=%q err=%v, expected %q", contents[path], err, expected)
	}
	for expectedText, rejected := range map[string]patch{
		`pattern=proc.go has matchCount=0 of "absent"`: replaceText("proc.go", "absent", ""),
		`pattern=proc.go has matchCount=2 of "twice"`:  replaceText("proc.go", "twice", ""),
		`pattern=moved.go has matchCount=0 of "once"`:  replaceAllText("moved.go", "once", ""),
	} {
		_, err := patchLibrary(directory, []patch{rejected})
		if err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("err=%v, expected %q", err, expectedText)
		}
	}
}
