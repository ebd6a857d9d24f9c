package secrets

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func expectErrorText(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("err=%v expectedText=%q", err, expectedText)
	}
}

func createTestAuthority(t *testing.T) *Authority {
	authority, err := CreateAuthority(filepath.Join(t.TempDir(), "authority"))
	testsupport.RequireSuccess(t, err)
	return authority
}

func issueTestCredentials(t *testing.T, authority *Authority, name string) *Credentials {
	directory := filepath.Join(t.TempDir(), "credentials")
	testsupport.RequireSuccess(t, authority.IssueCredentials(name, directory))
	credentials, err := LoadCredentials(directory)
	testsupport.RequireSuccess(t, err)
	return credentials
}

// runHandshake returns the server's view of a handshake, and the errors of both sides.
func runHandshake(t *testing.T, client, server *tls.Config) (tls.ConnectionState, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireSuccess(t, err)
	defer listener.Close()
	clientSocket, err := net.Dial("tcp", listener.Addr().String())
	testsupport.RequireSuccess(t, err)
	defer clientSocket.Close()
	serverSocket, err := listener.Accept()
	testsupport.RequireSuccess(t, err)
	defer serverSocket.Close()
	clientErrors := make(chan error)
	go func() { clientErrors <- tls.Client(clientSocket, client).Handshake() }()
	secured := tls.Server(serverSocket, server)
	err = errors.Join(secured.Handshake(), <-clientErrors)
	return secured.ConnectionState(), err
}

func TestAuthorityIsNeverReplaced(t *testing.T) {
	created := createTestAuthority(t)
	if _, err := CreateAuthority(created.directory); !errors.Is(err, fs.ErrExist) {
		t.Errorf("err=%v, expected fs.ErrExist", err)
	}
	loaded, err := LoadAuthority(created.directory)
	testsupport.RequireSuccess(t, err)
	key := issueTestCredentials(t, loaded, "east-0").GetClusterKey()
	if len(key) != clusterKeyBytes || !bytes.Equal(key, created.shared.clusterKey) || loaded.GetAdminToken() != created.GetAdminToken() {
		t.Error("the loaded authority differs from the created one")
	}
	if other := createTestAuthority(t); bytes.Equal(other.shared.clusterKey, key) || other.GetAdminToken() == created.GetAdminToken() {
		t.Error("two authorities share a secret")
	}
	expectErrorText(t, createTestAuthority(t).IssueCredentials("east-0", created.directory), "another cluster")
}

func TestCredentialsArePrivateAndLackTheCAKey(t *testing.T) {
	authority := createTestAuthority(t)
	credentials := issueTestCredentials(t, authority, "east-0")
	for _, directory := range []string{authority.directory, credentials.directory} {
		testsupport.RequireSuccess(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().Perm()&0o077 != 0 {
				t.Errorf("path=%q mode=%v", path, info.Mode())
			}
			return err
		}))
	}
	if _, err := LoadAuthority(credentials.directory); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("err=%v, expected fs.ErrNotExist", err)
	}
}

func TestInvalidProcessNamesAreRejected(t *testing.T) {
	authority := createTestAuthority(t)
	for _, name := range []string{"", "east 0", "*.internal", "-east", "east-0\n", strings.Repeat("a", 65), "Coralreel.Internal"} {
		expectErrorText(t, authority.IssueCredentials(name, t.TempDir()), "name")
	}
}

func TestHandshakeChecksClusterAndName(t *testing.T) {
	authority := createTestAuthority(t)
	client, server := issueTestCredentials(t, authority, "east-0"), issueTestCredentials(t, authority, "west_1")
	for _, peerName := range []string{"west_1", ClusterServerName} {
		state, err := runHandshake(t, client.NewClientTLSConfig(peerName), server.NewServerTLSConfig())
		testsupport.RequireSuccess(t, err)
		if GetPeerName(state) != "east-0" || state.Version != tls.VersionTLS13 {
			t.Errorf("peerName=%q version=%x", GetPeerName(state), state.Version)
		}
	}
	_, err := runHandshake(t, client.NewClientTLSConfig("WEST_1"), server.NewServerTLSConfig())
	expectErrorText(t, err, `actualName="west_1"`)

	foreign := issueTestCredentials(t, createTestAuthority(t), "west_1")
	_, err = runHandshake(t, client.NewClientTLSConfig("west_1"), foreign.NewServerTLSConfig())
	expectErrorText(t, err, "unknown authority")
	foreignClient := foreign.NewClientTLSConfig("west_1")
	foreignClient.RootCAs = server.current.Load().roots
	_, err = runHandshake(t, foreignClient, server.NewServerTLSConfig())
	expectErrorText(t, err, "unknown authority")
}

func TestTokensRotateWithOverlap(t *testing.T) {
	authority := createTestAuthority(t)
	credentials := issueTestCredentials(t, authority, "east-0")
	oldAdminToken, oldUploadToken := authority.GetAdminToken(), authority.GetUploadToken()
	if credentials.IsAdminToken(oldUploadToken) || !credentials.IsUploadToken(oldAdminToken) || credentials.IsUploadToken("") {
		t.Error("only an admin token may have both permissions")
	}
	for _, step := range []struct {
		rotate          func() error
		isOldTokenValid bool
	}{{authority.AddTokens, true}, {authority.RetireTokens, false}} {
		testsupport.RequireSuccess(t, step.rotate())
		loaded, err := LoadAuthority(authority.directory)
		testsupport.RequireSuccess(t, err)
		testsupport.RequireSuccess(t, loaded.IssueCredentials("east-0", credentials.directory))
		testsupport.RequireSuccess(t, credentials.Reload())
		if !credentials.IsAdminToken(authority.GetAdminToken()) || !credentials.IsUploadToken(authority.GetUploadToken()) ||
			credentials.IsAdminToken(oldAdminToken) != step.isOldTokenValid || credentials.IsUploadToken(oldUploadToken) != step.isOldTokenValid {
			t.Errorf("isOldTokenValid=%v: wrong set of valid tokens", step.isOldTokenValid)
		}
	}
}

func TestCARotationKeepsAdjacentStepsCompatible(t *testing.T) {
	authority := createTestAuthority(t)
	first := issueTestCredentials(t, authority, "east-0")
	previous := first
	expectErrorText(t, authority.SwitchCA(), "no CA was added")
	for index, rotate := range []func(*Authority) error{(*Authority).AddCA, (*Authority).SwitchCA, (*Authority).RetireCA} {
		testsupport.RequireSuccess(t, rotate(authority))
		current := issueTestCredentials(t, authority, "east-0")
		for _, sides := range [][2]*Credentials{{previous, current}, {current, previous}} {
			_, err := runHandshake(t, sides[0].NewClientTLSConfig("east-0"), sides[1].NewServerTLSConfig())
			testsupport.RequireSuccess(t, err)
		}
		loaded, err := LoadAuthority(authority.directory)
		testsupport.RequireSuccess(t, err)
		if !loaded.ca.Leaf.Equal(authority.ca.Leaf) {
			t.Fatalf("stepIndex=%d: the stored CA differs from the one in memory", index)
		}
		if index == 0 {
			testsupport.RequireSuccess(t, loaded.AddCA())
			if !bytes.Equal(loaded.shared.caCertificatePEM, authority.shared.caCertificatePEM) {
				t.Error("a repeated AddCA changed the trusted certificates")
			}
			expectErrorText(t, loaded.RetireCA(), "does not sign yet")
		}
		previous = current
	}
	retiredClient := first.NewClientTLSConfig("east-0")
	retiredClient.RootCAs = previous.current.Load().roots
	_, err := runHandshake(t, retiredClient, previous.NewServerTLSConfig())
	expectErrorText(t, err, "unknown authority")
}

func TestExistingConfigurationUsesRenewedCertificate(t *testing.T) {
	authority := createTestAuthority(t)
	credentials := issueTestCredentials(t, authority, "east-0")
	client, server := credentials.NewClientTLSConfig("east-0"), credentials.NewServerTLSConfig()
	previous := credentials.current.Load().certificate.Leaf
	testsupport.RequireSuccess(t, authority.IssueCredentials("east-0", credentials.directory))
	testsupport.RequireSuccess(t, credentials.Reload())
	state, err := runHandshake(t, client, server)
	testsupport.RequireSuccess(t, err)
	if actual := state.PeerCertificates[0]; actual.Equal(previous) || !actual.Equal(credentials.current.Load().certificate.Leaf) {
		t.Error("the handshake did not use the renewed certificate")
	}
}

func TestFailedReloadKeepsCredentials(t *testing.T) {
	authority := createTestAuthority(t)
	for _, testCase := range []struct {
		replacement  file
		expectedText string
	}{
		{file{adminTokensFile, []byte("# none\n")}, "has no token"},
		{file{uploadTokensFile, []byte("\nshort\n")}, "line=2"},
		{file{clusterKeyFile, []byte("00")}, "64 hexadecimal digits"},
		{file{clusterKeyFile, bytes.Repeat([]byte("0"), 64)}, "cluster key has changed"},
		{file{keyFile, nil}, "parse key pair"},
		{file{caCertificateFile, nil}, "no PEM certificate"},
		{file{caCertificateFile, createTestAuthority(t).shared.caCertificatePEM}, "unknown authority"},
	} {
		credentials := issueTestCredentials(t, authority, "east-0")
		before := credentials.current.Load()
		testsupport.RequireSuccess(t, writeFiles(credentials.directory, testCase.replacement))
		expectErrorText(t, credentials.Reload(), testCase.expectedText)
		if credentials.current.Load() != before {
			t.Errorf("file=%s: a failed reload replaced the credentials", testCase.replacement.name)
		}
	}
	credentials := issueTestCredentials(t, authority, "east-0")
	testsupport.RequireSuccess(t, authority.IssueCredentials("east-1", credentials.directory))
	expectErrorText(t, credentials.Reload(), `expectedName="east-0"`)
}

func TestFilesMayHaveByteOrderMarkAndCRLF(t *testing.T) {
	authority := createTestAuthority(t)
	credentials := issueTestCredentials(t, authority, "east-0")
	entries, err := os.ReadDir(credentials.directory)
	testsupport.RequireSuccess(t, err)
	for _, entry := range entries {
		contents, err := os.ReadFile(filepath.Join(credentials.directory, entry.Name()))
		testsupport.RequireSuccess(t, err)
		edited := "\uFEFF" + strings.ReplaceAll(string(contents), "\n", " \r\n")
		testsupport.RequireSuccess(t, writeFiles(credentials.directory, file{entry.Name(), []byte(edited)}))
	}
	testsupport.RequireSuccess(t, credentials.Reload())
	if !credentials.IsAdminToken(authority.GetAdminToken()) {
		t.Error("the admin token is not valid")
	}
}
