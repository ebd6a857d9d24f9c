package journal

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
)

const keyBytes = 32

// Key derives every key of the index from names.key.
type Key struct {
	secret       []byte
	secretCipher cipher.AEAD
}

// NewKey returns the Key of a secret of at least 32 bytes.
func NewKey(secret []byte) (*Key, error) {
	if len(secret) < keyBytes {
		return nil, fmt.Errorf("names.key is too short: sizeBytes=%d minSizeBytes=%d", len(secret), keyBytes)
	}
	key := &Key{secret: bytes.Clone(secret)}
	block := requireValue(aes.NewCipher(key.deriveKey(nil, "coralreel names secret v1")))
	key.secretCipher = requireValue(cipher.NewGCMWithRandomNonce(block))
	return key, nil
}

// GetFingerprint returns a value that identifies the key without revealing it.
func (k *Key) GetFingerprint() []byte {
	return k.deriveKey(nil, "coralreel names fingerprint v1")
}

// EncryptSecret encrypts a credential for storage in the database.
func (k *Key) EncryptSecret(plaintext []byte) []byte {
	return k.secretCipher.Seal(nil, nil, plaintext, nil)
}

// DecryptSecret inverts EncryptSecret.
func (k *Key) DecryptSecret(ciphertext []byte) ([]byte, error) {
	plaintext, err := k.secretCipher.Open(nil, nil, ciphertext, nil)
	if err != nil {
		return nil, fmt.Errorf("decrypt secret: %w", ErrForeign)
	}
	return plaintext, nil
}

func (k *Key) deriveVideoCipher(salt []byte) cipher.AEAD {
	block := requireValue(aes.NewCipher(k.deriveKey(salt, "coralreel names journal v1")))
	return requireValue(cipher.NewGCM(block))
}

func (k *Key) deriveKey(salt []byte, purpose string) []byte {
	return requireValue(hkdf.Key(sha256.New, k.secret, salt, purpose, keyBytes))
}

// requireValue unwraps the result of a call that fails only for sizes or types that are constants here.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
