//go:build external

package deploy

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

var playerPause = flag.Duration("player-pause", 190*time.Second, "pause of the players in TestSlowClients, whose uploads take 190 s")

// slowReader returns pieceBytes per second.
type slowReader struct {
	source     io.Reader
	pieceBytes int
}

func (reader slowReader) Read(buffer []byte) (int, error) {
	byteCount, err := reader.source.Read(buffer[:min(len(buffer), reader.pieceBytes)])
	time.Sleep(time.Duration(byteCount) * time.Second / time.Duration(reader.pieceBytes))
	return byteCount, err
}

// exchangeSlowly sends the whole request, and reads the response only after pause.
func exchangeSlowly(config *tls.Config, baseURL, header string, body io.Reader, pause time.Duration) (status int, content []byte, err error) {
	scheme, address, _ := strings.Cut(baseURL, "://")
	dial := new(net.Dialer).Dial
	if scheme == "https" {
		dial = (&tls.Dialer{Config: config}).Dial
	}
	connection, err := dial("tcp", address)
	if err != nil {
		return 0, nil, err
	}
	defer connection.Close()
	if _, err := io.Copy(connection, io.MultiReader(strings.NewReader(header+"Host: test\r\n\r\n"), body)); err != nil {
		return 0, nil, err
	}
	time.Sleep(pause)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	content, err = io.ReadAll(response.Body)
	return response.StatusCode, content, err
}

// TestSlowClients uses the real timeouts. The gateway's and the client's own tests scale them.
func TestSlowClients(t *testing.T) {
	var clients sync.WaitGroup
	defer clients.Wait()
	for _, hasTLS := range []bool{false, true} {
		cluster := testcluster.Deploy(t, testcluster.Options{HasTLS: hasTLS, Settings: []string{"cache.memory_bytes = 0", `upload.max_bytes = "32MiB"`}})
		baseURLs := map[string]string{fmt.Sprintf("node with hasTLS=%t", hasTLS): cluster.Nodes[0].URL}
		if hasTLS {
			baseURLs["nginx"], baseURLs["haproxy"] = startNginx(t, cluster), startHAProxy(t, cluster)
		}
		startSlowClients(t, &clients, cluster, baseURLs)
	}
}

func startSlowClients(t *testing.T, clients *sync.WaitGroup, cluster *testcluster.Cluster, baseURLs map[string]string) {
	const chunkBytesPerSecond = 256 << 10 / 190
	config := cluster.PrivateCA.NewTLSConfig()
	certificatesPEM, err := os.ReadFile(cluster.GetCAPath())
	testcluster.Require(t, err)
	config.RootCAs.AppendCertsFromPEM(certificatesPEM)
	token, content := cluster.GetToken("upload"), testcluster.GenerateContent(40e6)
	// The second video fits into the socket buffers, so its player pauses after the last write.
	videos := []testcluster.Video{cluster.Upload(content[:30e6]), cluster.Upload(content[:300e3])}
	for name, baseURL := range baseURLs {
		expectResponse := func(header string, body io.Reader, pause time.Duration, expectedStatus int, expectedContent []byte) {
			clients.Go(func() {
				status, content, err := exchangeSlowly(config, baseURL, header, body, pause)
				if err != nil || status != expectedStatus || expectedContent != nil && !bytes.Equal(content, expectedContent) {
					t.Errorf("%s: status=%d expectedStatus=%d contentBytes=%d expectedBytes=%d err=%v", name, status, expectedStatus, len(content), len(expectedContent), err)
				}
			})
		}
		expectUpload := func(token string, sizeBytes, bytesPerSecond, expectedStatus int) {
			header := fmt.Sprintf("POST /v1/videos HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n", token, sizeBytes)
			expectResponse(header, slowReader{bytes.NewReader(content[:sizeBytes]), bytesPerSecond}, 0, expectedStatus, nil)
		}
		expectUpload(token, len(content), 1e6, http.StatusRequestEntityTooLarge)
		expectUpload("wrong", len(content), 1e6, http.StatusUnauthorized)
		expectUpload(token, 256<<10+1, chunkBytesPerSecond, http.StatusCreated)
		for _, video := range videos {
			expectResponse("GET /v1/videos/"+video.ID+" HTTP/1.1\r\n", http.NoBody, *playerPause, http.StatusOK, video.Content)
		}
	}
	// The first chunk is staged on its holders while the second takes 190 s.
	videoClient, err := client.New(client.Options{Endpoints: []string{cluster.Nodes[0].URL}, Token: token, RootCAs: config.RootCAs})
	testcluster.Require(t, err)
	source := io.MultiReader(bytes.NewReader(content[:256<<10]), slowReader{bytes.NewReader(content[:256<<10]), chunkBytesPerSecond})
	clients.Go(func() {
		defer videoClient.Close()
		if _, err := videoClient.Upload(t.Context(), source, client.UploadOptions{}); err != nil {
			t.Errorf("Go client: %v", err)
		}
	})
	time.Sleep(time.Second) // The players have paused on replicas, and resume from fragments.
	cluster.Demote(videos[0])
}
