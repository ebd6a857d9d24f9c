package deploy

import (
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// tryHandshake presents credentials, or no certificate if they are nil, and returns the server's rejection.
func tryHandshake(address string, credentials *secrets.Credentials) error {
	// The client accepts any server, and offers the protocols of the RPC and etcd listeners, so that
	// the certificate is the only reason for which a server closes the connection.
	configuration := &tls.Config{InsecureSkipVerify: true, NextProtos: append(rpc.ListProtocolNames(clustermap.NewestFormatVersion), "h2", "http/1.1")}
	if credentials != nil {
		configuration.GetClientCertificate = credentials.NewClientTLSConfig(secrets.ClusterServerName).GetClientCertificate
	}
	connection, err := tls.Dial("tcp", address, configuration)
	if err != nil {
		return err
	}
	defer connection.Close()
	// In TLS 1.3 the rejection arrives after the client's handshake. A server that accepts sees the end of the stream.
	_ = connection.CloseWrite()
	_ = connection.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err = connection.Read(make([]byte, 1)); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func expectRejection(t *testing.T, address string, credentials *secrets.Credentials) {
	t.Helper()
	if err := tryHandshake(address, credentials); err == nil {
		t.Errorf("address=%s accepted the handshake: hasCertificate=%v", address, credentials != nil)
	}
}

// The foreign node has the name, address, map and cluster key of a
// member, but the certificate and tokens of another authority.
func TestProcessWithoutCredentialsCannotJoinOrCall(t *testing.T) {
	cluster := testcluster.Deploy(t, testcluster.Options{})
	video, foreignNode := cluster.Upload([]byte("content")), cluster.Nodes[len(cluster.Nodes)-1]
	memberCredentials, err := secrets.LoadCredentials(filepath.Join(foreignNode.ConfigDirectory, "credentials"))
	testcluster.Require(t, err)
	cluster.Run("init", "topology.toml", "--output", "foreign", "--authority", "deployment/authority")
	credentialsDirectory := filepath.Join(cluster.Directory, "foreign", "nodes", foreignNode.Name, "credentials")
	credentials, err := secrets.LoadCredentials(credentialsDirectory)
	testcluster.Require(t, err)
	authority, err := secrets.LoadAuthority(filepath.Join(cluster.Directory, "foreign", "authority"))
	testcluster.Require(t, err)

	member, controller := cluster.Nodes[0], cluster.Controllers[0]
	testcluster.Require(t, tryHandshake(member.RPCAddress, memberCredentials))
	etcdAddress := controller.AdminAddress
	for _, address := range []string{member.RPCAddress, controller.RPCAddress, etcdAddress} {
		expectRejection(t, address, credentials)
		expectRejection(t, address, nil)
	}
	for _, token := range []string{"", authority.GetAdminToken(), cluster.GetToken("upload")} {
		cluster.Send(testcluster.Request{Method: http.MethodPost, URL: member.AdminURL + "/v1/cluster/changes", Token: token}, http.StatusUnauthorized)
		cluster.Send(testcluster.Request{Method: http.MethodDelete, URL: member.URL + "/v1/videos/" + video.ID, Token: token}, http.StatusUnauthorized)
	}

	foreignNode.Kill()
	testcluster.Require(t, os.RemoveAll(foreignNode.DataDirectory))
	foreignNode.ExtraArguments = []string{"--set", "credentials_directory=" + credentialsDirectory}
	foreignNode.Format("--replace")
	cluster.Start(foreignNode)
	cluster.Send(testcluster.Request{Method: http.MethodGet, URL: foreignNode.URL + "/v1/videos/" + video.ID}, http.StatusServiceUnavailable)
	cluster.Send(testcluster.Request{Method: http.MethodPost, URL: foreignNode.URL + "/v1/videos", Token: authority.GetUploadToken(), Body: []byte("x")}, http.StatusServiceUnavailable)
	if output, _ := cluster.TryRun("status", "--node", foreignNode.Name, "--json"); !strings.Contains(output, `"reachable":false`) {
		t.Errorf("the cluster counts the foreign process as its node: %s", output)
	}
}
