package secrets

import (
	"crypto/x509"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// writeListenerChain writes a key pair with one certificate for each element of remainingLifetimes, the leaf first.
func writeListenerChain(t *testing.T, directory string, notBefore time.Time, remainingLifetimes ...time.Duration) {
	var chainPEM []byte
	for index, lifetime := range remainingLifetimes {
		certificatePEM, keyPEM, err := createCertificate(&x509.Certificate{NotBefore: notBefore, NotAfter: time.Now().Add(lifetime)}, nil)
		testsupport.RequireSuccess(t, err)
		if chainPEM = append(chainPEM, certificatePEM...); index == 0 {
			testsupport.RequireSuccess(t, writeFiles(directory, file{ListenerKeyFile, keyPEM}))
		}
	}
	testsupport.RequireSuccess(t, writeFiles(directory, file{ListenerCertificateFile, chainPEM}))
}

func TestReloadRefusesInvalidListenerCertificate(t *testing.T) {
	credentials, directory := issueTestCredentials(t, createTestAuthority(t), "east-0"), t.TempDir()
	past := time.Unix(0, 0)
	writeListenerChain(t, directory, past, 48*time.Hour, 24*time.Hour)
	configuration, err := credentials.LoadListenerTLSConfig(UseHTTP,
		filepath.Join(directory, ListenerCertificateFile), filepath.Join(directory, ListenerKeyFile))
	testsupport.RequireSuccess(t, err)
	expectedPair, _ := configuration.GetCertificate(nil)
	for _, testCase := range []struct {
		notBefore     time.Time
		lifetimes     []time.Duration
		expectedError string
	}{
		{past, []time.Duration{-time.Minute}, "expired at"},
		{past, []time.Duration{time.Hour, -time.Minute}, "expired at"},
		{time.Now().Add(time.Hour), []time.Duration{2 * time.Hour}, "not valid before"},
	} {
		writeListenerChain(t, directory, testCase.notBefore, testCase.lifetimes...)
		expectErrorText(t, credentials.Reload(), testCase.expectedError)
		actualPair, _ := configuration.GetCertificate(nil)
		status := credentials.InspectCertificates()[2]
		if actualPair != expectedPair || status.RestartError == "" || time.Until(status.ExpiresAt).Round(time.Hour) != 24*time.Hour {
			t.Errorf("lifetimes=%v: isReplaced=%t status=%+v", testCase.lifetimes, actualPair != expectedPair, status)
		}
	}
	writeListenerChain(t, directory, past, time.Hour)
	testsupport.RequireSuccess(t, credentials.Reload())
	if actualPair, _ := configuration.GetCertificate(nil); actualPair == expectedPair {
		t.Error("a valid certificate was not loaded")
	}
}

func TestRestartErrorPrecedesExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		credentials := issueTestCredentials(t, createTestAuthority(t), "east-0")
		expiresAt := credentials.InspectCertificates()[0].ExpiresAt
		for _, remaining := range []time.Duration{2 * RestartMargin, RestartMargin / 2, -time.Second} {
			time.Sleep(time.Until(expiresAt) - remaining)
			if status := credentials.InspectCertificates()[0]; (status.RestartError != "") != (remaining < RestartMargin) {
				t.Errorf("remaining=%v status=%+v", remaining, status)
			}
		}
		expectErrorText(t, credentials.Reload(), "expired")
	})
}
