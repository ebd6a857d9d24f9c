//go:build openssl

package tlscipher

import (
	"bytes"
	"crypto"
	"crypto/cipher"
	"crypto/fips140"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"unsafe"
)

// These have the layouts of the unexported types cipherSuiteTLS13, aead and xorNonceAEAD of crypto/tls.
type (
	cipherSuite struct {
		id           uint16
		keyBytes     int
		createCipher cipherFactory
		_            crypto.Hash
	}
	recordCipher struct{ methods, value unsafe.Pointer }
	maskedCipher struct {
		nonceMask [nonceBytes]byte
		inner     cipher.AEAD
	}
)

type cipherFactory func(key, nonceMask []byte) recordCipher

// crypto/tls permits this link, and promises to keep its type.
//
//go:linkname cipherSuites crypto/tls.cipherSuitesTLS13
var cipherSuites []*cipherSuite

// checkedTextSizes cover the bounds of the library's range, a full record, and a partial last block.
var checkedTextSizes = []int{minLibraryBytes - 1, minLibraryBytes, 10_007, 16<<10 + 1, maxTextBytes}

func installLibrary() (libraryVersion string, err error) {
	if err := replaceCiphers(cipherSuites, newLibraryGCM); err != nil {
		return "", fmt.Errorf("use library=%q with %s, or else build without the tag openssl: %w", getLibraryVersion(), runtime.Version(), err)
	}
	return getLibraryVersion(), nil
}

// replaceCiphers makes the AES-GCM suites use newGCM, if their records then equal the standard ones.
func replaceCiphers(suites []*cipherSuite, newGCM func(key []byte) cipher.AEAD) error {
	if fips140.Enabled() {
		return errors.New("the FIPS 140 mode permits only Go's cipher")
	}
	replacements := map[*cipherSuite]cipherFactory{}
	for _, suite := range suites {
		if suite.id != tls.TLS_AES_128_GCM_SHA256 && suite.id != tls.TLS_AES_256_GCM_SHA384 {
			continue
		}
		createStandardCipher := suite.createCipher
		if err := checkLayout(createStandardCipher(make([]byte, suite.keyBytes), make([]byte, nonceBytes))); err != nil {
			return err
		}
		replacements[suite] = func(key, nonceMask []byte) recordCipher {
			created := createStandardCipher(key, nonceMask)
			(*maskedCipher)(created.value).inner = newGCM(key)
			return created
		}
		if err := compareCiphers(createStandardCipher, replacements[suite], suite.keyBytes, checkedTextSizes); err != nil {
			return fmt.Errorf("suite=%s: %w", tls.CipherSuiteName(suite.id), err)
		}
	}
	for suite, createCipher := range replacements {
		suite.createCipher = createCipher
	}
	return nil
}

func checkLayout(created recordCipher) error {
	actual, expected := reflect.TypeOf(created.getAEAD()), reflect.TypeFor[maskedCipher]()
	hasSameLayout := func(left, right reflect.StructField) bool {
		return left.Type == right.Type && left.Offset == right.Offset
	}
	if actual.Kind() != reflect.Pointer || actual.Elem().Kind() != reflect.Struct ||
		!slices.EqualFunc(slices.Collect(actual.Elem().Fields()), slices.Collect(expected.Fields()), hasSameLayout) {
		return fmt.Errorf("the record cipher of crypto/tls has the unknown type=%s", actual)
	}
	return nil
}

// getAEAD converts through an empty interface, because the method table belongs to the unexported interface.
func (created recordCipher) getAEAD() cipher.AEAD {
	aead, _ := any(*(*interface{ Overhead() int })(unsafe.Pointer(&created))).(cipher.AEAD)
	return aead
}

// compareCiphers fails unless, at each of textSizes, the second cipher seals like the first, opens the first one's
// record, and refuses it after a change of one bit. Like crypto/tls, it numbers the records and works in place.
func compareCiphers(createExpected, createActual cipherFactory, keyBytes int, textSizes []int) (err error) {
	defer func() {
		if cause := recover(); cause != nil { // as when libcrypto is configured without AES-GCM
			err = fmt.Errorf("%v", cause)
		}
	}()
	key, nonceMask, header, text := make([]byte, keyBytes), make([]byte, nonceBytes), make([]byte, 5), make([]byte, slices.Max(textSizes))
	for _, random := range [][]byte{key, nonceMask, header, text} {
		_, _ = rand.Read(random) // It never fails.
	}
	expected, sealer, opener := createExpected(key, nonceMask).getAEAD(), createActual(key, nonceMask).getAEAD(), createActual(key, nonceMask).getAEAD()
	for recordIndex, textBytes := range textSizes {
		sequenceNumber := binary.BigEndian.AppendUint64(nil, uint64(recordIndex))
		record := append(make([]byte, 0, textBytes+tagBytes), text[:textBytes]...)
		record = sealer.Seal(record[:0], sequenceNumber, record, header)
		if !bytes.Equal(record, expected.Seal(nil, sequenceNumber, text[:textBytes], header)) {
			return fmt.Errorf("a sealed record differs from Go's: textBytes=%d", textBytes)
		}
		for _, index := range []int{textBytes / 2, len(record) - 1} {
			record[index] ^= 1
			if _, err := opener.Open(nil, sequenceNumber, record, header); err == nil {
				return fmt.Errorf("a record was accepted after a change at index=%d: textBytes=%d", index, textBytes)
			}
			record[index] ^= 1
		}
		if opened, err := opener.Open(record[:0], sequenceNumber, record, header); err != nil || !bytes.Equal(opened, text[:textBytes]) {
			return errors.Join(fmt.Errorf("an opened record differs from its text: textBytes=%d", textBytes), err)
		}
	}
	return nil
}
