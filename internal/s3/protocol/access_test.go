package protocol

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coralreel/coralreel/internal/core/readurl"
	"github.com/coralreel/coralreel/internal/s3/access"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func (f *fixture) createAccessKey(id string) *s3.Client {
	creation := &model.CreateAccessKey{AccessKey: model.AccessKey{ID: id, Secret: "secret-of-" + id}}
	_, err := f.names.Submit(f.Context(), model.Request{CreateAccessKey: creation})
	f.requireSuccess(err)
	return f.newClient(id, creation.AccessKey.Secret)
}

// listRights returns the operations that user may apply below prefix.
func (f *fixture) listRights(user *s3.Client, prefix string) string {
	ctx := f.Context()
	bucket := new(testBucket)
	key := new(prefix + "clip")
	f.putObject(newPut(*key, "content"))
	outcomes := map[string]error{}
	_, outcomes["read"] = f.readObject(user, s3.GetObjectInput{Key: key})
	_, outcomes["copy"] = user.CopyObject(ctx, &s3.CopyObjectInput{Bucket: bucket, Key: new("own/copy"), CopySource: new("videos/" + *key)})
	_, outcomes["write"] = user.PutObject(ctx, newPut(*key, "other"))
	_, outcomes["list"] = user.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket, Prefix: &prefix})
	_, outcomes["delete"] = user.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: key})
	_, outcomes["configure"] = user.DeleteBucketCors(ctx, &s3.DeleteBucketCorsInput{Bucket: bucket})
	_, outcomes["expire"] = user.DeleteBucketLifecycle(ctx, &s3.DeleteBucketLifecycleInput{Bucket: bucket})
	_, outcomes["create"] = user.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("other")})
	for operation, err := range outcomes {
		if err != nil {
			f.expectCode(err, "AccessDenied")
			delete(outcomes, operation)
		}
	}
	return strings.Join(slices.Sorted(maps.Keys(outcomes)), " ")
}

func TestGrants(t *testing.T) {
	f := startFixture(t)
	user := f.createAccessKey("USER")
	accounts := access.Accounts{Index: f.names}
	countBuckets := func() int {
		output, err := user.ListBuckets(t.Context(), &s3.ListBucketsInput{})
		f.requireSuccess(err)
		return len(output.Buckets)
	}
	f.expectEqual("rights of a new key", f.listRights(user, "own/"), "")
	f.expectEqual("bucketCount", countBuckets(), 0)
	f.expectReply(f.sendRequest(http.MethodGet, "/videos/own/clip", ""), http.StatusForbidden, "AccessDenied")

	f.requireSuccess(accounts.AddGrant(t.Context(), access.Grant{AccessKeyID: "USER", Bucket: testBucket, Prefix: "own/", CanRead: true}))
	f.expectEqual("rights of a reader", f.listRights(user, "own/"), "read")
	var edits sync.WaitGroup
	for _, grant := range []access.Grant{{CanWrite: true}, {CanList: true}, {CanDelete: true}} {
		grant.AccessKeyID, grant.Bucket, grant.Prefix = "USER", testBucket, "own/"
		edits.Go(func() { f.expectCode(accounts.AddGrant(t.Context(), grant), "") })
	}
	edits.Wait()
	f.expectEqual("rights after concurrent grants", f.listRights(user, "own/"), "copy delete list read write")
	f.expectEqual("rights beside the prefix", f.listRights(user, "owner/"), "")
	f.expectEqual("rights of another key", f.listRights(f.createAccessKey("OTHER"), "own/"), "")

	isStillNamed, err := accounts.RemoveGrants(t.Context(), "USER", testBucket)
	f.requireSuccess(err)
	f.expectEqual("after a revocation", []any{isStillNamed, f.listRights(user, "own/")}, []any{false, ""})

	f.requireSuccess(f.putPolicy(
		`{"Effect": "Allow", "Principal": {"AWS": "USER"}, "Action": "s3:*", "Resource": ["arn:aws:s3:::videos", "arn:aws:s3:::videos/*"]}`))
	isStillNamed, err = accounts.RemoveGrants(t.Context(), "USER", testBucket)
	f.requireSuccess(err)
	f.expectEqual("with s3:*", []any{isStillNamed, countBuckets(), f.listRights(user, "own/")}, []any{true, 1, "copy delete list read write"})
}

func TestRevocationSkipsADeletedBucket(t *testing.T) {
	f := startFixture(t)
	f.putObject(newPut("clip", "content"))
	user := f.createAccessKey("USER")
	accounts := access.Accounts{Index: f.names, RootAccessKey: "root"}
	f.requireSuccess(accounts.AddGrant(t.Context(), access.Grant{AccessKeyID: "USER", Bucket: testBucket, CanRead: true}))
	f.requireSuccess(accounts.RemoveGrantsFromBuckets(t.Context(), "USER", []*model.Bucket{{Name: "deleted"}, {Name: testBucket}}))
	_, err := f.readObject(user, s3.GetObjectInput{Key: new("clip")})
	f.expectCode(err, "AccessDenied")
}

func TestPolicyWithAnIgnoredPartIsRefused(t *testing.T) {
	f := startFixture(t)
	for _, fields := range []string{
		`"NotPrincipal": {"AWS": "root"}, "Action": "s3:GetObject", "Resource": "arn:aws:s3:::videos/*"`,
		`"Principal": "*", "NotAction": "s3:GetObject", "Resource": "arn:aws:s3:::videos/*"`,
		`"Principal": "*", "Action": "s3:*", "NotResource": "arn:aws:s3:::videos/public/*"`,
		`"Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::videos/${aws:username}/*"`,
	} {
		f.expectCode(f.putPolicy(`{"Effect": "Deny", `+fields+`}`), "NotImplemented")
	}
}

func (f *fixture) signReadPath(key, prefix string, lifetime time.Duration) string {
	bucket, err := f.names.GetBucket(f.Context(), testBucket)
	f.requireSuccess(err)
	path, err := access.SignReadPath(bucket.ReadKeys[0],
		access.ReadPath{Bucket: testBucket, Key: key, Prefix: prefix, ExpiresAt: time.Now().Add(lifetime)})
	f.requireSuccess(err)
	return path
}

func TestSignedReadCoversItsPrefixOnly(t *testing.T) {
	f := startFixture(t)
	etag := f.putObject(newPut("v/4/a b%.ts", "segment"))
	for _, key := range []string{"v/4/master.m3u8", "v/4/master.m3u8.old", "v/42/secret"} {
		f.putObject(newPut(key, key))
	}
	path := f.signReadPath("v/4/master.m3u8", "v/4/", 2*time.Hour)
	directory := strings.TrimSuffix(path, "master.m3u8")
	segment := directory + "a%20b%25.ts"
	f.expectReply(f.sendRequest(http.MethodGet, path, ""), http.StatusOK, "v/4/master.m3u8",
		"Cache-Control: max-age=0, must-revalidate", "Access-Control-Allow-Origin: *", "Cross-Origin-Resource-Policy: cross-origin")
	f.expectReply(f.sendRequest(http.MethodGet, segment, "", "Range: bytes=3-"), http.StatusPartialContent, "ment",
		"Cache-Control: max-age=3600, must-revalidate", "Content-Range: bytes 3-6/7")
	f.expectReply(f.sendRequest(http.MethodHead, segment, ""), http.StatusOK, "", "Content-Length: 7")
	f.expectReply(f.sendRequest(http.MethodGet, segment, "", "If-None-Match: "+etag), http.StatusNotModified, "", "ETag: "+etag)
	f.expectReply(f.sendRequest(http.MethodOptions, segment, ""), http.StatusNoContent, "")
	f.expectReply(f.sendRequest(http.MethodDelete, segment, ""), http.StatusMethodNotAllowed, "")
	f.expectReply(f.sendRequest(http.MethodGet, directory+"../42/secret", ""), http.StatusNotFound, "NoSuchKey", "Cache-Control: no-store")
	for _, refusedPath := range []string{
		strings.Replace(path, "v/4/master.m3u8", "v/42/secret", 1),
		strings.Replace(path, ".4.", ".2.", 1),
		strings.Replace(path, ".4.", ".999.", 1),
		strings.Replace(path, "/_read/", "/_read/1", 1),
		strings.Replace(path, "/videos/", "/absent/", 1),
		f.signReadPath("v/4/master.m3u8", "v/4/master.m3u8", time.Hour) + ".old",
		f.signReadPath("v/4/master.m3u8", "v/4/", 0),
		access.ReadPathPrefix,
	} {
		f.expectReply(f.sendRequest(http.MethodGet, refusedPath, ""), http.StatusForbidden, "AccessDenied", "Cache-Control: no-store")
	}
	for _, expectedStatus := range []int{http.StatusOK, http.StatusForbidden} {
		// The request does not name the previous key, which a concurrent rotation may have replaced.
		_, err := f.names.Submit(t.Context(), model.Request{UpdateBucket: &model.UpdateBucket{
			Name: testBucket, Fields: model.FieldReadKeys, Settings: model.BucketSettings{ReadKeys: access.GenerateReadKeys()},
		}})
		f.requireSuccess(err)
		f.expectReply(f.sendRequest(http.MethodGet, path, ""), expectedStatus, "")
	}
}

func TestPlaylistIsCachedOnlyForItsOwnMaxAge(t *testing.T) {
	f := startFixture(t)
	path := f.signReadPath("live.m3u8", "live.m3u8", 2*time.Hour)
	for cacheControl, expected := range map[string]string{
		"public":             "max-age=0, must-revalidate",
		"private":            "max-age=0, must-revalidate, private",
		"public, max-age=20": "max-age=20, must-revalidate",
	} {
		input := newPut("live.m3u8", "playlist")
		input.CacheControl = &cacheControl
		f.putObject(input)
		f.expectReply(f.sendRequest(http.MethodGet, path, ""), http.StatusOK, "playlist", "Cache-Control: "+expected)
	}
}

func TestLimitCacheControl(t *testing.T) {
	for cacheControl, expected := range map[string]string{
		"":                                  "max-age=99, must-revalidate",
		"public, Max-Age=2":                 "max-age=2, must-revalidate",
		"max-age=99999999999999999999999":   "max-age=99, must-revalidate",
		"max-age=-1,private":                "max-age=0, must-revalidate, private",
		"max-age=5, s-maxage=900, no-store": "max-age=5, must-revalidate, s-maxage=99, no-store",
		"max-age=500, stale-if-error=86400": "max-age=99, must-revalidate",
	} {
		if actual := limitCacheControl(cacheControl, 99900*time.Millisecond); actual != expected {
			t.Errorf("cacheControl=%q: actual=%q expected=%q", cacheControl, actual, expected)
		}
	}
}

func TestSignedReadRedirectsOnlyWhatANodeCanServe(t *testing.T) {
	f := startFixture(t)
	_, err := f.names.Submit(t.Context(), model.Request{UpdateBucket: &model.UpdateBucket{
		Name: testBucket, Fields: model.FieldRedirectURL, Settings: model.BucketSettings{RedirectURL: f.cluster.Endpoints[0]},
	}})
	f.requireSuccess(err)
	directory := strings.TrimSuffix(f.signReadPath("v/a", "v/", time.Hour), "a")
	content := generateContent(minRedirectBytes + 1)
	input := newPut("v/clip.mp4", content)
	input.ContentType = new("video/mp4")
	etag := f.putObject(input)
	redirect := f.sendRequest(http.MethodGet, directory+"clip.mp4", "")
	f.expectReply(redirect, http.StatusTemporaryRedirect, "")
	token := strings.TrimPrefix(strings.TrimSuffix(redirect.header.Get("Location"), ".mp4"), f.cluster.Endpoints[0]+readurl.PathPrefix)
	grant, err := readurl.DecodeToken([]string{testReadURLKey}, []byte(token))
	f.requireSuccess(err)
	signedPath, err := access.ParseReadPath(directory)
	f.requireSuccess(err)
	// A token expires a few milliseconds early, and never late.
	f.expectEqual("grant", []any{grant.ID.String(), grant.MediaType.String(), grant.ExpiresAt.Add(time.Second - 1).Truncate(time.Second)},
		[]any{f.listExtentIDs()[0], "video/mp4", signedPath.ExpiresAt})
	f.expectReply(f.sendRequest(http.MethodGet, directory+"clip.mp4", "", "If-Match: "+etag), http.StatusOK, content)

	for key, editInput := range map[string]func(*s3.PutObjectInput){
		"large.m3u8": func(*s3.PutObjectInput) {},
		"small":      func(input *s3.PutObjectInput) { input.Body = strings.NewReader(content[1:]) },
		"extents":    func(input *s3.PutObjectInput) { input.Body = strings.NewReader(content + content) },
		"encoded":    func(input *s3.PutObjectInput) { input.ContentEncoding = new("gzip") },
		"document":   func(input *s3.PutObjectInput) { input.ContentType = new("application/pdf") },
	} {
		input := newPut("v/"+key, content)
		editInput(input)
		f.putObject(input)
		f.expectEqual("status of "+key, f.sendRequest(http.MethodGet, directory+key, "").status, http.StatusOK)
	}
}

// FuzzParseReadPath checks that a parsed path is signed and parsed again without a change.
func FuzzParseReadPath(f *testing.F) {
	for _, seed := range []string{"/_read/1800000000.2.c2ln/videos/v/a%20b", "/_read/1.3.s/b/%ff//", "/_read/1.9.s/b/a", "/_read/%"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, path string) {
		first, err := access.ParseReadPath(path)
		if err != nil {
			return
		}
		keys := [][]byte{[]byte("key")}
		signed, _ := access.SignReadPath(keys[0], first)
		second, err := access.ParseReadPath(signed)
		if err != nil || first.IsSignedByAny(keys) || !second.IsSignedByAny(keys) || second.Key != first.Key || second.Prefix != first.Prefix {
			t.Errorf("first=%+v second=%+v err=%v", first, second, err)
		}
	})
}

func TestPresignedUploadCannotBecomeACopy(t *testing.T) {
	f := startFixture(t)
	f.putObject(newPut("secret", "content"))
	presigned, err := s3.NewPresignClient(f.root).PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: new(testBucket), Key: new("clip")})
	f.requireSuccess(err)
	target := strings.TrimPrefix(presigned.URL, "http://"+f.address)
	f.expectReply(f.sendRequest(http.MethodPut, target, "", "x-amz-copy-source: videos/secret"), http.StatusForbidden, "AccessDenied")
	f.expectReply(f.sendRequest(http.MethodPut, target, "own"), http.StatusOK, "")
}

func TestDenyAppliesToItsPrincipalsOnly(t *testing.T) {
	f := startFixture(t)
	user, other := f.createAccessKey("USER"), f.createAccessKey("OTHER")
	f.requireSuccess(f.putPolicy(`
		{"Effect": "Allow", "Principal": "*", "Action": "s3:*", "Resource": "arn:aws:s3:::videos/*"},
		{"Effect": "Deny", "Principal": {"AWS": ["*"]}, "Action": "s3:DeleteObject", "Resource": "arn:aws:s3:::videos/*"},
		{"Effect": "Deny", "principal": {"AWS": ["root", "USER"]}, "Action": "s3:GetObject", "Resource": "arn:aws:s3:::videos/*"}`))
	f.expectEqual("rights of the denied key", f.listRights(user, "v/"), "write")
	f.expectEqual("rights of the other key", f.listRights(other, "v/"), "copy read write")
}

func TestRedirectToNodesAvoidsAFailedNode(t *testing.T) {
	f := startFixture(t)
	_, err := f.names.Submit(t.Context(), model.Request{UpdateBucket: &model.UpdateBucket{
		Name: testBucket, Fields: model.FieldRedirectURL, Settings: model.BucketSettings{RedirectURL: RedirectToNodes},
	}})
	f.requireSuccess(err)
	content := generateContent(minRedirectBytes + 1)
	f.putObject(newPut("clip", content))
	path := f.signReadPath("clip", "clip", time.Hour)
	setHealthyNode := func(url string) {
		f.cluster.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			if request.URL.Path != "/healthz" {
				next.ServeHTTP(writer, request)
			} else if "http://"+request.Host != url {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		})
	}
	for _, url := range f.cluster.Endpoints {
		setHealthyNode(url)
		var redirect reply
		testsupport.WaitUntil(t, time.Minute, "the read is redirected to "+url, func() bool {
			redirect = f.sendRequest(http.MethodGet, path, "")
			return strings.HasPrefix(redirect.header.Get("Location"), url+readurl.PathPrefix)
		})
		f.expectReply(redirect, http.StatusTemporaryRedirect, "", "Cache-Control: no-store")
	}
	setHealthyNode("")
	testsupport.WaitUntil(t, time.Minute, "the gateway serves the object", func() bool {
		return f.sendRequest(http.MethodGet, path, "").body == content
	})
}
