package provision

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestRotationFollowsSymbolicLinks(t *testing.T) {
	topology, err := parseTopology(t, ExampleTopology)
	testsupport.RequireSuccess(t, err)
	outputDirectory, target := t.TempDir(), filepath.Join(t.TempDir(), "node")
	_, err = CreateCluster(topology, outputDirectory, "")
	testsupport.RequireSuccess(t, err)
	previous, err := secrets.LoadAuthority(GetAuthorityDirectory(outputDirectory))
	testsupport.RequireSuccess(t, err)
	link := GetNodeDirectory(outputDirectory, topology.Regions[0].Nodes[0].Host)
	testsupport.RequireSuccess(t, errors.Join(os.Rename(link, target), os.Symlink(target, link)))

	_, err = RotateSecrets(outputDirectory, func(authority *secrets.Authority) error {
		return errors.Join(authority.AddTokens(), authority.RetireTokens())
	})
	testsupport.RequireSuccess(t, err)
	credentials, err := secrets.LoadCredentials(filepath.Join(link, credentialsDirectoryName))
	testsupport.RequireSuccess(t, err)
	if credentials.IsAdminToken(previous.GetAdminToken()) {
		t.Error("the linked node accepts the retired admin token")
	}

	testsupport.RequireSuccess(t, os.RemoveAll(target))
	if _, err := RotateSecrets(outputDirectory, nil); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a dangling link gave err=%v", err)
	}
}
