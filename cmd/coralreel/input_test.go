package main

import (
	"io"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/coralreel/coralreel/internal/platform/httputil"
)

func TestDeleteReadsListsAsEditorsWriteThem(t *testing.T) {
	f := newVideoCommandFixture(t)
	encodeUTF16 := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String
	for _, template := range []string{"<1>\r<2>\r", "# Ticket 123\r\n\"<1>\"\r\n '<2>' ", "<1>,\n,\n\"<2>\";;\n"} {
		for _, isUTF16 := range []bool{false, true} {
			f.input = strings.NewReplacer("<1>", f.AddVideo([]byte("a"), ""), "<2>", f.AddVideo([]byte("b"), "")).Replace(template)
			if isUTF16 {
				var err error
				f.input, err = encodeUTF16(f.input)
				f.checkError(err)
			}
			if f.runCommand(exitSuccess, "delete", "-"); len(f.ListIDs()) != 0 {
				t.Fatalf("template=%q isUTF16=%t remainingCount=%d", template, isUTF16, len(f.ListIDs()))
			}
		}
	}
	for _, f.input = range []string{"", "# Ticket 123\n\n"} {
		f.checkOutput("delete -", exitUsage, "no ID")
	}
}

func TestDurationFlagsTakeTheUnitsOfSettings(t *testing.T) {
	f := newAdminFixture(t, map[string]any{})
	id := f.AddVideo([]byte("video"), "")
	bodies := make(chan string, 2)
	f.SetFault(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		if body, _ := io.ReadAll(request.Body); len(body) > 0 {
			bodies <- string(body)
		}
		_, _ = io.WriteString(writer, `{"url": "/v1/private/token"}`)
	})
	for commandLine, expected := range map[string]string{"read-url --expires-in 1d ": `:86400}`, "promote --for 2days ": `"48h0m0s"`} {
		f.checkOutput(commandLine+id, exitSuccess)
		if body := <-bodies; !strings.Contains(body, expected) {
			t.Errorf("commandLine=%q body=%s expected=%s", commandLine, body, expected)
		}
	}
}

func TestDemotionThatKeepsPinsSkipsDeletedVideos(t *testing.T) {
	f := newAdminFixture(t, map[string]any{})
	id := f.AddVideo([]byte("video"), "")
	f.SetFault(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		if request.Method == http.MethodPost {
			httputil.WriteProblem(writer, http.StatusGone, "video is deleted")
			return
		}
		_, _ = io.WriteString(writer, "{}")
	})
	f.checkOutput("demote --keep-pins "+id, exitSuccess)
	f.checkOutput("demote "+id, exitFailure, "410")
}

func TestRoutesKeepTheGroupAndTheModeOfAFile(t *testing.T) {
	f := newVideoCommandFixture(t)
	f.checkError(os.WriteFile("proxy.cfg", nil, 0o640))
	// Root may choose any group, and another user one of its own.
	groupIDs, err := os.Getgroups()
	f.checkError(err)
	expectedGroupID := os.Getgid()
	for _, groupID := range append(groupIDs, 1) {
		if groupID != os.Getgid() && os.Chown("proxy.cfg", -1, groupID) == nil {
			expectedGroupID = groupID
		}
	}
	var previous, actual syscall.Stat_t
	f.checkError(syscall.Stat("proxy.cfg", &previous))
	changedPaths, err := writeChangedFiles([]proxyFile{{"proxy.cfg", "routes"}})
	f.checkError(err)
	f.checkError(syscall.Stat("proxy.cfg", &actual))
	if len(changedPaths) != 1 || int(actual.Gid) != expectedGroupID || actual.Mode != previous.Mode {
		t.Errorf("changedPaths=%q gid=%d expectedGid=%d mode=%o expectedMode=%o", changedPaths, actual.Gid, expectedGroupID, actual.Mode, previous.Mode)
	}
}
