// Package tlscipher runs the AES-GCM of TLS 1.3 in OpenSSL's libcrypto, in a build with the tag openssl.
// Handshakes, nonces, records and key updates stay in crypto/tls, and this package has no cryptographic code.
//
// OpenSSL 3.6 seals a record about three times as fast as Go on a processor with VAES. The tag is off by default because
// it needs cgo and that library at run time, and depends on two unexported types of crypto/tls. Use it for nodes whose
// cores limit their TLS throughput. See journal/openssl-cipher.md.
package tlscipher

import "sync"

var installOnce = sync.OnceValues(installLibrary)

// Install makes the later TLS connections of the process use libcrypto, and returns its version. Without the tag openssl
// it does nothing, and returns "". It must precede the first connection. After an error, nothing has changed.
func Install() (libraryVersion string, err error) { return installOnce() }
