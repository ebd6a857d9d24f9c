package gateway

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

func TestScopedTokens(t *testing.T) {
	fixture := startFixture(t, Options{
		GetUploadURLKeys:  func() [][]byte { return [][]byte{[]byte("key")} },
		IsDeleteToken:     func(token string) bool { return token == "delete-token" },
		IsGatewayToken:    func(token string) bool { return token == "gateway-token" },
		IsListToken:       func(token string) bool { return token == "list-token" },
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
		for _, kind := range []string{"upload", "delete", "gateway", "list"} {
			sendAs(kind, allowedKinds.upload, http.MethodPost, videosPath, "first")
			path := sendAs(allowedKinds.upload, allowedKinds.upload, http.MethodPost, videosPath, kind).Header.Get("Location")
			sendAs(kind, allowedKinds.demotion, http.MethodPost, path+demotionSuffix, "")
			sendAs(kind, allowedKinds.demotion+" list", http.MethodPost, path+confirmationSuffix, "")
			sendAs(kind, "upload list", http.MethodGet, path+verificationSuffix, "")
			sendAs(kind, allowedKinds.demotion, http.MethodPost, path+derivedIDsSuffix, "")
			sendAs(kind, allowedKinds.deletion, http.MethodDelete, path+"?force_s3=true", "")
		}
	}
	signedURL := SignUploadURL([]byte("key"), time.Now().Add(time.Hour), 100)
	actual := fixture.sendRequest(http.MethodPost, signedURL, strings.NewReader("a"), "Content-Type: "+videoid.ContentTypeS3Journal)
	expectProblem(t, actual, http.StatusUnauthorized, "gateway token")
}

func TestS3VideoIsDeletedOnlyByGatewayOrByForce(t *testing.T) {
	fixture := startFixture(t, Options{
		IsDeleteToken:  func(token string) bool { return token == "delete-token" || token == "admin-token" },
		IsGatewayToken: func(token string) bool { return token == "gateway-token" || token == "admin-token" },
	})
	for _, contentType := range []string{videoid.ContentTypeS3Extent, videoid.ContentTypeS3Journal} {
		for _, testCase := range []struct {
			tokenKind, query string
			isAllowed        bool
		}{
			{"gateway", "", true}, {"admin", "?force_s3=true", true}, {"delete", "?force_s3=true", true},
			{"admin", "", false}, {"delete", "", false}, {"admin", "?force_s3=false", false}, {"delete", "?force_s3", false},
		} {
			path := fixture.sendRequest(http.MethodPost, videosPath, strings.NewReader(testCase.tokenKind+testCase.query),
				"Authorization: Bearer gateway-token", "Content-Type: "+contentType).Header.Get("Location")
			deletion := fixture.sendRequest(http.MethodDelete, path+testCase.query, nil, "Authorization: Bearer "+testCase.tokenKind+"-token")
			expectedStatus := http.StatusGone
			if !testCase.isAllowed {
				expectProblem(t, deletion, http.StatusConflict, "force_s3=true")
				expectedStatus = http.StatusOK
			}
			if actual := fixture.sendRequest(http.MethodHead, path, nil).StatusCode; actual != expectedStatus {
				t.Errorf("contentType=%s testCase=%+v status=%d expectedStatus=%d", contentType, testCase, actual, expectedStatus)
			}
		}
	}
}
