// Package secrets creates and loads the secrets of a cluster.
//
// The operator keeps the authority directory. Each process gets a credentials directory, which
// lacks the CA key, so a compromised process cannot issue certificates.
//
//	file           authority  credentials  contents
//	ca.crt         yes        yes          PEM CA certificates
//	ca.key         yes        no           PEM PKCS #8 key of the CA
//	ca-next.key    at times   no           the same for the next CA, between AddCA and SwitchCA
//	cluster.key    yes        yes          32 bytes in hexadecimal
//	admin.tokens   yes        yes          one valid token per line, the current one first, each after an optional "# name: NAME"
//	upload.tokens  yes        yes          the same
//	delete.tokens  at times   at times     the same; a cluster from before release 0.5.0 may lack it
//	gateway.tokens at times   at times     likewise
//	list.tokens    at times   at times     the same; a cluster from release 0.6.0 or earlier may lack it
//	read-url.keys  at times   at times     likewise: the current, the next and the previous key of read URLs
//	upload-url.keys at times  at times     the same for upload URLs; a cluster from release 0.6.0 or earlier may lack it
//	callback.keys  at times   at times     likewise for the callbacks of uploads
//	process.crt    no         yes          PEM certificate; its common name is the process name
//	process.key    no         yes          PEM PKCS #8 key of that certificate
//	listener.crt   no         at times     PEM certificate of a node's HTTP listeners
//	listener.key   no         at times     PEM PKCS #8 key of that certificate
//
// Invariant: the cluster key never changes, because every video ID carries a MAC under it. No
// function of this package replaces an existing cluster key.
package secrets

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/coralreel/coralreel/internal/platform/fsutil"
)

const (
	caCertificateFile = "ca.crt"
	caKeyFile         = "ca.key"
	nextCAKeyFile     = "ca-next.key"
	clusterKeyFile    = "cluster.key"
	adminTokensFile   = "admin.tokens"
	uploadTokensFile  = "upload.tokens"
	deleteTokensFile  = "delete.tokens"
	listTokensFile    = "list.tokens"
	uploadURLKeysFile = "upload-url.keys"
	callbackKeysFile  = "callback.keys"
	certificateFile   = "process.crt"
	keyFile           = "process.key"

	clusterKeyBytes = 32
	// clusterKeyPlaceholder stands for the cluster key in uploadURLKeysFile. Without that file, it is the only key.
	clusterKeyPlaceholder = "use-the-cluster-key"
)

// The files that an S3 gateway needs.
const (
	GatewayTokensFile = "gateway.tokens"
	ReadURLKeysFile   = "read-url.keys"
)

var (
	tokenFiles = []string{adminTokensFile, uploadTokensFile, deleteTokensFile, GatewayTokensFile, listTokensFile}
	keyFiles   = []string{ReadURLKeysFile, uploadURLKeysFile, callbackKeysFile}
	// optionalFiles may be absent, and then no token or key of their kind is valid.
	optionalFiles = append([]string{deleteTokensFile, GatewayTokensFile, listTokensFile}, keyFiles...)
)

// sharedSecrets are the files that the authority and every process have in common.
type sharedSecrets struct {
	caCertificatePEM []byte
	clusterKey       []byte
	// tokens has the lines of each of tokenFiles and keyFiles that exists. No value is empty.
	tokens map[string][]string
	// tokenNames has the name of each token that has one.
	tokenNames map[string]string
	// comments has the tokenFile.comments of each file.
	comments map[string]map[string]string
}

func readSharedSecrets(directory string) (shared sharedSecrets, err error) {
	if shared.caCertificatePEM, err = readTextFile(filepath.Join(directory, caCertificateFile)); err != nil {
		return sharedSecrets{}, err
	}
	if shared.clusterKey, err = readClusterKey(directory); err != nil {
		return sharedSecrets{}, err
	}
	shared.tokens = map[string][]string{}
	shared.tokenNames = map[string]string{}
	shared.comments = map[string]map[string]string{}
	for _, name := range slices.Concat(tokenFiles, keyFiles) {
		parsed, err := readTokenFile(filepath.Join(directory, name))
		if errors.Is(err, fs.ErrNotExist) && slices.Contains(optionalFiles, name) {
			continue
		}
		if err != nil {
			return sharedSecrets{}, err
		}
		shared.tokens[name], shared.comments[name] = parsed.tokens, parsed.comments
		maps.Copy(shared.tokenNames, parsed.names)
	}
	return shared, nil
}

// getUploadURLLines returns the lines that uploadURLKeysFile has, or that its absence means.
func (shared sharedSecrets) getUploadURLLines() []string {
	if lines := shared.tokens[uploadURLKeysFile]; lines != nil {
		return lines
	}
	return []string{clusterKeyPlaceholder}
}

func (shared sharedSecrets) encodeFiles() []file {
	return append(shared.encodeTokenFiles(shared.tokens, nil),
		file{caCertificateFile, shared.caCertificatePEM},
		file{clusterKeyFile, []byte(hex.EncodeToString(shared.clusterKey) + "\n")})
}

// readTextFile drops the byte order mark that some editors add, and ends every line with LF.
func readTextFile(path string) ([]byte, error) {
	contents, err := os.ReadFile(path)
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(contents))
	return []byte(strings.TrimPrefix(text, "\uFEFF")), err
}

func readClusterKey(directory string) ([]byte, error) {
	path := filepath.Join(directory, clusterKeyFile)
	contents, err := readTextFile(path)
	if err != nil {
		return nil, err
	}
	key, err := hex.DecodeString(strings.TrimSpace(string(contents)))
	if err != nil || len(key) != clusterKeyBytes {
		return nil, fmt.Errorf("parse cluster key: path=%q: expected %d hexadecimal digits", path, 2*clusterKeyBytes)
	}
	return key, nil
}

type file struct {
	name     string
	contents []byte
}

// writeFiles replaces each file atomically and durably, in order. Only the owner can read them.
func writeFiles(directory string, files ...file) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for _, file := range files {
		if err := replaceFile(directory, file); err != nil {
			return err
		}
	}
	return fsutil.SyncDirectory(directory)
}

func replaceFile(directory string, file file) error {
	temporary, err := os.CreateTemp(directory, "."+file.name+".*")
	if err != nil {
		return err
	}
	_, err = temporary.Write(file.contents)
	if err = errors.Join(err, temporary.Sync(), temporary.Close()); err != nil {
		return errors.Join(err, os.Remove(temporary.Name()))
	}
	return os.Rename(temporary.Name(), filepath.Join(directory, file.name))
}
