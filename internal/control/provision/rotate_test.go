package provision

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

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

func TestConcurrentRotationsLoseNoToken(t *testing.T) {
	topology, err := parseTopology(t, ExampleTopology)
	testsupport.RequireSuccess(t, err)
	outputDirectory := t.TempDir()
	_, err = CreateCluster(topology, outputDirectory, "")
	testsupport.RequireSuccess(t, err)
	tokens := make([]string, 8)
	var commands errgroup.Group
	for index := range tokens {
		commands.Go(func() error {
			_, err := RotateSecrets(outputDirectory, func(authority *secrets.Authority) (err error) {
				tokens[index], err = authority.IssueToken("upload", strconv.Itoa(index))
				return err
			})
			return err
		})
	}
	testsupport.RequireSuccess(t, commands.Wait())
	nodeDirectory := GetNodeDirectory(outputDirectory, topology.Regions[0].Nodes[0].Host)
	credentials, err := secrets.LoadCredentials(filepath.Join(nodeDirectory, credentialsDirectoryName))
	testsupport.RequireSuccess(t, err)
	for index, token := range tokens {
		if !credentials.IsUploadToken(token) {
			t.Errorf("the token with index=%d is lost", index)
		}
	}
}

func TestRepetitionCompletesAnInterruptedRevocation(t *testing.T) {
	topology, err := parseTopology(t, ExampleTopology)
	testsupport.RequireSuccess(t, err)
	outputDirectory := t.TempDir()
	_, err = CreateCluster(topology, outputDirectory, "")
	testsupport.RequireSuccess(t, err)
	var token string
	issued, err := RotateSecrets(outputDirectory, func(authority *secrets.Authority) (err error) {
		token, err = authority.IssueToken("admin", "contractor")
		return err
	})
	testsupport.RequireSuccess(t, err)
	revokeToken := func(authority *secrets.Authority) error { return authority.RevokeToken("contractor") }
	var interrupted sync.WaitGroup
	interrupted.Go(func() {
		_, _ = RotateSecrets(outputDirectory, func(authority *secrets.Authority) error {
			defer runtime.Goexit()
			return revokeToken(authority)
		})
	})
	interrupted.Wait()

	if _, err := RotateSecrets(outputDirectory, revokeToken); !errors.Is(err, errStepSkipped) {
		t.Errorf("error=%v expected=%v", err, errStepSkipped)
	}
	for _, process := range issued {
		if credentials, err := secrets.LoadCredentials(process.Directory); err != nil || credentials.IsAdminToken(token) {
			t.Errorf("process=%s error=%v, expected credentials without the revoked token", process.Name, err)
		}
	}
	// Neither that call nor a refused step affects the next one.
	if _, err := RotateSecrets(outputDirectory, revokeToken); err == nil || errors.Is(err, errStepSkipped) {
		t.Errorf("error=%v, expected an unknown name", err)
	}
	_, err = RotateSecrets(outputDirectory, (*secrets.Authority).AddTokens)
	testsupport.RequireSuccess(t, err)
}

func TestStepAfterAFailedOneSaysThatItWasSkipped(t *testing.T) {
	topology, err := parseTopology(t, ExampleTopology)
	testsupport.RequireSuccess(t, err)
	outputDirectory := t.TempDir()
	_, err = CreateCluster(topology, outputDirectory, "")
	testsupport.RequireSuccess(t, err)
	path := filepath.Join(GetNodeDirectory(outputDirectory, topology.Regions[0].Nodes[0].Host), credentialsDirectoryName)
	testsupport.RequireSuccess(t, errors.Join(os.RemoveAll(path), os.WriteFile(path, nil, 0o600)))
	for _, expectsSkip := range []bool{false, true} {
		isApplied := false
		_, err := RotateSecrets(outputDirectory, func(*secrets.Authority) error { isApplied = true; return nil })
		if err == nil || isApplied == expectsSkip || errors.Is(err, errStepSkipped) != expectsSkip {
			t.Errorf("expectsSkip=%t isApplied=%t error=%v", expectsSkip, isApplied, err)
		}
	}
}
