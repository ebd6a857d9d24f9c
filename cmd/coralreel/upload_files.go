package main

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	standardStreamName = "-"
	// maxSpoolBytes is the largest value that upload.max_bytes accepts.
	maxSpoolBytes = 1 << 30
	// signalDeliveryDelay is the wait for an interrupt after the end of a stream. Ctrl-C goes to a whole
	// pipeline, and the end of input that it causes can arrive before the signal does.
	signalDeliveryDelay = 200 * time.Millisecond
)

// uploadFile is one video to upload.
type uploadFile struct {
	name       string
	sizeBytes  int64
	modifiedAt time.Time
	// spool is an unlinked copy of a stream, which lets its upload fail over.
	// It is nil for a regular file.
	spool *os.File
}

func (file uploadFile) upload(progress *transferProgress, send func(body io.ReadSeeker) (client.Video, error)) (client.Video, error) {
	if file.spool != nil {
		return send(&progressReader{file: io.NewSectionReader(file.spool, 0, file.sizeBytes), progress: progress})
	}
	opened, err := os.Open(file.name)
	if err != nil {
		return client.Video{}, err
	}
	defer opened.Close()
	return send(&progressReader{file: opened, progress: progress})
}

type uploadFiles []uploadFile

func (files uploadFiles) sumBytes() (totalBytes int64) {
	for _, file := range files {
		totalBytes += file.sizeBytes
	}
	return totalBytes
}

// Close frees the spooled streams.
func (files uploadFiles) Close() {
	for _, file := range files {
		if file.spool != nil {
			_ = file.spool.Close() // The file is unlinked, so nothing can be lost.
		}
	}
}

// collectUploadFiles checks every argument before anything is uploaded. The
// caller closes the result.
func collectUploadFiles(command *cobra.Command, arguments []string, resumePath string, check *streamCheck) (files uploadFiles, err error) {
	defer func() {
		if err != nil {
			files.Close()
		}
	}()
	for index, argument := range arguments {
		if argument == standardStreamName && slices.Contains(arguments[:index], standardStreamName) {
			return files, newUsageError("standard input (%q) can be uploaded only once", standardStreamName)
		}
		// A pattern such as * matches the resume file from the second run on.
		if info, err := os.Stat(argument); err == nil && argument != standardStreamName && info.Mode().IsRegular() && isResumeFile(argument) {
			if resumeInfo, err := os.Stat(resumePath); err != nil || !os.SameFile(info, resumeInfo) {
				return files, newUsageError("%q is a resume file, which holds the IDs of other videos: keep it out of the arguments", argument)
			}
			fmt.Fprintf(command.ErrOrStderr(), "coralreel: skipping %q: the resume file\n", argument)
			continue
		}
		expanded, err := expandUploadArgument(command, argument, check)
		files = append(files, expanded...)
		if err != nil {
			return files, err
		}
		if expanded.sumBytes() == 0 {
			return files, fmt.Errorf("%q is empty: there is nothing to upload", argument)
		}
	}
	if len(files) == 0 {
		return nil, newUsageError("--resume=%q is the only argument: there is nothing to upload", resumePath)
	}
	return files, check.checkApplied()
}

func expandUploadArgument(command *cobra.Command, argument string, check *streamCheck) (uploadFiles, error) {
	if argument == standardStreamName {
		if isTerminal(command.InOrStdin()) {
			return nil, newUsageError("standard input is a terminal: pipe a video into it, or name a file")
		}
		return check.spoolVerified(command.Context(), argument, command.InOrStdin())
	}
	info, err := os.Stat(argument)
	switch {
	case err != nil:
		return nil, err
	case info.IsDir():
		return listDirectoryFiles(argument, command.ErrOrStderr())
	case info.Mode().IsRegular():
		return uploadFiles{{name: argument, sizeBytes: info.Size(), modifiedAt: info.ModTime()}}, nil
	}
	stream, err := os.Open(argument)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	return check.spoolVerified(command.Context(), argument, stream)
}

// listDirectoryFiles follows symbolic links to files, but not to subdirectories. It reports what it skips to notices.
func listDirectoryFiles(directory string, notices io.Writer) (uploadFiles, error) {
	var files uploadFiles
	skippedPaths := map[string][]string{} // By reason.
	// WalkDir removes ".." lexically, which after a symbolic link would name another directory.
	if slices.Contains(strings.Split(directory, string(filepath.Separator)), "..") {
		var err error
		if directory, err = filepath.EvalSymlinks(directory); err != nil {
			return nil, err
		}
	}
	// The separator makes WalkDir enter a directory that is itself a symbolic link.
	root := directory + string(filepath.Separator)
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || path == root {
			return err
		}
		reason := "hidden"
		switch info, err := os.Stat(path); {
		case strings.HasPrefix(entry.Name(), "."):
		case err != nil:
			return err
		case entry.IsDir():
			return nil
		case info.IsDir():
			reason = "a link to a directory"
		case !info.Mode().IsRegular() || info.Size() == 0:
			reason = "empty or not a regular file"
		case isResumeFile(path):
			reason = "a resume file"
		default:
			files = append(files, uploadFile{name: path, sizeBytes: info.Size(), modifiedAt: info.ModTime()})
			return nil
		}
		if skippedPaths[reason] = append(skippedPaths[reason], path); entry.IsDir() {
			return fs.SkipDir
		}
		return nil
	})
	for _, reason := range slices.Sorted(maps.Keys(skippedPaths)) {
		paths := skippedPaths[reason]
		fmt.Fprintf(notices, "coralreel: skipping %s such as %q: %s\n", formatQuantity(len(paths), "path"), paths[0], reason)
	}
	return files, err
}

func spoolStream(ctx context.Context, name string, stream io.Reader) (uploadFiles, error) {
	spool, err := os.CreateTemp("", "coralreel-upload-")
	if err != nil {
		return nil, fmt.Errorf("buffer %q: %w", name, err)
	}
	file := uploadFile{name: name, spool: spool}
	if err = os.Remove(spool.Name()); err == nil {
		file.sizeBytes, err = copyUntilCanceled(ctx, spool, io.LimitReader(stream, maxSpoolBytes+1))
	}
	if err == nil && !wait.Sleep(ctx, signalDeliveryDelay) {
		err = context.Cause(ctx)
	}
	if err == nil && file.sizeBytes > maxSpoolBytes {
		err = fmt.Errorf("%w: maxBytes=%d", client.ErrTooLarge, maxSpoolBytes)
	}
	if err != nil {
		err = fmt.Errorf("buffer %q: %w", name, err)
	}
	return uploadFiles{file}, err
}

// copyUntilCanceled returns when ctx ends, even though a read of standard input
// cannot be interrupted.
func copyUntilCanceled(ctx context.Context, destination io.Writer, source io.Reader) (int64, error) {
	var byteCount int64
	done := make(chan error, 1)
	go func() {
		var err error
		byteCount, err = io.Copy(destination, source)
		done <- err
	}()
	select {
	case err := <-done:
		return byteCount, err
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}
