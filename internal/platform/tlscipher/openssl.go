//go:build openssl

package tlscipher

/*
#cgo LDFLAGS: -lcrypto
#cgo noescape transform_record
#cgo nocallback transform_record
#include <openssl/crypto.h>
#include <openssl/evp.h>

enum { TAG_BYTES = 16 };

static EVP_CIPHER_CTX *create_context(const unsigned char *key, int key_bytes) {
	EVP_CIPHER_CTX *context = EVP_CIPHER_CTX_new();
	if (context && !EVP_CipherInit_ex(context, key_bytes == 16 ? EVP_aes_128_gcm() : EVP_aes_256_gcm(), NULL, key, NULL, 1)) {
		EVP_CIPHER_CTX_free(context);
		return NULL;
	}
	return context;
}

// The tag follows the ciphertext, which is output if is_sealing, and otherwise input. The result is 1 on success.
static int transform_record(EVP_CIPHER_CTX *context, int is_sealing, const unsigned char *nonce, const unsigned char *header,
		int header_bytes, unsigned char *input, unsigned char *output, int text_bytes) {
	int written_bytes;
	return EVP_CipherInit_ex(context, NULL, NULL, NULL, nonce, is_sealing) &&
		(is_sealing || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, TAG_BYTES, input + text_bytes) > 0) &&
		(header_bytes == 0 || EVP_CipherUpdate(context, NULL, &written_bytes, header, header_bytes)) &&
		EVP_CipherUpdate(context, output, &written_bytes, input, text_bytes) && written_bytes == text_bytes &&
		EVP_CipherFinal_ex(context, output + text_bytes, &written_bytes) &&
		(!is_sealing || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, TAG_BYTES, output + text_bytes) > 0);
}
*/
import "C"

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"unsafe"
)

const (
	nonceBytes = 12
	tagBytes   = C.TAG_BYTES
	// minLibraryBytes is the shortest text that goes to libcrypto. A connection with only shorter ones needs no context.
	minLibraryBytes = 4 << 10
	// maxTextBytes is the longest text of a TLS 1.3 record, with its content type and padding.
	maxTextBytes = 16<<10 + 256 - tagBytes
)

var errAuthentication = errors.New("tlscipher: message authentication failed")

func getLibraryVersion() string { return C.GoString(C.OpenSSL_version(C.OPENSSL_VERSION)) }

// newStandardGCM takes a key of 16 or 32 bytes.
func newStandardGCM(key []byte) cipher.AEAD {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err)
	}
	standard, err := cipher.NewGCM(block)
	if err != nil {
		panic(err)
	}
	return standard
}

// libraryGCM passes large records to libcrypto, and all others to the standard cipher.
// It is not safe for concurrent use: crypto/tls has one for each direction of a connection, and locks it.
type libraryGCM struct {
	cipher.AEAD
	key     []byte
	context *C.EVP_CIPHER_CTX // nil before the first large record
}

func newLibraryGCM(key []byte) cipher.AEAD {
	return &libraryGCM{AEAD: newStandardGCM(key), key: slices.Clone(key)}
}

func shouldUseLibrary(nonce []byte, textBytes int) bool {
	return len(nonce) == nonceBytes && textBytes >= minLibraryBytes && textBytes <= maxTextBytes
}

// Seal implements cipher.AEAD.
func (gcm *libraryGCM) Seal(destination, nonce, plaintext, header []byte) []byte {
	if !shouldUseLibrary(nonce, len(plaintext)) {
		return gcm.AEAD.Seal(destination, nonce, plaintext, header)
	}
	sealed := slices.Grow(destination, len(plaintext)+tagBytes)[:len(destination)+len(plaintext)+tagBytes]
	if !gcm.transformRecord(1, nonce, header, plaintext, sealed[len(destination):], len(plaintext)) {
		panic(fmt.Sprintf("tlscipher: libcrypto failed to seal textBytes=%d", len(plaintext)))
	}
	return sealed
}

// Open implements cipher.AEAD.
func (gcm *libraryGCM) Open(destination, nonce, ciphertext, header []byte) ([]byte, error) {
	textBytes := len(ciphertext) - tagBytes
	if !shouldUseLibrary(nonce, textBytes) {
		return gcm.AEAD.Open(destination, nonce, ciphertext, header)
	}
	opened := slices.Grow(destination, textBytes)[:len(destination)+textBytes]
	if !gcm.transformRecord(0, nonce, header, ciphertext, opened[len(destination):], textBytes) {
		clear(opened[len(destination):])
		return nil, errAuthentication
	}
	return opened, nil
}

func (gcm *libraryGCM) transformRecord(isSealing C.int, nonce, header, input, output []byte, textBytes int) bool {
	if gcm.context == nil {
		if gcm.context = C.create_context(getPointer(gcm.key), C.int(len(gcm.key))); gcm.context == nil {
			panic(fmt.Sprintf("tlscipher: libcrypto failed to create an AES-GCM context for keyBytes=%d", len(gcm.key)))
		}
		runtime.AddCleanup(gcm, func(context *C.EVP_CIPHER_CTX) { C.EVP_CIPHER_CTX_free(context) }, gcm.context)
	}
	defer runtime.KeepAlive(gcm)
	return C.transform_record(gcm.context, isSealing, getPointer(nonce), getPointer(header), C.int(len(header)),
		getPointer(input), getPointer(output), C.int(textBytes)) == 1
}

func getPointer(data []byte) *C.uchar { return (*C.uchar)(unsafe.SliceData(data)) }
