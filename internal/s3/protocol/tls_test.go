package protocol

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// createTLSConfigs uses the certificate of package httptest, which covers 127.0.0.1.
func createTLSConfigs() (serverConfig, clientConfig *tls.Config) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	clientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
	clientConfig.ServerName = "127.0.0.1"
	return server.TLS, clientConfig
}

func TestObjectsOverTLS(t *testing.T) {
	serverConfig, clientConfig := createTLSConfigs()
	t.Parallel()
	f := startGateway(t, defaultIdleTimeout, func(options *Options) { options.TLSConfig = serverConfig }, trustProxies())
	transport := &http.Transport{TLSClientConfig: clientConfig}
	defer transport.CloseIdleConnections()
	f.root = s3.New(f.root.Options(), func(options *s3.Options) {
		options.BaseEndpoint = new("https://" + f.address)
		options.HTTPClient = &http.Client{Transport: transport}
	})
	_, err := f.root.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(testBucket)})
	f.requireSuccess(err)
	for _, sizeBytes := range []int{0, 9000, testExtentBytes + maxBatchBytes + 1} {
		content := generateContent(sizeBytes)
		f.putObject(newPut("clip", content))
		for range 3 { // The last read is a cache hit.
			f.expectContent(s3.GetObjectInput{Key: new("clip")}, content)
		}
	}
	f.requireSuccess(f.putPolicy(`{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
		"Resource": "arn:aws:s3:::videos/*", "Condition": {"Bool": {"aws:SecureTransport": "true"}}}`))
	actual := f.readReply((&http.Client{Transport: transport}).Get("https://" + f.address + "/videos/clip"))
	f.expectReply(actual, http.StatusOK, "")
}

func TestTLSBatchIsOneWriteThatDoesNotDelayClose(t *testing.T) {
	serverConfig, clientConfig := createTLSConfigs()
	serverConfig.SessionTicketsDisabled = true // net.Pipe has no buffer for them.
	for _, shouldEvict := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			serverEnd, clientEnd := net.Pipe()
			var stalled httputil.StalledList
			records := &recordBatcher{Conn: &timeoutConnection{Conn: serverEnd, idleTimeout: time.Minute, stalled: &stalled}}
			sender := &tlsConnection{tls.Server(records, serverConfig), records, new(buffer.Pool)}
			var writeErr error
			go func() { _, writeErr = sender.Write(make([]byte, 2*maxBatchBytes)) }()
			testsupport.RequireSuccess(t, tls.Client(clientEnd, clientConfig).Handshake())
			if byteCount, err := clientEnd.Read(make([]byte, 2*maxBatchBytes)); byteCount < maxBatchBytes {
				t.Errorf("the first write has byteCount=%d err=%v", byteCount, err)
			}
			if shouldEvict {
				time.Sleep(2 * time.Minute)
				if !stalled.EvictOldest() {
					t.Error("the connection does not count as stalled")
				}
			}
			synctest.Wait()
			startedAt := time.Now()
			_ = sender.Close() // It cannot send its alert.
			synctest.Wait()
			if elapsed := time.Since(startedAt); elapsed > 0 || writeErr == nil {
				t.Errorf("elapsed=%s writeErr=%v", elapsed, writeErr)
			}
		})
	}
}
