package main

import (
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/platform/commandline"
)

type downloadFlags struct {
	*clientFlags
	outputPath string
}

func newDownloadCommand() *cobra.Command {
	flags := &downloadFlags{}
	command := &cobra.Command{
		Use:   "download ID|URL",
		Short: "Download a video and verify every byte",
		Long: `Download a video to a file or to standard output. Every chunk is verified against
the ID before it is written, and the file gets its name only once it is complete.
Of a URL only the ID is used: the flags select the cluster.`,
		Example: `  coralreel download "$ID" -o clip.mp4
  coralreel download "$ID" | ffplay -
  coralreel download --endpoint https://videos.example.com "$ID" -o clip.mp4 --json`,
		Args: cobra.ExactArgs(1),
		RunE: flags.runDownload,
	}
	flags.clientFlags = addClientFlags(command)
	command.Flags().StringVarP(&flags.outputPath, "output", "o", standardStreamName, "`FILE` to create or replace; \"-\" is standard output")
	return command
}

func (flags *downloadFlags) runDownload(command *cobra.Command, arguments []string) error {
	video, err := parseVideoArgument(arguments[0])
	if err != nil {
		return err
	}
	if err := flags.checkOutput(command); err != nil {
		return err
	}
	cluster, err := flags.newClient(false)
	if err != nil {
		return err
	}
	defer cluster.Close()

	download := func(destination io.Writer) error {
		progress := newTransferProgress(command.ErrOrStderr(), flags.isJSON, "download", video.SizeBytes)
		defer progress.Close()
		_, err := cluster.Download(command.Context(), video.ID, io.MultiWriter(destination, progress))
		return err
	}
	if flags.outputPath == standardStreamName {
		return download(command.OutOrStdout())
	}
	if err := writeOutputFile(flags.outputPath, download); err != nil || !flags.isJSON {
		return err
	}
	return flags.printLine(command.OutOrStdout(), videoFile{flags.outputPath, video}, "")
}

func (flags *downloadFlags) checkOutput(command *cobra.Command) error {
	switch isStandardOutput := flags.outputPath == standardStreamName; {
	case flags.outputPath == "":
		return newUsageError("--output is empty: name a file, or %q for standard output", standardStreamName)
	case flags.isJSON && (isStandardOutput || isFileOfStream(flags.outputPath, command.OutOrStdout())):
		return newUsageError("--json needs -o FILE, because the video itself goes to standard output")
	case isStandardOutput && isTerminal(command.OutOrStdout()):
		return newUsageError("standard output is a terminal: pass -o FILE, or pipe the video into a player")
	}
	return nil
}

// isFileOfStream reports whether path is another name of stream, as /dev/stdout is. The null device mixes no output.
func isFileOfStream(path string, stream io.Writer) bool {
	pathInfo, pathErr := os.Stat(path)
	streamInfo, streamErr := commandline.GetFile(stream).Stat()
	return pathErr == nil && streamErr == nil && path != os.DevNull && os.SameFile(pathInfo, streamInfo)
}
