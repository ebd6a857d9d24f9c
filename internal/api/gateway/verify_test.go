package gateway

import (
	"context"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

func (backend *memoryBackend) VerifyVideo(ctx context.Context, id videoid.ID) error {
	if hook := backend.onReadChunk.Load(); hook != nil {
		return (*hook)(ctx, 0)
	}
	return backend.CheckVideo(ctx, id)
}

func TestVerificationStatuses(t *testing.T) {
	fixture := startFixture(t, Options{})
	videoPath, _ := fixture.addVideo(10)
	path := videoPath + verificationSuffix
	expectProblem(t, fixture.sendRequest("GET", path, nil), 401, "upload token")
	expectProblem(t, fixture.sendRequest("GET", path, nil, uploadAuthorization+"a"), 401, "upload token")
	expectStatus(t, fixture.sendRequest("GET", path, nil, uploadAuthorization), 204)
	expectProblem(t, fixture.sendRequest("GET", videoPath+"a"+verificationSuffix, nil, adminAuthorization), 404, "invalid video ID")
	expectProblem(t, fixture.sendRequest("DELETE", path, nil, adminAuthorization), 405, "DELETE")
	expectStatus(t, fixture.sendRequest("GET", path, nil, adminAuthorization), 204, "Cache-Control: no-store", "Coralreel-Verification: device")
	expectStatus(t, fixture.sendRequest("DELETE", videoPath, nil, adminAuthorization), 204)
	expectProblem(t, fixture.sendRequest("GET", path, nil, adminAuthorization), 410, "deleted")
}
