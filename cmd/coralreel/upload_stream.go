package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
)

// streamCheck tells a whole video from the output of a producer that has failed, which ends in the same way.
type streamCheck struct {
	sizeBytes    int64
	digestText   string
	isUnverified bool
	streamCount  int // that spoolVerified has read
}

func (check *streamCheck) addFlags(command *cobra.Command) {
	command.Flags().Int64Var(&check.sizeBytes, "size", 0, "upload a stream only if it has exactly `BYTES`")
	command.Flags().StringVar(&check.digestText, "sha256", "", "upload a stream only if it has the digest `HEX`")
	command.Flags().BoolVar(&check.isUnverified, "unverified-stream", false, "upload a stream although its producer may have failed")
}

func (check *streamCheck) hasExpectation() bool {
	return check.sizeBytes != 0 || check.digestText != ""
}

// spoolVerified is spoolStream for a stream whose end proves nothing, unless it is an open regular file.
func (check *streamCheck) spoolVerified(ctx context.Context, name string, stream io.Reader) (uploadFiles, error) {
	expectedDigest, err := hex.DecodeString(strings.TrimSpace(check.digestText))
	switch {
	case err != nil || check.digestText != "" && len(expectedDigest) != sha256.Size:
		return nil, newUsageError("--sha256=%q is not 64 hexadecimal digits", check.digestText)
	case check.sizeBytes < 0:
		return nil, newUsageError("--size=%d must be at least 1", check.sizeBytes)
	case !check.hasExpectation() && !check.isUnverified && !isRegularFile(stream):
		return nil, newUsageError("%q is a stream, so a failure of its producer would publish a truncated video: "+
			"pass --size or --sha256, write the video to a file first, or pass --unverified-stream", name)
	}
	check.streamCount++
	digest := sha256.New()
	files, err := spoolStream(ctx, name, io.TeeReader(stream, digest))
	switch {
	case err != nil:
	case check.sizeBytes != 0 && files.sumBytes() != check.sizeBytes:
		err = fmt.Errorf("%q has actualBytes=%d instead of --size=%d: nothing is uploaded", name, files.sumBytes(), check.sizeBytes)
	case len(expectedDigest) > 0 && !bytes.Equal(digest.Sum(nil), expectedDigest):
		err = fmt.Errorf("%q has actualDigest=%x instead of --sha256=%x: nothing is uploaded", name, digest.Sum(nil), expectedDigest)
	}
	return files, err
}

// checkApplied keeps a size or a digest from being ignored.
func (check *streamCheck) checkApplied() error {
	if check.hasExpectation() && check.streamCount == 0 {
		return newUsageError("--size and --sha256 apply to a stream, such as %q, but every argument is a file", standardStreamName)
	}
	return nil
}

func isRegularFile(stream io.Reader) bool {
	file, isFile := stream.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}
