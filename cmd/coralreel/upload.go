package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// A small upload is one round trip of waiting, so the default concurrency grows as the files shrink,
// until they total about concurrentUploadBytes.
const (
	interruptGracePeriod        = 10 * time.Second
	terminationTimeout          = 2 * time.Second
	concurrentUploadBytes       = 16 << 20
	maxDefaultUploadConcurrency = 128
)

type uploadFlags struct {
	*clientFlags
	concurrency             int
	contentType, resumePath string
	streamCheck             streamCheck
	isResumable             bool
}

func newUploadCommand() *cobra.Command {
	flags := &uploadFlags{}
	command := &cobra.Command{
		Use:   "upload FILE|DIRECTORY|-...",
		Short: "Upload videos and print their IDs",
		Long: `Upload videos in parallel and print one ID per line, in argument order. An ID is
printed once its video is durable and the ID is verified against the file.

A directory stands for the files below it in lexical order, except hidden and
empty ones and resume files. "-" is standard input. If an upload fails, its line
is empty, the cause is on stderr, and the others continue.

A pipe ends in the same way if its producer fails, so it needs --size or --sha256,
or else --unverified-stream.

An interrupt aborts the upload of a stream, and lets those of files finish, for up
to 10 s. With --resume, the same command then uploads only the remaining and the
modified files, and prints every ID that matches its file and is readable.`,
		Example: `  coralreel upload clip.mp4
  coralreel upload --resume clips.progress --json clips/ > uploaded.jsonl
  curl -f "$URL" | coralreel upload --sha256 "$DIGEST" -
  coralreel upload --endpoint https://videos.example.com --token "$TOKEN" *.mp4`,
		Args: cobra.MinimumNArgs(1),
		RunE: flags.runUpload,
	}
	flags.clientFlags = addClientFlags(command)
	command.Flags().IntVarP(&flags.concurrency, "concurrency", "j", 0,
		"number of simultaneous uploads (default 16, or up to 128 for small files)")
	command.Flags().StringVar(&flags.contentType, "content-type", "", "media `TYPE` (default: detected from the bytes)")
	command.Flags().StringVar(&flags.resumePath, "resume", "", "record each upload in `FILE`, and skip those that it has")
	command.Flags().BoolVar(&flags.isResumable, "resumable", false, "continue each file where a broken connection has left it")
	flags.streamCheck.addFlags(command)
	return command
}

func parseMediaType(contentType string) videoid.MediaType {
	mediaType, _, _ := mime.ParseMediaType(contentType) // A malformed type yields "".
	return videoid.FindMediaType(mediaType)
}

// checkContentType rejects a type that the node would silently replace by the detected one.
func checkContentType(contentType string) error {
	if contentType != "" && parseMediaType(contentType) == videoid.MediaTypeUnknown {
		return newUsageError("--content-type=%q is not a known video, audio, image, playlist or subtitle type, such as video/mp4; "+
			"without the flag the type is detected", contentType)
	}
	return nil
}

func chooseUploadConcurrency(fileCount int, totalBytes int64) int {
	fittingCount := int64(fileCount) * concurrentUploadBytes / max(totalBytes, 1)
	return int(min(max(fittingCount, defaultBatchConcurrency), maxDefaultUploadConcurrency))
}

func (flags *uploadFlags) sendBody(ctx context.Context, cluster *client.Client, body io.ReadSeeker) (client.Video, error) {
	if !flags.isResumable {
		return cluster.Upload(ctx, body, client.UploadOptions{ContentType: flags.contentType})
	}
	var location string
	video, err := cluster.UploadResumable(ctx, body, client.ResumableOptions{ContentType: flags.contentType, OnCreate: func(created string) error {
		location = created
		return nil
	}})
	if err != nil && location != "" { // No later command continues it.
		terminationCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), terminationTimeout)
		defer cancel()
		_ = cluster.TerminateUpload(terminationCtx, location) // Otherwise it expires.
	}
	return video, err
}

func (flags *uploadFlags) runUpload(command *cobra.Command, arguments []string) (err error) {
	if command.Flags().Changed("concurrency") && flags.concurrency < 1 {
		return newUsageError("--concurrency=%d must be at least 1", flags.concurrency)
	}
	if err := checkContentType(flags.contentType); err != nil {
		return err
	}
	cluster, err := flags.newClient(true)
	if err != nil {
		return err
	}
	defer cluster.Close()
	files, err := collectUploadFiles(command, arguments, flags.resumePath, &flags.streamCheck)
	if err != nil {
		return err
	}
	defer files.Close()
	batchCtx, stopBatch := context.WithCancelCause(command.Context())
	defer stopBatch(nil)
	var log *resumeLog
	if flags.resumePath != "" {
		if log, err = openResumeLog(command.Context(), flags.resumePath, cluster, stopBatch); err != nil {
			return err
		}
		defer func() {
			if err == nil && command.Context().Err() == nil {
				err = context.Cause(batchCtx) // Only the last files were not recorded.
			}
			err = errors.Join(err, log.Close())
		}()
	}
	// An aborted upload may be stored all the same, and its ID would never be printed.
	uploadCtx, abort := context.WithCancel(context.WithoutCancel(command.Context()))
	defer abort()
	defer context.AfterFunc(command.Context(), func() { time.AfterFunc(interruptGracePeriod, abort) })()
	progress := newTransferProgress(command.ErrOrStderr(), flags.isJSON, "upload", files.sumBytes())
	defer progress.Close()

	videos := make([]client.Video, len(files))
	var printErr error // A later line would have the wrong position.
	return videoBatch{
		noun: "uploads", count: len(files), concurrency: cmp.Or(flags.concurrency, chooseUploadConcurrency(len(files), files.sumBytes())),
		execute: func(ctx context.Context, index int) (err error) {
			fileCtx := uploadCtx
			if files[index].spool != nil {
				fileCtx = ctx // The interrupt may have ended its producer too.
			}
			videos[index], err = log.uploadOnce(ctx, files[index], flags.contentType, func() (client.Video, error) {
				return files[index].upload(progress, func(body io.ReadSeeker) (client.Video, error) { return flags.sendBody(fileCtx, cluster, body) })
			})
			if err != nil {
				return fmt.Errorf("%q: %w", files[index].name, err)
			}
			return nil
		},
		printResult: func(index int, failure error) error {
			var value any = videoFile{files[index].name, videos[index]}
			if failure != nil {
				value = map[string]string{"file": files[index].name, "error": failure.Error()}
			}
			if printErr == nil {
				printErr = flags.printLine(progress.wrapOutput(interruptibleWriter{uploadCtx, command.OutOrStdout()}), value, videos[index].ID)
			}
			if printErr != nil && failure == nil {
				fmt.Fprintf(progress.wrapOutput(command.ErrOrStderr()), "coralreel: stored, but not printed: file=%q id=%s\n", files[index].name, videos[index].ID)
			}
			return printErr
		},
		errorOutput: progress.wrapOutput(command.ErrOrStderr()),
	}.run(batchCtx)
}
