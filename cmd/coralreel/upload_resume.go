package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/coralreel/coralreel/client"
)

// resumeHeader is the first line of a resume file. Each later one is a video's ID, a space and the key of its file.
const resumeHeader = "coralreel upload resume file, version 1"

// resumeLog records each completed upload at once. A nil *resumeLog records nothing.
type resumeLog struct {
	file             *os.File
	workingDirectory string
	videosByKey      map[string]client.Video // Of earlier runs.
}

// openResumeLog creates the file at path if it is missing. The caller closes the result.
func openResumeLog(ctx context.Context, path string, cluster *client.Client) (*resumeLog, error) {
	workingDirectory, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600) // IDs are credentials.
	if err != nil {
		return nil, err
	}
	log := &resumeLog{file: file, workingDirectory: workingDirectory, videosByKey: map[string]client.Video{}}
	if err = log.loadVideos(); err == nil {
		err = log.checkCluster(ctx, cluster)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("--resume=%q: %w", path, err), file.Close())
	}
	return log, nil
}

func (log *resumeLog) loadVideos() error {
	content, err := io.ReadAll(log.file)
	if err != nil {
		return err
	}
	if len(content) == 0 {
		_, err := log.file.WriteString(resumeHeader)
		return err
	}
	header, entries, _ := strings.Cut(string(content), "\n")
	if strings.TrimSpace(header) != resumeHeader {
		return fmt.Errorf("expected a new file, or one that starts with %q", resumeHeader)
	}
	for line := range strings.Lines(entries) {
		id, key, _ := strings.Cut(strings.TrimSpace(line), " ")
		if video, err := client.ParseID(id); err == nil { // A crash can truncate a line, whose file is then uploaded again.
			log.videosByKey[key] = video
		}
	}
	return nil
}

// checkCluster asks for one of the recorded videos, because all have the same cluster.
func (log *resumeLog) checkCluster(ctx context.Context, cluster *client.Client) (err error) {
	for _, video := range log.videosByKey {
		_, err = cluster.Stat(ctx, video.ID)
		break
	}
	switch {
	case errors.Is(err, client.ErrNotFound):
		return errors.New("its videos belong to another cluster")
	case errors.Is(err, client.ErrDeleted):
		return nil
	}
	return err
}

// getKey changes whenever the file is modified.
func (log *resumeLog) getKey(file uploadFile) string {
	path := file.name
	if !filepath.IsAbs(path) {
		path = filepath.Join(log.workingDirectory, path)
	}
	return fmt.Sprintf("%d %d %q", file.sizeBytes, file.modifiedAt.UnixNano(), path)
}

// uploadOnce returns the recorded video of file, or else calls upload and records its result.
func (log *resumeLog) uploadOnce(file uploadFile, upload func() (client.Video, error)) (client.Video, error) {
	if log == nil || file.spool != nil {
		return upload()
	}
	if video, isRecorded := log.videosByKey[log.getKey(file)]; isRecorded {
		return video, nil
	}
	video, err := upload()
	if err != nil {
		return video, err
	}
	// The line break comes first, so that a truncated line cannot damage the next one.
	if _, err := fmt.Fprintf(log.file, "\n%s %s", video.ID, log.getKey(file)); err != nil {
		return video, fmt.Errorf("uploaded as id=%s, but not recorded: %w", video.ID, err)
	}
	return video, nil
}

// Close makes the recorded uploads durable.
func (log *resumeLog) Close() error { return errors.Join(log.file.Sync(), log.file.Close()) }
