package protocol

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/s3/index"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func allowSmallParts(options *Options) { options.MinPartBytes = 1 }

func TestRepeatedHeaderLosesNoValue(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	f.expectReply(f.sendDocument(http.MethodPut, "/videos/clip", "original", "Cache-Control: no-transform",
		"Cache-Control: private, no-store", "Content-Encoding: gzip", "Content-Encoding: br"), http.StatusOK, "")
	for _, actual := range []reply{
		f.sendDocument(http.MethodPut, "/videos/clip", "new", "Content-Disposition: inline", "Content-Disposition: attachment"),
		f.sendDocument(http.MethodDelete, "/videos/clip", "", "x-amz-if-match-size: 8", "x-amz-if-match-size: 9"),
		f.sendRequest(http.MethodPut, "/videos/clip?x-amz-meta-a=1&x-amz-meta-a=2", "new"),
	} {
		f.expectReply(actual, http.StatusBadRequest, "different values")
	}
	actual := f.sendRequest(http.MethodGet, "/videos/clip", "")
	f.expectReply(actual, http.StatusOK, "original", "Cache-Control: no-transform,private, no-store", "Content-Encoding: gzip,br")
	f.expectReply(f.sendRequest(http.MethodGet, "/videos/clip", "", `If-Match: "other"`, "If-Match: "+actual.header.Get("ETag")), http.StatusOK, "")
}

func TestLifecycleIsReadWithTheParameterOfMinio(t *testing.T) {
	f := startFixture(t)
	f.expectReply(f.sendDocument(http.MethodPut, "/videos?lifecycle", string(formatLifecycle("<Filter/>"+expirationElement))), http.StatusOK, "")
	f.expectReply(f.sendDocument(http.MethodGet, "/videos?lifecycle&withUpdatedAt=true", ""), http.StatusOK, expirationElement)
}

func TestMalformedWriteKeepsTheObject(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	f.putObject(newPut("clip", "original"))
	f.expectReply(f.sendDocument(http.MethodPut, "/videos/clip", "", "x-amz-copy-source: "), http.StatusNotImplemented, "")
	const emptySHA256 = "/videos/clip?x-amz-checksum-sha256=47DEQpj8HBSa%2B%2FTImW%2B5JCeuQeRkm5NMpJWZG3hSuFU%3D"
	f.expectReply(f.sendRequest(http.MethodPut, emptySHA256, "new"), http.StatusBadRequest, "BadDigest")
	const wrappedNumber = "partNumber=4294967297"
	f.expectReply(f.sendRequest(http.MethodGet, "/videos/clip?"+wrappedNumber, ""), http.StatusBadRequest, "InvalidArgument")
	target := "/videos/clip?" + wrappedNumber + "&uploadId=" + f.createUpload("clip")
	f.expectReply(f.sendRequest(http.MethodPut, target, "new"), http.StatusBadRequest, "InvalidArgument")
	f.expectContent(s3.GetObjectInput{Key: new("clip")}, "original")
	f.expectReply(f.sendRequest(http.MethodPut, emptySHA256+"&x-amz-sdk-checksum-algorithm=SHA256", "new"), http.StatusOK, "")
}

func TestLaterRequestsOfAnUploadOnlyRepeatItsOptions(t *testing.T) {
	f := startFixture(t)
	upload, err := f.root.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: new(testBucket), Key: new("clip"), Metadata: map[string]string{"a": "1"}, StorageClass: types.StorageClassStandardIa,
	})
	f.requireSuccess(err)
	target := "/videos/clip?uploadId=" + *upload.UploadId
	sameOptions := []string{"x-amz-meta-a: 1", "x-amz-storage-class: STANDARD_IA"}
	completion := formatCompletion(f.sendDocument(http.MethodPut, target+"&partNumber=1", "new", sameOptions...).header.Get("ETag"))
	for _, option := range []string{"x-amz-meta-a: 2", "x-amz-meta-b: 1", "x-amz-storage-class: STANDARD"} {
		f.expectReply(f.sendDocument(http.MethodPut, target+"&partNumber=2", "new", option), http.StatusNotImplemented, "")
		f.expectReply(f.sendDocument(http.MethodPost, target, completion, option), http.StatusNotImplemented, "")
	}
	f.expectReply(f.sendDocument(http.MethodPost, target, completion, sameOptions...), http.StatusOK, "")
}

func TestPagesOfPartsEndAndNameReadableParts(t *testing.T) {
	f := startFixture(t, allowSmallParts)
	contents := []string{"a", "bb", "ccc"}
	completion := f.uploadParts(s3.CreateMultipartUploadInput{Key: new("clip")}, contents...) // Their numbers are 1, 3 and 5.
	for marker, expectedNext := range map[string]*string{"0": new("3"), "3": nil, "5": nil} {
		page, err := f.root.ListParts(t.Context(), &s3.ListPartsInput{
			Bucket: completion.Bucket, Key: completion.Key, UploadId: completion.UploadId, PartNumberMarker: &marker, MaxParts: new(int32(2)),
		})
		f.requireSuccess(err)
		f.expectEqual("NextPartNumberMarker after "+marker, page.NextPartNumberMarker, expectedNext)
	}
	_, err := f.root.CompleteMultipartUpload(t.Context(), completion)
	f.requireSuccess(err)
	input := &s3.GetObjectAttributesInput{
		Bucket: completion.Bucket, Key: completion.Key, MaxParts: new(int32(1)),
		ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesObjectParts},
	}
	for partIndex, content := range contents {
		attributes, err := f.root.GetObjectAttributes(t.Context(), input)
		f.requireSuccess(err)
		page := attributes.ObjectParts
		f.expectContent(s3.GetObjectInput{Key: completion.Key, PartNumber: page.Parts[0].PartNumber}, content)
		f.expectEqual("IsTruncated", page.IsTruncated, new(partIndex < len(contents)-1))
		input.PartNumberMarker = page.NextPartNumberMarker
	}
}

func TestMultipartObjectHasTheDefaultChecksum(t *testing.T) {
	f := startFixture(t, allowSmallParts)
	completion := f.uploadParts(s3.CreateMultipartUploadInput{Key: new("clip")}, "first")
	part, err := f.root.UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: completion.Bucket, Key: completion.Key, UploadId: completion.UploadId, PartNumber: new(int32(2)),
		Body: strings.NewReader("second"), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
	})
	f.requireSuccess(err)
	completion.MultipartUpload.Parts = append(completion.MultipartUpload.Parts,
		types.CompletedPart{PartNumber: new(int32(2)), ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32})
	output, err := f.root.CompleteMultipartUpload(t.Context(), completion)
	f.requireSuccess(err)
	expected, err := computeChecksum(strings.NewReader("firstsecond"), defaultAlgorithm)
	f.requireSuccess(err)
	f.expectEqual("ChecksumCRC64NVME", output.ChecksumCRC64NVME, &expected.Value)
}

func TestConcurrentCompletionsAllSucceed(t *testing.T) {
	f := startFixture(t, allowSmallParts)
	for range 8 {
		completion := f.uploadParts(s3.CreateMultipartUploadInput{Key: new("clip")}, "first", "second")
		var isCompleted atomic.Bool
		var completions errgroup.Group
		for range 8 {
			completions.Go(func() (err error) {
				for err == nil && !isCompleted.Load() {
					_, err = f.root.CompleteMultipartUpload(t.Context(), new(*completion))
					isCompleted.Store(true)
				}
				return err
			})
		}
		f.requireSuccess(completions.Wait())
	}
}

func TestCopyOfAnOverwrittenSourceSucceeds(t *testing.T) {
	f := startFixture(t)
	putSource := func(version int) error {
		input := newPut("source", strconv.Itoa(version))
		input.Metadata = map[string]string{"version": strconv.Itoa(version)}
		_, err := f.root.PutObject(t.Context(), input)
		return err
	}
	f.requireSuccess(putSource(0))
	// The journal's latency keeps an overwrite queued before each copy.
	f.cluster.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		time.Sleep(20 * time.Millisecond)
		next.ServeHTTP(writer, request)
	})
	var isDone atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer isDone.Store(true)
	writers.Go(func() {
		// The overwrites do not wait for each other, or they would end in the batch of the copy, and follow its retry.
		slots := make(chan struct{}, 64)
		for version := 1; !isDone.Load(); version++ {
			slots <- struct{}{}
			writers.Go(func() {
				f.expectCode(putSource(version), "")
				<-slots
			})
			time.Sleep(5 * time.Millisecond)
		}
	})
	for range 5 {
		copied, err := f.root.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: new(testBucket), Key: new("copy"), CopySource: new("videos/source")})
		f.requireSuccess(err)
		head, err := f.root.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new(testBucket), Key: new("copy"), IfMatch: copied.CopyObjectResult.ETag})
		f.requireSuccess(err)
		f.expectContent(s3.GetObjectInput{Key: new("copy")}, head.Metadata["version"])
	}
}

func TestResponseMayExceedTheLimitOfTheLibrary(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	const keyCount = 900
	deletion := "<Delete>"
	var writes errgroup.Group
	for keyIndex := range keyCount {
		key := strconv.Itoa(keyIndex) + strings.Repeat(`"`, 1020)
		deletion += "<Object><Key>" + key + "</Key></Object>"
		writes.Go(func() error {
			_, err := f.names.Submit(t.Context(), model.Request{PutObject: &model.PutObject{Bucket: testBucket, Key: key}})
			return err
		})
	}
	f.requireSuccess(writes.Wait())
	listedCount := 0
	for pages := s3.NewListObjectsV2Paginator(f.root, &s3.ListObjectsV2Input{Bucket: new(testBucket)}); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		f.requireSuccess(err)
		listedCount += len(page.Contents)
	}
	f.expectEqual("listedCount", listedCount, keyCount)
	actual := f.sendDocument(http.MethodPost, "/videos?delete", deletion+"</Delete>")
	f.expectReply(actual, http.StatusOK, "</DeleteResult>", "Content-Type: application/xml")
	f.expectEqual("deletedCount", strings.Count(actual.body, "<Deleted>"), keyCount)
	f.expectNothingStored()
}

func TestBucketWithCORSRulesVariesByOrigin(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	f.putObject(newPut("clip", "content"))
	f.expectReply(f.sendRequest(http.MethodGet, "/videos/clip", ""), http.StatusOK, "", "Vary: ")
	f.expectReply(f.sendDocument(http.MethodPut, "/videos?cors", `<CORSConfiguration><CORSRule><AllowedMethod>GET</AllowedMethod>
		<AllowedOrigin>https://player.invalid</AllowedOrigin></CORSRule></CORSConfiguration>`), http.StatusOK, "")
	for _, field := range []string{"Accept: */*", "Origin: https://other.invalid", "Origin: https://player.invalid"} {
		lines := f.sendRequest(http.MethodGet, "/videos/clip", "", field).header.Values("Vary")
		f.expectEqual("Vary has Origin with "+field, len(lines) == 1 && strings.Contains(lines[0], "Origin"), true)
	}
}

func TestRedirectEndsBeforeItsTargetAndAcceptsItsETag(t *testing.T) {
	f := startFixture(t)
	_, err := f.names.Submit(t.Context(), model.Request{UpdateBucket: &model.UpdateBucket{
		Name: testBucket, Fields: model.FieldRedirectURL, Settings: model.BucketSettings{RedirectURL: f.cluster.Endpoints[0]},
	}})
	f.requireSuccess(err)
	input := newPut("clip", generateContent(minRedirectBytes+1))
	input.CacheControl = new("max-age=86400, s-maxage=86400")
	f.putObject(input)
	path := f.signReadPath("clip", "clip", 24*time.Hour)
	ageCount := 0
	for name, value := range parseDirectives(f.sendRequest(http.MethodGet, path, "").header.Get(cacheControlHeader)) {
		if age := time.Duration(parseAgeSeconds(value)) * time.Second; strings.HasSuffix(name, "age") {
			f.expectEqual(fmt.Sprintf("%s=%v is within the collection delay", name, age), age > 0 && age < index.DefaultCollectionDelay, true)
			ageCount++
		}
	}
	f.expectEqual("ageCount", ageCount, 2)

	id, err := videoid.Parse(f.listExtentIDs()[0])
	f.requireSuccess(err)
	tag := id.ComputeEntityTag()
	f.expectReply(f.sendRequest(http.MethodGet, path, "", "If-Match: "+string(tag[:])), http.StatusTemporaryRedirect, "")
	f.putObject(newPut("clip", generateContent(minRedirectBytes+2)))
	f.expectReply(f.sendRequest(http.MethodGet, path, "", "If-Match: "+string(tag[:])), http.StatusPreconditionFailed, "")
}

// The receiver frees far less than a third of the send buffer in each timeout.
func TestWriteToASlowReaderContinues(t *testing.T) {
	t.Parallel()
	const idleTimeout = 5 * time.Second
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireSuccess(t, err)
	defer listener.Close()
	receiver, err := net.Dial("tcp", listener.Addr().String())
	testsupport.RequireSuccess(t, err)
	defer receiver.Close()
	testsupport.RequireSuccess(t, receiver.(*net.TCPConn).SetReadBuffer(32<<10))
	var stalled httputil.StalledList
	sender, err := timeoutListener{listener, idleTimeout, &stalled}.Accept()
	testsupport.RequireSuccess(t, err)
	defer sender.Close()
	// As in writePinnedChunk, the write starts with a full buffer.
	data := make([]byte, 64<<20)
	for byteCount := 1; byteCount > 0; {
		testsupport.RequireSuccess(t, sender.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
		byteCount, _ = sender.(*timeoutConnection).copyBytes(data)
	}
	writeErrors := make(chan error, 1)
	go func() {
		_, err := sender.Write(data)
		writeErrors <- err
	}()
	for range 24 {
		_, err := io.ReadFull(receiver, make([]byte, 32<<10))
		testsupport.RequireSuccess(t, err)
		select {
		case err := <-writeErrors:
			t.Fatal(err)
		case <-time.After(idleTimeout / 20):
		}
		if stalled.CountEntries() > 0 {
			t.Fatal("a slow reader counts as stalled")
		}
	}
}
