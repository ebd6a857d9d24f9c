//go:build external

package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// stubProgram stands for every program that the runbooks call to read or change something. It logs
// its command line, and fails without output if that equals $FAILING_CALL. As ssh, it runs the remote
// command on this machine, among the same stubs.
const stubProgram = `#!/bin/sh
call="${0##*/} $*"
echo "$call" >>calls.log
[ "$call" != "$FAILING_CALL" ] || exit 1
case "$call" in
ssh*) shift; exec sh -c "$*" ;;
"gpg --symmetric"* | "tar -xz"* | cmp*) while read -r line; do :; done ;;
"coralreel cluster show --json") echo '{"has_quorum": true, "controllers": [{"name": "a-controller"}, {"name": "a"}]}' ;;
"coralreel status --stop-sets --json") echo '{"stop_sets": [{"nodes": ["b"]}, {"nodes": ["a", "ip-10-0-0-1", "absent"]}]}' ;;
journalctl*) echo 'reloaded certificates and tokens' ;;
*) echo output ;;
esac
`

// pollLimit ends a loop that polls a failing command, which is its correct reaction.
const pollLimit = "sleep() { ((++sleep_count < 3)) || exit 1; }\n"

// sourceCommand loads deploy/operator.sh from the path at which the package installs it.
const sourceCommand = "source /usr/share/coralreel/operator.sh\n"

func readSourceFile(t *testing.T, path string) string {
	content, err := os.ReadFile(testcluster.GetSourcePath(path))
	testcluster.Require(t, err)
	return string(content)
}

// readCommandBlocks returns the shell blocks between two headings, with the content of its file in place of sourceCommand.
func readCommandBlocks(t *testing.T, path, firstHeading, nextHeading string) (blocks []string) {
	page := strings.ReplaceAll(readSourceFile(t, path), sourceCommand, readSourceFile(t, "deploy/operator.sh"))
	_, text, _ := strings.Cut(page, firstHeading)
	text, _, _ = strings.Cut(text, nextHeading)
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(text, -1) {
		blocks = append(blocks, match[1])
	}
	if len(blocks) == 0 {
		t.Fatalf("path=%s has no commands below heading=%q", path, firstHeading)
	}
	return blocks
}

// createOperatorDirectory returns a directory with a deployment of the host "a", and the stubs in bin.
func createOperatorDirectory(t *testing.T) string {
	directory := t.TempDir()
	for _, path := range []string{"bin", "recovered", "deployment/authority", "deployment/nodes/a", "deployment/controllers/a-controller"} {
		testcluster.Require(t, os.MkdirAll(filepath.Join(directory, path), 0o700))
	}
	for _, name := range strings.Fields("coralreel coralreel-s3 aws ssh rsync systemctl journalctl dpkg gpg tar rm cp mkdir cat head cmp date sleep") {
		testcluster.Require(t, os.WriteFile(filepath.Join(directory, "bin", name), []byte(stubProgram), 0o700))
	}
	testcluster.Require(t, os.WriteFile(filepath.Join(directory, "deployment/authority/admin.tokens"), []byte("token\n"), 0o600))
	return directory
}

func runCommandBlock(directory, script, failingCall string) (calls []string, output []byte, err error) {
	logPath := filepath.Join(directory, "calls.log")
	if err := os.WriteFile(logPath, nil, 0o600); err != nil {
		return nil, nil, err
	}
	command := exec.Command("bash", "-c", pollLimit+script)
	command.Dir = directory
	command.Env = append(strings.Fields("HOST=a NAME=a NEW_HOSTS=b OLD_HOSTS=c REGION=west ID=id PACKAGE=p.deb BACKUP=backup.gpg"),
		"PATH="+filepath.Join(directory, "bin")+":"+os.Getenv("PATH"), "FAILING_CALL="+failingCall)
	output, err = command.CombinedOutput()
	log, _ := os.ReadFile(logPath) // It was written above.
	return slices.Compact(slices.Sorted(strings.Lines(string(log)))), output, err
}

func TestFunctionsPassAddressesToSSHAndNamesToTheCLI(t *testing.T) {
	definitions := readSourceFile(t, "deploy/operator.sh")
	for host, name := range map[string]string{"10.0.0.1": "ip-10-0-0-1", "fd00::1": "ip-fd00--1", "ip-a.example.com": "ip-a.example.com"} {
		directory := createOperatorDirectory(t)
		testcluster.Require(t, os.Rename(filepath.Join(directory, "deployment/nodes/a"), filepath.Join(directory, "deployment/nodes", name)))
		script := "for_each_host node copy_configuration && for_each_host node restart_process"
		calls, output, err := runCommandBlock(directory, definitions+script, "")
		for _, expectedText := range []string{"ssh root@" + host + " ", "nodes/" + name + "// root@[" + host + "]:", "--node " + name + "\n"} {
			if err != nil || !strings.Contains(strings.Join(calls, ""), expectedText) {
				t.Errorf("calls=%q lack expectedText=%q: err=%v output=%s", calls, expectedText, err, output)
			}
		}
	}
}

func TestAdminTokenIsTheFirstLineThatANodeAccepts(t *testing.T) {
	directory := createOperatorDirectory(t)
	script := readSourceFile(t, "deploy/operator.sh") + "read_admin_token && printenv CORALREEL_TOKEN"
	for text, expected := range map[string]string{
		"first": "first\n", "# name: operations\nfirst\nsecond\n": "first\n", "\uFEFF\r\n  # a comment\r\n\tfirst \r\n": "first\n", "# no token\n": "",
	} {
		testcluster.Require(t, os.WriteFile(filepath.Join(directory, "deployment/authority/admin.tokens"), []byte(text), 0o600))
		if _, output, err := runCommandBlock(directory, script, ""); string(output) != expected || (err == nil) != (expected != "") {
			t.Errorf("text=%q output=%q expected=%q err=%v", text, output, expected, err)
		}
	}
}

func TestWaitForOneControllerIgnoresAnotherLostOne(t *testing.T) {
	const stub = `coralreel() { echo '{"has_quorum": true, "controllers": [{"name": "moved"}, {"name": "lost", "problem": "unreachable"}]}'; }; `
	directory, definitions := createOperatorDirectory(t), readSourceFile(t, "deploy/operator.sh")
	for name, expectsReturn := range map[string]bool{"moved": true, "lost": false, "unknown": false, "": false} {
		if _, output, err := runCommandBlock(directory, definitions+stub+"wait_for_controllers "+name, ""); (err == nil) != expectsReturn {
			t.Errorf("name=%q err=%v output=%s", name, err, output)
		}
	}
}

func TestFunctionsFollowMovedProcess(t *testing.T) {
	directory := createOperatorDirectory(t)
	for _, path := range []string{"deployment/nodes/a/host", "deployment/controllers/a-controller/host"} {
		testcluster.Require(t, os.WriteFile(filepath.Join(directory, path), []byte("new\n"), 0o600))
	}
	script := "for_each_host controller copy_configuration && for_each_host node restart_process"
	calls, output, err := runCommandBlock(directory, readSourceFile(t, "deploy/operator.sh")+script, "")
	for _, expectedText := range []string{"controllers/a-controller// root@[new]:", "--node a\n", "ssh root@new "} {
		if err != nil || !strings.Contains(strings.Join(calls, ""), expectedText) {
			t.Errorf("calls=%q lack expectedText=%q: err=%v output=%s", calls, expectedText, err, output)
		}
	}
}

func TestNodesOfStopSetRestartAfterOneStatus(t *testing.T) {
	directory := createOperatorDirectory(t)
	for _, name := range []string{"b", "ip-10-0-0-1"} {
		testcluster.Require(t, os.Mkdir(filepath.Join(directory, "deployment/nodes", name), 0o700))
	}
	_, _, err := runCommandBlock(directory, readSourceFile(t, "deploy/operator.sh")+"restart_stop_sets", "")
	testcluster.Require(t, err)
	log, err := os.ReadFile(filepath.Join(directory, "calls.log"))
	testcluster.Require(t, err)
	calls := strings.Join(regexp.MustCompile(`status|root@\S+`).FindAllString(string(log), -1), " ")
	if calls != "status root@a root@10.0.0.1 status root@b" && calls != "status root@10.0.0.1 root@a status root@b" {
		t.Errorf("calls=%q, expected a status before each set, and the larger set first", calls)
	}
}

// TestRunbookFailsWheneverOneOfItsCommandsFails runs each block of the manual, once for each of its calls.
func TestRunbookFailsWheneverOneOfItsCommandsFails(t *testing.T) {
	directory, definitions := createOperatorDirectory(t), ""
	for _, block := range slices.Concat(
		readCommandBlocks(t, "docs/deployment.md", "## Create the cluster", "## TLS"),
		readCommandBlocks(t, "docs/runbooks.md", "# Runbooks", "\x00")) {
		calls, output, err := runCommandBlock(directory, definitions+block, "")
		if err != nil {
			t.Errorf("the block fails although its commands succeed: err=%v output=%q\n%s", err, output, block)
		}
		if len(calls) == 0 {
			definitions += block
		}
		for _, call := range calls {
			if _, _, err := runCommandBlock(directory, definitions+block, strings.TrimSuffix(call, "\n")); err == nil {
				t.Errorf("the block succeeds although call=%q fails:\n%s", call, block)
			}
		}
	}
	if _, _, err := runCommandBlock(t.TempDir(), definitions+"for_each_host node true", ""); err == nil {
		t.Error("for_each_host succeeds outside the operator's directory")
	}
}
