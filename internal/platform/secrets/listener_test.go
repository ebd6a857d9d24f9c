package secrets

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func readListenerPair(t *testing.T, directory string) tls.Certificate {
	pair, err := ReadKeyPair(filepath.Join(directory, ListenerCertificateFile), filepath.Join(directory, ListenerKeyFile))
	testsupport.RequireSuccess(t, err)
	return pair
}

func TestListenerCertificateIsNoPeerCredential(t *testing.T) {
	authority := createTestAuthority(t)
	node, peer := issueTestCredentials(t, authority, "east-0"), issueTestCredentials(t, authority, "west-0")
	testsupport.RequireSuccess(t, authority.IssueListenerCertificate(node.directory, []string{"east-0"}))
	pair := readListenerPair(t, node.directory)

	client := node.NewClientTLSConfig("west-0")
	client.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
	_, err := runHandshake(t, client, peer.NewServerTLSConfig())
	expectErrorText(t, err, "incompatible key usage")
	_, err = runHandshake(t, peer.NewClientTLSConfig(ClusterServerName), &tls.Config{Certificates: []tls.Certificate{pair}})
	expectErrorText(t, err, "not "+ClusterServerName)

	for source, destination := range map[string]string{ListenerCertificateFile: certificateFile, ListenerKeyFile: keyFile} {
		testsupport.RequireSuccess(t, os.Rename(filepath.Join(node.directory, source), filepath.Join(node.directory, destination)))
	}
	_, err = LoadCredentials(node.directory)
	expectErrorText(t, err, "not "+ClusterServerName)

	for host, expectedText := range map[string]string{ClusterServerName: "reserved", "Coralreel.Internal.": "reserved", "*.internal": "wildcards"} {
		expectErrorText(t, authority.IssueListenerCertificate(node.directory, []string{host}), expectedText)
	}
}

func TestListenerCertificateKeepsItsHostsUnderTheNextCA(t *testing.T) {
	authority := createTestAuthority(t)
	directory, hosts := issueTestCredentials(t, authority, "east-0").directory, []string{"east-0.example.com", "10.0.0.1", "::1"}
	testsupport.RequireSuccess(t, authority.IssueListenerCertificate(directory, hosts))
	for _, step := range []func() error{authority.AddCA, authority.SwitchCA, authority.RetireCA} {
		testsupport.RequireSuccess(t, step())
		testsupport.RequireSuccess(t, authority.IssueCredentials("east-0", directory))
		roots, err := authority.LoadListenerRoots()
		testsupport.RequireSuccess(t, err)
		server := &tls.Config{Certificates: []tls.Certificate{readListenerPair(t, directory)}}
		for _, host := range append(hosts, ListenerServerName) {
			_, err := runHandshake(t, &tls.Config{RootCAs: roots, ServerName: host}, server)
			testsupport.RequireSuccess(t, err)
		}
		_, err = runHandshake(t, &tls.Config{RootCAs: roots, ServerName: "west-0.example.com"}, server)
		expectErrorText(t, err, "not west-0.example.com")
	}
}
