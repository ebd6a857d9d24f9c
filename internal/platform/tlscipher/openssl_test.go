//go:build openssl

package tlscipher

import (
	"bytes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// standardSuites is a copy from before any Install.
var standardSuites = copySuites(cipherSuites)

func copySuites(suites []*cipherSuite) (copies []*cipherSuite) {
	for _, suite := range suites {
		copies = append(copies, new(*suite))
	}
	return copies
}

func TestEveryRecordLengthEqualsTheStandardCipher(t *testing.T) {
	var textSizes []int
	for textBytes := range maxTextBytes + 2 {
		textSizes = append(textSizes, textBytes)
	}
	suites, replacedCount := copySuites(standardSuites), 0
	testsupport.RequireSuccess(t, replaceCiphers(suites, newLibraryGCM))
	for index, suite := range suites {
		created := suite.createCipher(make([]byte, suite.keyBytes), make([]byte, nonceBytes))
		if _, isReplaced := (*maskedCipher)(created.value).inner.(*libraryGCM); isReplaced {
			replacedCount++
			testsupport.RequireSuccess(t, compareCiphers(standardSuites[index].createCipher, suite.createCipher, suite.keyBytes, textSizes))
		}
	}
	if replacedCount != 2 {
		t.Errorf("replacedCount=%d, expected AES-128-GCM and AES-256-GCM", replacedCount)
	}
}

func TestLibraryAuthenticatesHeaderAndNonce(t *testing.T) {
	gcm, nonce, text := newLibraryGCM(make([]byte, 16)), make([]byte, nonceBytes), bytes.Repeat([]byte("a"), minLibraryBytes)
	record, hasPrefix := bytes.CutPrefix(gcm.Seal([]byte("prefix"), nonce, text, nil), []byte("prefix"))
	if opened, err := gcm.Open([]byte("b"), nonce, record, nil); !hasPrefix || string(opened) != "b"+string(text) || gcm.(*libraryGCM).context == nil {
		t.Fatalf("hasPrefix=%t openedBytes=%d err=%v", hasPrefix, len(opened), err)
	}
	output := make([]byte, len(text))
	_, nonceErr := gcm.Open(nil, bytes.Repeat([]byte{1}, nonceBytes), record, nil)
	_, headerErr := gcm.Open(output[:0], nonce, record, []byte("header"))
	if nonceErr == nil || headerErr == nil || slices.Max(output) != 0 {
		t.Errorf("nonceErr=%v headerErr=%v, expected two errors and no unauthenticated text in the output", nonceErr, headerErr)
	}
}

// faultyGCM has one defect, for large records with a key of 32 bytes.
type faultyGCM struct {
	cipher.AEAD
	defect string
}

func (gcm faultyGCM) Seal(destination, nonce, plaintext, header []byte) []byte {
	if gcm.defect == "sealed record differs" && len(plaintext) > 16<<10 {
		header = nil
	} else if gcm.defect == "no AES-GCM" {
		panic(gcm.defect)
	}
	return gcm.AEAD.Seal(destination, nonce, plaintext, header)
}

func (gcm faultyGCM) Open(destination, nonce, ciphertext, header []byte) ([]byte, error) {
	opened, err := gcm.AEAD.Open(destination, nonce, ciphertext, header)
	switch gcm.defect {
	case "accepted after a change":
		err = nil
	case "opened record differs":
		clear(opened)
	}
	return opened, err
}

func TestFaultyLibraryIsRefused(t *testing.T) {
	for _, defect := range []string{"sealed record differs", "accepted after a change", "opened record differs", "no AES-GCM"} {
		suites := copySuites(standardSuites)
		err := replaceCiphers(suites, func(key []byte) cipher.AEAD {
			return faultyGCM{newLibraryGCM(key), map[int]string{32: defect}[len(key)]}
		})
		created := suites[0].createCipher(make([]byte, 16), make([]byte, nonceBytes))
		if _, isReplaced := (*maskedCipher)(created.value).inner.(faultyGCM); isReplaced || err == nil || !strings.Contains(err.Error(), defect) {
			t.Errorf("defect=%q: isReplaced=%t err=%v", defect, isReplaced, err)
		}
	}
}

func TestConnectionsCarryTheirBytesAfterInstall(t *testing.T) {
	if version, err := Install(); err != nil || !strings.HasPrefix(version, "OpenSSL") {
		t.Fatalf("version=%q err=%v", version, err)
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		_, _ = writer.Write(body)
	}))
	server.TLS = &tls.Config{MinVersion: tls.VersionTLS13}
	server.StartTLS()
	defer server.Close()
	var requests sync.WaitGroup
	for index := range 16 {
		requests.Go(func() {
			content := make([]byte, index*100_003)
			_, _ = rand.Read(content)
			response, err := server.Client().Post(server.URL, "", bytes.NewReader(content))
			if err != nil {
				t.Error(err)
				return
			}
			defer response.Body.Close()
			if body, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(body, content) {
				t.Errorf("sentBytes=%d receivedBytes=%d err=%v", len(content), len(body), err)
			}
		})
	}
	requests.Wait()
}

func BenchmarkSeal(b *testing.B) {
	for _, textBytes := range []int{minLibraryBytes, 8 << 10, 16 << 10} {
		for name, newGCM := range map[string]func([]byte) cipher.AEAD{"go": newStandardGCM, "openssl": newLibraryGCM} {
			b.Run(fmt.Sprintf("cipher=%s/bytes=%d", name, textBytes), func(b *testing.B) {
				gcm, nonce, record := newGCM(make([]byte, 16)), make([]byte, nonceBytes), make([]byte, textBytes, textBytes+tagBytes)
				b.SetBytes(int64(textBytes))
				for b.Loop() {
					gcm.Seal(record[:0], nonce, record, nonce[:5])
				}
			})
		}
	}
}
