package e2e

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coralreel/coralreel/internal/platform/config"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

func TestS3RevocationWithoutEffectFails(t *testing.T) {
	c := startS3Cluster(t)
	c.createBucket(c.newS3Client(0), new("videos"))
	c.createBucket(c.newS3Client(0), new("public"))
	var key map[string]string
	c.requireSuccess(json.Unmarshal([]byte(c.runS3Command("key", "create", "--json")), &key))
	c.runS3Command("key", "grant", key["access_key"], "videos", "--prefix", "s3://videos/incoming/", "--read")
	policy, err := c.newS3Client(0).GetBucketPolicy(t.Context(), &s3.GetBucketPolicyInput{Bucket: new("videos")})
	c.requireSuccess(err)
	c.expect(strings.Contains(*policy.Policy, ":::videos/incoming/*"), "policy=%s", *policy.Policy)
	_, err = c.tryS3Command("key", "revoke", key["access_key"], "public")
	c.expect(strings.Contains(fmt.Sprint(err), "has no grant"), "err=%v", err)
	c.runS3Command("key", "revoke", key["access_key"], "videos")
}

// The gateway reaches the cluster through a proxy with TLS, and trusts its certificate or an unrelated one.
func TestS3GatewayReloadsItsCAAndReportsAnUnreachableStore(t *testing.T) {
	c := startS3Cluster(t)
	c.createBucket(c.newS3Client(0), new("videos"))
	gateway, process := c.newS3Client(0), c.getState().S3.Gateways[0]
	c.runDev("kill", "s3-0")
	nodeURL, err := url.Parse(c.getNode("east-0").URL)
	c.requireSuccess(err)
	proxy := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(nodeURL))
	proxy.Config.ErrorLog = log.New(io.Discard, "", 0)
	proxy.StartTLS()
	t.Cleanup(proxy.Close)
	trustedPEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw})
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	c.requireSuccess(err)
	unrelatedDER, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
	c.requireSuccess(err)
	unrelatedPEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: unrelatedDER})

	configPath, caPath := process.ConfigFile+".tls", filepath.Join(t.TempDir(), "ca.crt")
	var values config.Values
	c.requireSuccess(config.DecodeFile(process.ConfigFile, &values))
	values["endpoints"], values["ca_file"] = []string{proxy.URL}, caPath
	encoded, err := values.Encode()
	c.requireSuccess(errors.Join(err, os.WriteFile(configPath, encoded, 0o600), os.WriteFile(caPath, trustedPEM, 0o600)))
	command := exec.CommandContext(t.Context(), filepath.Join(filepath.Dir(executable), "coralreel-s3"), "serve", "--config", configPath)
	testcluster.StartCommand(t, command, configPath+".log")
	t.Cleanup(func() { _ = command.Wait() }) // It reports the signal.
	waitForHealth := func(expectedStatus int) {
		c.waitUntil(func() error {
			response, err := http.Get(process.URL + "/_health")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			return checkCondition(response.StatusCode == expectedStatus, "status=%d expected=%d", response.StatusCode, expectedStatus)
		})
	}
	reloadCA := func(certificatePEM []byte) {
		c.requireSuccess(os.WriteFile(caPath, certificatePEM, 0o600))
		c.requireSuccess(command.Process.Signal(syscall.SIGHUP))
	}
	waitForHealth(http.StatusOK)
	reloadCA(unrelatedPEM)
	waitForHealth(http.StatusServiceUnavailable)
	reloadCA(trustedPEM)
	waitForHealth(http.StatusOK)
	c.waitUntil(func() error {
		input := &s3.PutObjectInput{Bucket: new("videos"), Key: new("clip"), Body: bytes.NewReader(make([]byte, 9000))}
		_, err := gateway.PutObject(t.Context(), input)
		return err
	})
}
