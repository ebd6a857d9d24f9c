//go:build !openssl

package tlscipher

func installLibrary() (libraryVersion string, err error) { return "", nil }
