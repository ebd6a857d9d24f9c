package secrets

import (
	"crypto/tls"
	"crypto/x509"
	"path/filepath"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestPublicCertificateIsSelectedByNameAndRenewed(t *testing.T) {
	const host = "east-0.video.example.com"
	authority, directory := createTestAuthority(t), t.TempDir()
	credentials := issueTestCredentials(t, authority, "east-0")
	testsupport.RequireSuccess(t, authority.IssueListenerCertificate(credentials.directory, []string{host}))
	createPair := func(commonName, dnsName string, lifetime time.Duration) (certificate, key file) {
		template := newCertificateTemplate(commonName, 0)
		template.DNSNames, template.NotAfter = []string{dnsName}, time.Now().Add(lifetime)
		certificatePEM, keyPEM, err := createCertificate(template, nil)
		testsupport.RequireSuccess(t, err)
		return file{"tls.crt", certificatePEM}, file{"tls.key", keyPEM}
	}
	firstCertificate, firstKey := createPair("first", "*.video.example.com", time.Hour)
	testsupport.RequireSuccess(t, writeFiles(directory, firstCertificate, firstKey))
	configuration, err := credentials.LoadListenerTLSConfig(UseHTTP,
		filepath.Join(credentials.directory, ListenerCertificateFile), filepath.Join(credentials.directory, ListenerKeyFile))
	testsupport.RequireSuccess(t, err)
	_, err = credentials.AddPublicCertificate(configuration, filepath.Join(directory, "absent"), filepath.Join(directory, "tls.key"))
	expectErrorText(t, err, "http.public_certificate_file")
	public, err := credentials.AddPublicCertificate(configuration, filepath.Join(directory, "tls.crt"), filepath.Join(directory, "tls.key"))
	testsupport.RequireSuccess(t, err)
	expectSubject := func(serverName, expectedSubject string) {
		t.Helper()
		pair, err := configuration.GetCertificate(&tls.ClientHelloInfo{ServerName: serverName})
		if err != nil || pair.Leaf.Subject.CommonName != expectedSubject {
			t.Errorf("serverName=%q: subject=%q expectedSubject=%q err=%v", serverName, pair.Leaf.Subject.CommonName, expectedSubject, err)
		}
	}
	for _, serverName := range []string{"", ListenerServerName, "east-0.example.com"} {
		expectSubject(serverName, "Coralreel HTTP listener")
	}

	expiredCertificate, expiredKey := createPair("expired", host, -time.Minute)
	otherCertificate, otherKey := createPair("other", "www.example.com", time.Hour)
	secondCertificate, secondKey := createPair("second", host, time.Hour)
	for _, step := range []struct {
		files                          []file
		expectedSubject, expectedError string
	}{
		{nil, "first", ""},
		{[]file{expiredCertificate, expiredKey}, "first", "expired at"},
		{[]file{otherCertificate, otherKey}, "first", "does not name the host"},
		{[]file{{"tls.crt", nil}}, "first", "parse key pair"},
		{[]file{secondCertificate}, "first", "does not match"},
		{[]file{secondKey}, "second", ""},
	} {
		testsupport.RequireSuccess(t, writeFiles(directory, step.files...))
		isRenewed, err := public.Renew(host)
		if step.expectedError == "" {
			testsupport.RequireSuccess(t, err)
		} else {
			expectErrorText(t, err, step.expectedError)
		}
		// A restart would load these files, and a reload follows every change of a token.
		statuses := credentials.InspectCertificates()
		restartError, reloadErr := statuses[len(statuses)-1].RestartError, credentials.Reload()
		if (restartError == "") != (err == nil) || (reloadErr == nil) != (err == nil) {
			t.Errorf("expectedError=%q: restartError=%q reloadErr=%v", step.expectedError, restartError, reloadErr)
		}
		if expectSubject(host, step.expectedSubject); isRenewed != (step.expectedSubject == "second") {
			t.Errorf("expectedError=%q: isRenewed=%t", step.expectedError, isRenewed)
		}
	}
	// The map has a node's former URL until `cluster set-urls`, which must prevent no reload.
	_, err = public.Renew("west-0.video.example.com")
	expectErrorText(t, err, "does not name the host")
	testsupport.RequireSuccess(t, credentials.Reload())
}

func TestBrowserCAIsValidOnlyForTheNodes(t *testing.T) {
	for _, nodeHosts := range [][]string{{"east-0.example.com"}, {"east-0.example.com", "10.0.0.1", "fd00::1"}} {
		authority, nodeDirectory := createTestAuthority(t), t.TempDir()
		_, err := authority.CreateBrowserCA([]string{nodeDirectory})
		expectErrorText(t, err, "no node")
		testsupport.RequireSuccess(t, authority.IssueListenerCertificate(nodeDirectory, nodeHosts))
		certificatePEM, err := authority.CreateBrowserCA([]string{t.TempDir(), nodeDirectory})
		testsupport.RequireSuccess(t, err)
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(certificatePEM)
		verifyHost := func(directory, host string) error {
			_, err := readListenerPair(t, directory).Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host})
			return err
		}
		for _, host := range nodeHosts {
			testsupport.RequireSuccess(t, verifyHost(nodeDirectory, host))
		}
		for _, host := range []string{"example.com", "www.example.com", "example.org", "10.0.0.2", "fd00::2"} {
			directory := t.TempDir()
			testsupport.RequireSuccess(t, authority.IssueListenerCertificate(directory, []string{host}))
			expectErrorText(t, verifyHost(directory, host), "not authorized to sign for this name")
		}
	}
}
