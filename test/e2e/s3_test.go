package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

var buildS3Executable = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("go", "build", "-o", filepath.Dir(executable), "../../cmd/coralreel-s3").CombinedOutput()
})

// startS3Cluster marks the test as parallel, and starts a cluster with S3 gateways.
func startS3Cluster(t *testing.T, upArguments ...string) cluster {
	t.Parallel()
	if output, err := buildS3Executable(); err != nil {
		t.Fatalf("build coralreel-s3: %v\n%s", err, output)
	}
	c := cluster{T: t, directory: t.TempDir(), upArguments: append([]string{"--s3", "--region-rtt", "10ms"}, upArguments...)}
	return c.createProcesses(4, 3)
}

// newS3Client loads no shared configuration, so it contacts no metadata service, and no address but the gateway's.
func (c cluster) newS3Client(gatewayIndex int) *s3.Client {
	state := c.getState().S3
	return s3.New(s3.Options{
		BaseEndpoint: &state.URLs[gatewayIndex],
		UsePathStyle: true,
		Region:       "us-east-1",
		Credentials:  credentials.NewStaticCredentialsProvider(state.AccessKey, state.SecretKey, ""),
	})
}

func (c cluster) listExtentIDs() []string {
	return slices.DeleteFunc(c.listVideos(1000), func(id string) bool {
		parsed, _ := videoid.Parse(id)
		return parsed.GetMediaType() != videoid.MediaTypeS3Extent
	})
}

func TestS3ObjectsSurviveFaultsAndAreCollected(t *testing.T) {
	c := startS3Cluster(t, "--s3-set", "collection_delay=1s", "--s3-set", "extent_bytes=2097152")
	gateway := c.newS3Client(0)
	bucket := new("videos")
	_, err := gateway.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	c.requireSuccess(err)
	content := testcluster.GenerateContent(3 << 20)
	tiersByClass := map[types.StorageClass]string{types.StorageClassStandard: "hot", types.StorageClassStandardIa: "cold"}
	var objects []types.ObjectIdentifier
	for class, expectedTier := range tiersByClass {
		previousIDs := c.listExtentIDs()
		key := new(string(class))
		_, err := gateway.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: key, Body: bytes.NewReader(content), StorageClass: class})
		c.requireSuccess(err)
		objects = append(objects, types.ObjectIdentifier{Key: key})
		newIDs := slices.DeleteFunc(c.listExtentIDs(), func(id string) bool { return slices.Contains(previousIDs, id) })
		c.expect(len(newIDs) == 2, "class=%s: extentCount=%d", class, len(newIDs))
		for _, id := range newIDs {
			actualTier := c.getPlacement(video{id: id}).Tier
			c.expect(actualTier == expectedTier, "class=%s: actualTier=%s expectedTier=%s", class, actualTier, expectedTier)
		}
	}
	readObjects := func() error {
		for _, object := range objects {
			output, err := gateway.GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: object.Key})
			if err != nil {
				return err
			}
			actual, err := io.ReadAll(output.Body)
			c.expect(bytes.HasPrefix(content, actual) && (err != nil || len(actual) == len(content)), "key=%s has wrong content", *object.Key)
			if err := errors.Join(err, output.Body.Close()); err != nil {
				return err
			}
		}
		return nil
	}

	c.runDev("kill", "s3-0", "west", "east-0", "central-0")
	c.expect(c.getState().S3.Gateways[0].PID == 0, "cluster.json has the PID of a killed gateway")
	c.runDev("restart", "s3-0")
	c.waitUntil(readObjects)
	c.runDev("down")
	_, err = c.tryCommand("dev", "up", "--detach", "--s3", "--s3-set", "extent_bytes=1")
	c.expect(strings.Contains(fmt.Sprint(err), "extent_bytes=1 is below"), "err=%v", err)
	c.runDev("up", "--detach") // The refused value is not stored.
	c.waitUntil(readObjects)

	_, err = gateway.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: objects}})
	c.requireSuccess(err)
	c.waitUntil(func() error {
		return checkCondition(len(c.listExtentIDs()) == 0, "the extents of deleted objects remain")
	})
}

func TestCoralreelLinksNoS3Dependency(t *testing.T) {
	output, err := exec.Command("go", "version", "-m", executable).Output()
	if modules := regexp.MustCompile(`versitygw|fasthttp|aws-sdk-go|jackc/pgx|modernc.org`).FindAll(output, -1); err != nil || modules != nil {
		t.Errorf("modules=%s err=%v", modules, err)
	}
}
