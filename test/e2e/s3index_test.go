package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coralreel/coralreel/internal/s3/index"
)

var indexTestBucket = new("names")

// tryS3Command runs coralreel-s3 with the first gateway's configuration, and returns its stdout.
func (c cluster) tryS3Command(arguments ...string) (string, error) {
	state := c.getState()
	var stderr strings.Builder
	command := exec.Command(filepath.Join(filepath.Dir(executable), "coralreel-s3"), arguments...)
	command.Env = []string{"CORALREEL_S3_CONFIG=" + state.S3.Gateways[0].ConfigFile, "CORALREEL_TOKEN=" + state.Token}
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		err = fmt.Errorf("coralreel-s3 %q: %w\n%s%s", arguments, err, stdout, &stderr)
	}
	return string(stdout), err
}

// runS3Command repeats a command until it succeeds, because a listing fails while nodes catch up.
func (c cluster) runS3Command(arguments ...string) (stdout string) {
	c.Helper()
	c.waitUntil(func() (err error) {
		stdout, err = c.tryS3Command(arguments...)
		return err
	})
	return stdout
}

func (c cluster) runFsck(arguments ...string) (report index.CheckReport) {
	c.Helper()
	stdout := c.runS3Command(append([]string{"fsck", "--json", "--min-age", "0s"}, arguments...)...)
	c.requireSuccess(json.Unmarshal([]byte(stdout), &report))
	return report
}

func (c cluster) createBucket(gateway *s3.Client, name *string) {
	_, err := gateway.CreateBucket(c.Context(), &s3.CreateBucketInput{Bucket: name})
	c.requireSuccess(err)
}

// formatRevision returns a body that is too large to be inline, and that starts with its revision.
func formatRevision(key string, revision int) string {
	return strings.Repeat(fmt.Sprintf("%d %s\n", revision, key), 1500)
}

func disableRetries(options *s3.Options) { options.RetryMaxAttempts = 1 }

func putRevision(ctx context.Context, gateway *s3.Client, key string, revision int) error {
	body := strings.NewReader(formatRevision(key, revision))
	_, err := gateway.PutObject(ctx, &s3.PutObjectInput{Bucket: indexTestBucket, Key: &key, Body: body}, disableRetries)
	return err
}

// getRevision returns -1 for a body that is not exactly one revision of key.
func getRevision(ctx context.Context, gateway *s3.Client, key string) (int, error) {
	output, err := gateway.GetObject(ctx, &s3.GetObjectInput{Bucket: indexTestBucket, Key: &key}, disableRetries)
	if err != nil {
		return 0, err
	}
	defer output.Body.Close()
	body, err := io.ReadAll(output.Body)
	revisionText, _, _ := strings.Cut(string(body), " ")
	if revision, _ := strconv.Atoi(revisionText); string(body) == formatRevision(key, revision) {
		return revision, err
	}
	return -1, err
}

func (c cluster) requireRevisions(expectedRevisions map[string]int) {
	c.Helper()
	gateway := c.newS3Client(0)
	for key, expectedRevision := range expectedRevisions {
		c.waitUntil(func() error {
			revision, err := getRevision(c.Context(), gateway, key)
			c.expect(err != nil || revision == expectedRevision, "key=%s revision=%d, expected %d", key, revision, expectedRevision)
			return err
		})
	}
	listing, err := gateway.ListObjectsV2(c.Context(), &s3.ListObjectsV2Input{Bucket: indexTestBucket})
	c.requireSuccess(err)
	c.expect(len(listing.Contents) == len(expectedRevisions), "keyCount=%d, expected %d", len(listing.Contents), len(expectedRevisions))
}

func TestS3IndexIsRebuilt(t *testing.T) {
	c := startS3Cluster(t, "--s3-set", "collection_delay=1s")
	gateway := c.newS3Client(0)
	c.createBucket(gateway, indexTestBucket)
	revisions := map[string]int{}
	putKeys := func(keys ...string) {
		for _, key := range keys {
			revisions[key]++
			c.waitUntil(func() error { return putRevision(t.Context(), gateway, key, revisions[key]) })
		}
	}
	putKeys("kept", "replaced", "deleted")
	c.runS3Command("checkpoint")
	databaseDirectory := filepath.Join(c.directory, "data", "s3")

	c.runStep("restored backup", func(c cluster) {
		backupDirectory := databaseDirectory + ".backup"
		c.runDev("kill", "s3-0")
		c.copyDirectory(databaseDirectory, backupDirectory)
		c.runDev("restart", "s3-0")
		putKeys("replaced", "new")
		_, err := gateway.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: indexTestBucket, Key: new("deleted")})
		c.requireSuccess(err)
		delete(revisions, "deleted")
		c.runDev("kill", "s3-0")
		c.requireSuccess(os.RemoveAll(databaseDirectory))
		c.requireSuccess(os.Rename(backupDirectory, databaseDirectory))
		c.waitUntil(func() error {
			_, err := c.tryS3Command("collection", "pause")
			return checkCondition(strings.Contains(fmt.Sprint(err), index.ErrStaleDatabase.Error()), "error=%v", err)
		})
		c.runS3Command("rebuild")
		c.runDev("restart", "s3-0")
		putKeys("after the rebuild")
		c.requireRevisions(revisions)
		c.runFsck("--delete-orphans")
		c.waitUntil(func() error {
			extentCount := len(c.listExtentIDs())
			orphanCount := c.runFsck().OrphanCount
			return checkCondition(extentCount == len(revisions) && orphanCount == 0, "extentCount=%d orphanCount=%d", extentCount, orphanCount)
		})
	})

	c.runStep("lost database, region and two machines", func(c cluster) {
		c.runDev("kill", "s3-0")
		c.runDev("wipe", "west", "east-0", "central-0")
		c.requireSuccess(os.RemoveAll(databaseDirectory))

		keyPath := filepath.Join(filepath.Dir(c.getState().S3.Gateways[0].ConfigFile), "names.key")
		c.requireSuccess(os.Rename(keyPath, keyPath+".backup"))
		c.waitUntil(func() error {
			_, err := c.tryS3Command("init")
			return checkCondition(strings.Contains(fmt.Sprint(err), index.ErrJournalExists.Error()), "error=%v", err)
		})
		c.requireSuccess(os.Link(keyPath+".backup", keyPath)) // Fails if init has left another key.

		c.runS3Command("rebuild")
		report := c.runFsck()
		c.expect(report.ObjectCount == int64(len(revisions)) && report.ExtentCount == report.ObjectCount, "report=%+v", report)
		c.runDev("restart", "s3-0")
		c.requireRevisions(revisions)
	})
}
