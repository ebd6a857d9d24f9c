package main

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

// groupsPerNode is that of package placement, for each node of one region.
const groupsPerNode = 12

// libraryWriter imports videos under IDs of its own, so that it chooses their inventory buckets.
type libraryWriter struct {
	*cluster
	nodes   []devcluster.NodeState
	token   string
	signer  *videoid.Signer
	content *loadgen.Content
}

func (c *cluster) newLibraryWriter() (*libraryWriter, error) {
	nodes, nodesErr := c.listNodes()
	state, stateErr := devcluster.ReadState(filepath.Join(c.directory, "cluster"))
	keyText, readErr := os.ReadFile(filepath.Join(c.directory, "cluster/deployment/authority/cluster.key"))
	clusterKey, keyErr := hex.DecodeString(string(bytes.TrimSpace(keyText)))
	writer := &libraryWriter{c, nodes, state.Token, videoid.NewSigner(clusterKey), loadgen.NewContent(c.library.Seed, c.library.Size)}
	return writer, errors.Join(nodesErr, stateErr, readErr, keyErr)
}

// sendRequest repeats a request to the admin API of random nodes while they answer 503.
func (writer *libraryWriter) sendRequest(ctx context.Context, method, path string, body []byte) error {
	isAnswered := func() (bool, error) {
		request, err := http.NewRequestWithContext(ctx, method, writer.nodes[rand.N(len(writer.nodes))].AdminURL+path, bytes.NewReader(body))
		if err != nil {
			return false, err
		}
		request.Header.Set("Authorization", "Bearer "+writer.token)
		response, err := viewClient.Do(request)
		if err != nil {
			return false, nil // A node that refuses an import may close the connection before it has read the body.
		}
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		if status := response.StatusCode; status >= http.StatusBadRequest && status != http.StatusServiceUnavailable && status != http.StatusConflict {
			return false, fmt.Errorf("method=%s status=%d answer=%q", method, status, answer)
		}
		return response.StatusCode != http.StatusServiceUnavailable, err
	}
	if isDone, err := isAnswered(); isDone || err != nil {
		return err
	}
	return waitUntil(ctx, writer.timeout, "send "+method, isAnswered)
}

// importVideo stores video in a random group and one of the first bucketCount buckets, and sets its ID.
func (writer *libraryWriter) importVideo(ctx context.Context, video *loadgen.Video) error {
	body := make([]byte, writer.content.GetSizeBytes(video.Index))
	writer.content.Fill(body, video.Index, 0)
	fields := videoid.Fields{Group: rand.Uint32N(uint32(cmp.Or(writer.groupCount, groupsPerNode*writer.nodesPerRegion))), SizeBytes: int64(len(body)), CreatedAt: time.Now()}
	_, fields.RootDigest = videoid.ComputeManifest(body)
	for video.ID = (videoid.ID{}); video.ID == (videoid.ID{}) || video.ID.GetBucket() >= writer.bucketCount; video.ID = writer.signer.Issue(fields) {
		_, _ = cryptorand.Read(fields.Key[:]) // It never fails.
	}
	return writer.sendRequest(ctx, http.MethodPut, "/v1/videos/"+video.ID.String(), body)
}

// writeLibrary demotes each video before its goroutine imports another, which bounds the memory of the replicas.
func (c *cluster) writeLibrary(ctx context.Context) error {
	c.library = loadgen.NewLibrary(c.seed, loadgen.SizeReal, loadgen.LibraryShape{ColdCount: c.videoCount}, loadgen.Shard{Count: 1})
	writer, err := c.newLibraryWriter()
	if err != nil {
		return err
	}
	var videos []*loadgen.Video
	for index := range c.library.Videos {
		videos = append(videos, &c.library.Videos[index])
	}
	return runConcurrently(videos, func(video *loadgen.Video) error {
		if err := writer.importVideo(ctx, video); err != nil {
			return err
		}
		return writer.sendRequest(ctx, http.MethodPost, "/v1/videos/"+video.ID.String()+"/demote?keep_pins=true", nil)
	})
}
