//go:build external

package deploy

import (
	"os/exec"
	"strings"
	"testing"
)

// Shell functions replace every program that the script runs, so it changes nothing on this machine.
const postinstWithMocks = `
getent() { case "$ENTRIES" in *"$1"*) ;; *) return 2 ;; esac; }
groupadd() { ! getent group && ENTRIES="$ENTRIES group"; }
useradd() {
	case "$*" in *--user-group*) groupadd ;; *) getent group ;; esac || return 9
	! getent passwd && ENTRIES="$ENTRIES passwd"
}
install() { getent passwd && getent group; }
systemctl() { :; }
. ../../deploy/debian/postinst
echo "$ENTRIES"`

func TestPackageInstallsWithAnExistingUserOrGroup(t *testing.T) {
	for _, entries := range []string{"", "group", "passwd", "group passwd"} {
		command := exec.Command("/bin/sh", "-c", postinstWithMocks, "postinst", "configure")
		command.Env = []string{"PATH=" + t.TempDir(), "ENTRIES=" + entries}
		output, err := command.CombinedOutput()
		if err != nil || len(strings.Fields(string(output))) != 2 {
			t.Errorf("entries=%q: output=%q err=%v, expected a user and a group", entries, output, err)
		}
	}
}
