package index

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/tinylib/msgp/msgp"
	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/journal"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

const (
	// storeConcurrency limits the parallel store reads of a rebuild or a check.
	storeConcurrency = 64
	// Journal videos are downloaded in groups of up to either limit.
	downloadGroupBytes      = 4 << 20
	downloadGroupVideoCount = 1024
)

// Store is a Coralreel cluster. Its errors match those of package client.
type Store interface {
	// UploadJournalVideo returns the ID of a new, durable video with the journal's media type.
	UploadJournalVideo(ctx context.Context, video []byte) (string, error)
	// ReadPrefix returns the first maxBytes of a video, or all of it if maxBytes is negative.
	ReadPrefix(ctx context.Context, videoID string, maxBytes int64) ([]byte, error)
	// Stat returns nil for a readable video. It may also do so for a deleted one.
	Stat(ctx context.Context, videoID string) error
	// ConfirmNotDeleted fails for every video whose Delete returned before the call.
	ConfirmNotDeleted(ctx context.Context, videoID string) error
	Delete(ctx context.Context, videoID string) error
	// DeriveIDs returns IDs without a video, which depend only on videoID, for Delete and ConfirmNotDeleted.
	DeriveIDs(ctx context.Context, videoID string) ([]string, error)
	// GetNodeTime rounds down to seconds.
	GetNodeTime(ctx context.Context) (time.Time, error)
	List(ctx context.Context) iter.Seq2[client.Video, error]
}

// ClientStore implements Store with the Go client.
type ClientStore struct {
	*client.Client
}

// UploadJournalVideo implements Store.
func (s ClientStore) UploadJournalVideo(ctx context.Context, video []byte) (string, error) {
	delay := hedgeDelay + time.Duration(len(video))*time.Second/minUploadBytesPerSecond
	upload := func(ctx context.Context) (string, error) { return s.uploadOnce(ctx, video) }
	// fsck finds the other duplicates. An export cannot tell their deletion from that of a segment that it needs.
	return runHedged(ctx, delay, upload, func(ctx context.Context, videoID string) {
		if hasMarkerSize(videoID) {
			_ = s.Purge(ctx, videoID)
		}
	})
}

// Delete implements Store.
func (s ClientStore) Delete(ctx context.Context, videoID string) error {
	return runHedgedRequest(ctx, hedgeDelay, s.Purge, videoID)
}

// ConfirmNotDeleted implements Store.
func (s ClientStore) ConfirmNotDeleted(ctx context.Context, videoID string) error {
	return runHedgedRequest(ctx, readLeaseRenewalPeriod, s.Client.ConfirmNotDeleted, videoID)
}

func (s ClientStore) uploadOnce(ctx context.Context, video []byte) (string, error) {
	uploaded, err := s.Upload(ctx, bytes.NewReader(video), client.UploadOptions{ContentType: videoid.ContentTypeS3Journal})
	if err != nil {
		return "", err
	}
	if uploaded.ContentType != videoid.ContentTypeS3Journal {
		return "", fmt.Errorf("upload journal video: contentType=%q expectedContentType=%q: upgrade every node",
			uploaded.ContentType, videoid.ContentTypeS3Journal)
	}
	return uploaded.ID, nil
}

// ReadPrefix implements Store.
func (s ClientStore) ReadPrefix(ctx context.Context, videoID string, maxBytes int64) ([]byte, error) {
	reader, err := s.OpenRange(ctx, videoID, 0, maxBytes)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	var prefix bytes.Buffer
	_, err = reader.WriteTo(&prefix)
	return prefix.Bytes(), err
}

// Stat implements Store.
func (s ClientStore) Stat(ctx context.Context, videoID string) error {
	statVideo := func(ctx context.Context, videoID string) error {
		_, err := s.Client.Stat(ctx, videoID)
		return err
	}
	return runHedgedRequest(ctx, hedgeDelay, statVideo, videoID)
}

// storage is the two places in which an index is stored.
type storage struct {
	database sqldb.Database
	store    Store
	key      *journal.Key
}

func (s *storage) uploadJournalVideo(ctx context.Context, header journal.Header, payload []byte) (journal.Video, error) {
	encoded := s.key.Encode(header, payload)
	videoID, err := s.store.UploadJournalVideo(ctx, encoded)
	if err != nil {
		return journal.Video{}, fmt.Errorf("upload journal video: kind=%d sequence=%d: %w", header.Kind, header.Sequence, err)
	}
	return journal.Video{Header: header, ID: videoID, SizeBytes: int64(len(encoded))}, nil
}

func (s *storage) deriveIDs(ctx context.Context, videoID string) ([]string, error) {
	derivedIDs, err := s.store.DeriveIDs(ctx, videoID)
	if errors.Is(err, client.ErrNotFound) {
		return nil, fmt.Errorf("upgrade every node before the S3 gateway: %w", err)
	}
	return derivedIDs, err
}

func (s *storage) downloadEncodedPayload(ctx context.Context, videoID string) (encoded []byte, err error) {
	video, err := s.store.ReadPrefix(ctx, videoID, -1)
	if err == nil {
		_, encoded, err = s.key.Decode(video)
	}
	if err != nil {
		return nil, fmt.Errorf("read journal video: id=%s: %w", videoID, err)
	}
	return encoded, nil
}

func (s *storage) downloadPayload(ctx context.Context, videoID string, payload msgp.Unmarshaler) error {
	encoded, err := s.downloadEncodedPayload(ctx, videoID)
	if err != nil {
		return err
	}
	return format.DecodeValue(encoded, payload)
}

// downloadChanges passes the payloads of pages or segments to visit, in their order and a group at a time.
func (s *storage) downloadChanges(ctx context.Context, videoIDs []string, visit func([]format.ChangeSet) error) error {
	for len(videoIDs) > 0 {
		videoCount := 0
		for sizeBytes := int64(0); videoCount < min(len(videoIDs), downloadGroupVideoCount) && sizeBytes < downloadGroupBytes; {
			sizeBytes += parseVideoID(videoIDs[videoCount]).GetSizeBytes()
			videoCount++
		}
		group := make([]format.ChangeSet, videoCount)
		downloads, downloadContext := errgroup.WithContext(ctx)
		downloads.SetLimit(storeConcurrency)
		for videoIndex := range group {
			downloads.Go(func() error { return s.downloadPayload(downloadContext, videoIDs[videoIndex], &group[videoIndex]) })
		}
		if err := downloads.Wait(); err != nil {
			return err
		}
		if err := visit(group); err != nil {
			return err
		}
		videoIDs = videoIDs[videoCount:]
	}
	return nil
}

// registerJournalVideos inserts videos into s3_journal. A checkpoint that starts after a video's sequence
// releases it. The videos of a checkpoint are registered under its StartSequence.
func registerJournalVideos(ctx context.Context, q sqldb.Querier, videos ...journal.Video) error {
	var values []any
	for _, video := range videos {
		sequence := video.Sequence
		if video.Kind == journal.KindCheckpoint {
			sequence = video.StartSequence
		}
		values = append(values, encodeVideoID(video.ID), int64(video.Kind), sequence, video.SizeBytes, video.UnixMillis)
	}
	return sqldb.InsertTuples(ctx, q, "INSERT INTO s3_journal %s ON CONFLICT DO NOTHING", 5, values)
}
