package status

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestNodeWithCertificateOfRetiredCAIsNotSafeToStop(t *testing.T) {
	root, names := t.TempDir(), []string{"east-0", "east-1"}
	authority, err := secrets.CreateAuthority(filepath.Join(root, "authority"))
	testsupport.RequireSuccess(t, err)
	testsupport.RequireSuccess(t, authority.IssueCredentials(names[0], filepath.Join(root, "backup")))
	issueCredentials := func(name string) string {
		directory := filepath.Join(root, name)
		testsupport.RequireSuccess(t, os.RemoveAll(directory))
		testsupport.RequireSuccess(t, authority.IssueCredentials(name, directory))
		return directory
	}
	credentials := map[string]*secrets.Credentials{}
	for _, name := range names {
		credentials[name], err = secrets.LoadCredentials(issueCredentials(name))
		testsupport.RequireSuccess(t, err)
	}
	requireSafeToStop := func(step string, index int, isExpected bool) {
		t.Helper()
		cluster := Cluster{CollectedAt: time.Now()}
		for _, name := range names {
			cluster.Nodes = append(cluster.Nodes, Node{Name: name, IsSafeToStop: true, Report: Report{Certificates: credentials[name].InspectCertificates()}})
		}
		cluster.markUnrestartableNodes()
		if node := cluster.Nodes[index]; node.IsSafeToStop != isExpected {
			t.Errorf("%s: node=%s isSafeToStop=%t reason=%q", step, node.Name, node.IsSafeToStop, node.UnsafeToStopReason)
		}
	}
	for _, rotate := range []func() error{authority.AddCA, authority.SwitchCA, authority.RetireCA} {
		testsupport.RequireSuccess(t, rotate())
		for index, name := range names {
			issueCredentials(name)
			requireSafeToStop("rotation", index, true)
			testsupport.RequireSuccess(t, credentials[name].Reload())
		}
	}
	testsupport.RequireSuccess(t, os.RemoveAll(filepath.Join(root, names[0])))
	testsupport.RequireSuccess(t, os.Rename(filepath.Join(root, "backup"), filepath.Join(root, names[0])))
	requireSafeToStop("old files", 0, false)
	requireSafeToStop("old files of a peer", 1, true)
}
