// Package indextest has an in-memory store and a private PostgreSQL server, for tests that need an index.
package indextest

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// Store implements index.Store in memory.
type Store struct {
	signer *videoid.Signer
	mutex  sync.Mutex
	// videos has nil for a deleted video.
	videos map[string][]byte
	// derivedIDs has the results of DeriveIDs as keys.
	derivedIDs sync.Map
}

// NewStore returns an empty store.
func NewStore() *Store {
	return &Store{signer: videoid.NewSigner(make([]byte, 32)), videos: map[string][]byte{}}
}

// IssueID returns a new ID without storing a video.
func (s *Store) IssueID(contentType string, sizeBytes int) string {
	fields := videoid.Fields{SizeBytes: int64(sizeBytes), CreatedAt: time.Now(), MediaType: videoid.FindMediaType(contentType)}
	rand.Read(fields.Key[:])
	rand.Read(fields.RootDigest[:])
	return s.signer.Issue(fields).String()
}

// AddVideo stores a video that is not empty, and returns its ID.
func (s *Store) AddVideo(contentType string, video []byte) string {
	videoID := s.IssueID(contentType, len(video))
	s.ImportVideo(videoID, video)
	return videoID
}

// ImportVideo stores a video under an existing ID.
func (s *Store) ImportVideo(videoID string, video []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.videos[videoID] = bytes.Clone(video)
}

// UploadJournalVideo implements index.Store.
func (s *Store) UploadJournalVideo(_ context.Context, video []byte) (string, error) {
	return s.AddVideo(videoid.ContentTypeS3Journal, video), nil
}

// ReadPrefix implements index.Store.
func (s *Store) ReadPrefix(_ context.Context, videoID string, maxBytes int64) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	video, isIssued := s.videos[videoID]
	switch {
	case !isIssued:
		return nil, client.ErrNotFound
	case video == nil:
		return nil, client.ErrDeleted
	case maxBytes >= 0:
		return video[:min(len(video), int(maxBytes))], nil
	default:
		return video, nil
	}
}

// Stat implements index.Store.
func (s *Store) Stat(ctx context.Context, videoID string) error {
	_, err := s.ReadPrefix(ctx, videoID, 0)
	return err
}

// ConfirmNotDeleted implements index.Store.
func (s *Store) ConfirmNotDeleted(ctx context.Context, videoID string) error {
	err := s.Stat(ctx, videoID)
	if _, isDerived := s.derivedIDs.Load(videoID); isDerived && errors.Is(err, client.ErrNotFound) {
		return nil
	}
	return err
}

// DeriveIDs implements index.Store.
func (s *Store) DeriveIDs(_ context.Context, videoID string) (derivedIDs []string, err error) {
	id, err := videoid.Parse(videoID)
	for _, derivedID := range s.signer.DeriveIDs(id) {
		derivedIDs = append(derivedIDs, derivedID.String())
		s.derivedIDs.Store(derivedID.String(), true)
	}
	return derivedIDs, err
}

// Delete implements index.Store.
func (s *Store) Delete(_ context.Context, videoID string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.videos[videoID] = nil
	return nil
}

// GetNodeTime implements index.Store.
func (s *Store) GetNodeTime(context.Context) (time.Time, error) {
	return time.Now().Truncate(time.Second), nil
}

// List implements index.Store.
func (s *Store) List(ctx context.Context) iter.Seq2[client.Video, error] {
	return func(yield func(client.Video, error) bool) {
		s.mutex.Lock()
		videoIDs := slices.Sorted(maps.Keys(s.videos))
		s.mutex.Unlock()
		for _, videoID := range videoIDs {
			if s.Stat(ctx, videoID) == nil && !yield(client.ParseID(videoID)) {
				return
			}
		}
	}
}
