//go:build external

package protocol

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/versity/versitygw/tests/integration"
)

// conformanceGroups selects those of versitygw's integration tests that concern an operation of the gateway.
var conformanceGroups = regexp.MustCompile(`^(` + strings.Join([]string{
	"Authentication", "PresignedAuth", "(Signed|Unsigned)Stream[A-Za-z]+", "Router[A-Za-z]+",
	"(Create|Head|Delete)Bucket", "ListBuckets", "GetBucketLocation",
	"(Put|Get|Delete)Bucket(Policy|Cors)", "PreflightOPTIONS", "CORSMiddleware",
	"(Put|Post|Head|Get|Copy|Delete)Object", "GetObjectAttributes", "DeleteObjects", "ListObjects(V2)?", "ListObjectVersions_VD",
	"(Create|Completed?|Abort)MultipartUpload", "UploadPart(Copy)?", "ListParts", "ListMultipartUploads",
}, "|") + `)(_|$)`)

// readExpectedFailures returns the reason of each test in the file, which is the comment line above it.
func readExpectedFailures(t *testing.T) map[string]string {
	content, err := os.ReadFile("testdata/expected-failures.txt")
	if err != nil {
		t.Fatal(err)
	}
	reasons := map[string]string{}
	reason := ""
	for line := range strings.SplitSeq(string(content), "\n") {
		if line == "" || strings.HasPrefix(line, "#") {
			reason = line
		} else {
			reasons[line] = reason
		}
	}
	return reasons
}

// TestConformance gives each test a gateway of its own, so that the buckets of a failed one affect no other.
func TestConformance(t *testing.T) {
	reasons := readExpectedFailures(t)
	for name, runTest := range integration.GetIntTests() {
		if !conformanceGroups.MatchString(name) {
			continue
		}
		reason := reasons[name]
		delete(reasons, name)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startGateway(t, defaultIdleTimeout)
			err := runTest(integration.NewS3Conf(integration.WithEndpoint("http://"+f.address), integration.WithRegion(Region),
				integration.WithAccess("root"), integration.WithSecret(rootSecret)))
			if (err != nil) != (reason != "") {
				t.Errorf("name=%s err=%v expectedFailure=%q", name, err, reason)
			}
		})
	}
	if len(reasons) > 0 {
		t.Errorf("expected failures that are not run: %v", reasons)
	}
}
