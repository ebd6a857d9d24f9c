package gateway

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

func TestPartDeclaredByAnUnknownFieldIsRefused(t *testing.T) {
	response := startFixture(t, Options{}).sendRequest("POST", videosPath, strings.NewReader("abc"), uploadAuthorization, "X-Video-Part-Number: 2")
	var violation error
	if response.StatusCode != http.StatusBadRequest {
		expectStatus(t, response, http.StatusCreated)
		violation = errors.New("part 2 of a file was stored as a video")
	}
	knownbug.ExpectFailure(t, violation)
}
