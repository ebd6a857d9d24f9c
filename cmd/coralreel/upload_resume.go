package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/archive"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// resumeHeader is the first line of a resume file. Each later one has a video's ID, and the size, the modification
// time and the quoted path of its file. Only the digest in the ID decides whether the file is unchanged.
const resumeHeader = "coralreel upload resume file, version 1"

// resumeLog records each completed upload at once. A nil *resumeLog records nothing.
type resumeLog struct {
	file      *os.File
	cluster   *client.Client
	idsByPath map[string][]videoid.ID // Of earlier runs, oldest first. Each path is a result of resolveParentDirectory.
	// reportWriteFailure receives the error of a video that is stored, but not recorded.
	reportWriteFailure func(error)
}

// openResumeLog creates the file at path if it is missing. The caller closes the result.
func openResumeLog(ctx context.Context, path string, cluster *client.Client, reportWriteFailure func(error)) (*resumeLog, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600) // IDs are credentials.
	if err != nil {
		return nil, err
	}
	log := &resumeLog{file: file, cluster: cluster, idsByPath: map[string][]videoid.ID{}, reportWriteFailure: reportWriteFailure}
	if err = log.loadVideos(); err == nil {
		err = log.checkCluster(ctx)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("--resume=%q: %w", path, err), file.Close())
	}
	return log, nil
}

// readResumeText returns the text of source without a byte order mark and surrounding white space.
func readResumeText(source io.Reader) (string, error) {
	content, err := io.ReadAll(transform.NewReader(source, unicode.UTF8BOM.NewDecoder()))
	return strings.TrimSpace(string(content)), err
}

// cutResumeHeader returns the lines of text after the header.
func cutResumeHeader(text string) (entries string, hasHeader bool) {
	header, entries, _ := strings.Cut(text, "\n")
	return entries, strings.EqualFold(strings.Join(strings.Fields(header), " "), resumeHeader)
}

// isResumeFile reports whether the regular file at path is the resume file of any run. It must not
// become a video, because it holds the credentials of other videos.
func isResumeFile(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false // Its upload reports the error.
	}
	defer file.Close()
	text, _ := readResumeText(io.LimitReader(file, 256)) // Likewise.
	_, hasHeader := cutResumeHeader(text)
	return hasHeader
}

func (log *resumeLog) loadVideos() error {
	text, err := readResumeText(log.file)
	if err != nil {
		return err
	}
	if text == "" {
		_, err := log.file.WriteString(resumeHeader)
		return err
	}
	entries, hasHeader := cutResumeHeader(text)
	if !hasHeader {
		return fmt.Errorf("expected a new file, or UTF-8 text whose first line is %q", resumeHeader)
	}
	for line := range strings.Lines(entries) {
		// A crash can truncate a line, whose file is then uploaded again.
		if id, path, err := parseResumeEntry(line); err == nil {
			// No argument is in a directory that cannot be resolved.
			path, _ = resolveParentDirectory(path)
			log.idsByPath[path] = append(log.idsByPath[path], id)
		}
	}
	return nil
}

// parseResumeEntry returns an empty path if line is truncated after its ID.
func parseResumeEntry(line string) (id videoid.ID, path string, err error) {
	var idText string
	_, _ = fmt.Sscanf(strings.TrimSpace(line), "%s %d %d %q", &idText, new(int64), new(int64), &path) // A malformed field stays empty.
	id, err = videoid.Parse(idText)
	return id, path, err
}

// checkCluster asks for one of the recorded videos, because all have the same cluster key.
// uploadOnce reports the other failures of each video.
func (log *resumeLog) checkCluster(ctx context.Context) error {
	for _, ids := range log.idsByPath {
		if _, err := log.cluster.Stat(ctx, ids[0].String()); errors.Is(err, client.ErrNotFound) {
			return errors.New("its videos belong to another cluster")
		}
		break
	}
	return nil
}

// uploadOnce returns the recorded video that has the bytes of file and, unless it is empty, contentType.
// If there is none, it calls upload and records its result.
func (log *resumeLog) uploadOnce(ctx context.Context, file uploadFile, contentType string,
	upload func() (client.Video, error)) (client.Video, error) {
	if log == nil || file.spool != nil {
		return upload()
	}
	path, err := resolveParentDirectory(file.name)
	if err != nil {
		return client.Video{}, err
	}
	for _, id := range slices.Backward(log.idsByPath[path]) {
		if contentType != "" && id.GetMediaType() != parseMediaType(contentType) {
			continue
		}
		if err := archive.VerifyFile(path, id); err == nil {
			return log.confirmVideo(ctx, id)
		} else if !errors.Is(err, videoid.ErrDigestMismatch) {
			return client.Video{}, err
		}
	}
	video, err := upload()
	if err != nil {
		return video, err
	}
	// The line break comes first, so that a truncated line cannot damage the next one.
	if _, err := fmt.Fprintf(log.file, "\n%s %d %d %q", video.ID, file.sizeBytes, file.modifiedAt.UnixNano(), path); err != nil {
		log.reportWriteFailure(fmt.Errorf("--resume lacks some stored videos, whose files the next run uploads again: %w", err))
	}
	return video, nil
}

// confirmVideo fails unless the cluster can read every byte of the recorded video. To upload it again instead
// would undo a takedown, or duplicate a video that is only unreachable.
func (log *resumeLog) confirmVideo(ctx context.Context, id videoid.ID) (client.Video, error) {
	if err := log.cluster.VerifyVideo(ctx, id.String()); err != nil {
		return client.Video{}, fmt.Errorf("its recorded video is not readable; to upload it again, delete its lines from %q: %w", log.file.Name(), err)
	}
	return client.ParseID(id.String())
}

// Close makes the recorded uploads durable.
func (log *resumeLog) Close() error { return errors.Join(log.file.Sync(), log.file.Close()) }
