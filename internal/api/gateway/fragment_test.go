package gateway

import (
	"net/http"
	"testing"
)

func TestTargetWithAFragmentIsRefused(t *testing.T) {
	fixture := startFixture(t, Options{})
	path, _ := fixture.addVideo(10)
	expectProblem(t, fixture.dialRaw(formatRequest("GET", path+".mp4#/manifest")).readReply("GET"), http.StatusBadRequest, "fragment")
}
