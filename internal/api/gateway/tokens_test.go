package gateway

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

func TestScopedTokens(t *testing.T) {
	fixture := startFixture(t, Options{
		UploadURLKey:      []byte("key"),
		IsDeleteToken:     func(token string) bool { return token == "delete-token" },
		IsGatewayToken:    func(token string) bool { return token == "gateway-token" },
		DemoteVideo:       func(context.Context, videoid.ID) error { return nil },
		ConfirmNotDeleted: func(context.Context, videoid.ID) error { return nil },
	})
	for contentType, allowedKinds := range map[string]struct{ upload, demotion, deletion string }{
		"video/mp4":                  {"upload", "", "delete"},
		videoid.ContentTypeS3Extent:  {"gateway", "gateway", "delete gateway"},
		videoid.ContentTypeS3Journal: {"gateway", "gateway", "delete gateway"},
	} {
		sendAs := func(kind, allowedKinds, method, path, body string) reply {
			actual := fixture.sendRequest(method, path, strings.NewReader(body),
				"Authorization: Bearer "+kind+"-token", "Content-Type: "+strings.ToUpper(contentType)+"; a=b")
			isAllowed := strings.Contains(allowedKinds, kind)
			if isAllowed && actual.StatusCode/100 != 2 || !isAllowed && actual.StatusCode != http.StatusUnauthorized {
				t.Errorf("%s %.20s contentType=%s tokenKind=%s: status=%d", method, path, contentType, kind, actual.StatusCode)
			}
			return actual
		}
		for _, kind := range []string{"upload", "delete", "gateway"} {
			sendAs(kind, allowedKinds.upload, http.MethodPost, videosPath, "first")
			path := sendAs(allowedKinds.upload, allowedKinds.upload, http.MethodPost, videosPath, kind).Header.Get("Location")
			sendAs(kind, allowedKinds.demotion, http.MethodPost, path+demotionSuffix, "")
			sendAs(kind, allowedKinds.demotion, http.MethodPost, path+confirmationSuffix, "")
			sendAs(kind, allowedKinds.deletion, http.MethodDelete, path, "")
		}
	}
	signedURL := SignUploadURL([]byte("key"), time.Now().Add(time.Hour), 100)
	actual := fixture.sendRequest(http.MethodPost, signedURL, strings.NewReader("a"), "Content-Type: "+videoid.ContentTypeS3Journal)
	expectProblem(t, actual, http.StatusUnauthorized, "gateway token")
}

func TestNewFormatsNeedAFinalizedUpgrade(t *testing.T) {
	fixture := startFixture(t, Options{
		GetReadURLKeys: getTestReadURLKeys,
		GetMap:         func() *clustermap.Map { return &clustermap.Map{FormatVersion: clustermap.FormatVersion1} },
	})
	path, _ := fixture.addVideo(1000)
	expectProblem(t, fixture.requestReadURL(path, ""), http.StatusConflict, "cluster upgrade")
	actual := fixture.sendRequest(http.MethodPost, videosPath, strings.NewReader("a"),
		"Authorization: Bearer admin-token", "Content-Type: "+videoid.ContentTypeS3Extent)
	expectProblem(t, actual, http.StatusConflict, "cluster upgrade")
}
