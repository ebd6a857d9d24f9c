package protocol

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func TestBlockedExtentIsRefusedWithoutARetry(t *testing.T) {
	f := startFixture(t)
	content := generateContent(5000)
	f.putObject(newPut("clip", content))
	blockedID := f.listExtentIDs()[0]
	var refusalCount atomic.Int32
	f.cluster.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if !strings.HasSuffix(request.URL.Path, blockedID) {
			next.ServeHTTP(writer, request)
			return
		}
		refusalCount.Add(1)
		writer.WriteHeader(http.StatusUnavailableForLegalReasons)
	})
	_, err := f.readObject(f.root, s3.GetObjectInput{Key: new("clip")})
	f.expectCode(err, "UnavailableForLegalReasons")
	f.expectEqual("refusalCount", refusalCount.Load(), int32(1))
	f.cluster.SetFault(nil)
	f.expectContent(s3.GetObjectInput{Key: new("clip")}, content)
}
