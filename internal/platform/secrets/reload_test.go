package secrets

import (
	"crypto/tls"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestFailedReloadChangesNothing(t *testing.T) {
	for _, damagedName := range []string{ListenerKeyFile, keyFile} {
		authority := createTestAuthority(t)
		credentials, previousToken := issueTestCredentials(t, authority, "east-0"), authority.GetAdminToken()
		directories := map[string]string{ListenerKeyFile: t.TempDir(), keyFile: credentials.directory}
		listenerDirectory := directories[ListenerKeyFile]
		writeListenerChain(t, listenerDirectory, time.Unix(0, 0), time.Hour)
		configuration, err := credentials.LoadListenerTLSConfig(UseHTTP,
			filepath.Join(listenerDirectory, ListenerCertificateFile), filepath.Join(listenerDirectory, ListenerKeyFile))
		testsupport.RequireSuccess(t, err)
		expectedPair, _ := configuration.GetCertificate(nil)

		writeListenerChain(t, listenerDirectory, time.Unix(0, 0), time.Hour)
		testsupport.RequireSuccess(t, errors.Join(authority.AddTokens(), authority.RetireTokens(),
			authority.IssueCredentials("east-0", credentials.directory), writeFiles(directories[damagedName], file{name: damagedName})))
		expectErrorText(t, credentials.Reload(), damagedName)
		if actualPair, _ := configuration.GetCertificate(nil); actualPair != expectedPair || !credentials.IsAdminToken(previousToken) {
			t.Errorf("damagedName=%s: the failed reload replaced the tokens or the listener's certificate", damagedName)
		}
	}
}

func TestMemoryFilesFollowReload(t *testing.T) {
	authority := createTestAuthority(t)
	credentials := issueTestCredentials(t, authority, "east-0")
	files, err := NewMemoryFiles(credentials)
	testsupport.RequireSuccess(t, err)
	paths := files.GetPaths()
	for reloadCount := range 3 {
		testsupport.RequireSuccess(t, authority.IssueCredentials("east-0", credentials.directory))
		pair, err := tls.LoadX509KeyPair(paths.Certificate, paths.Key)
		if err != nil || !pair.Leaf.Equal(credentials.current.Load().certificate.Leaf) {
			t.Fatalf("reloadCount=%d: the files lack the loaded key pair: err=%v", reloadCount, err)
		}
		testsupport.RequireSuccess(t, errors.Join(credentials.Reload(), files.UpdateContents()))
	}
}
