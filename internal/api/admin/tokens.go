package admin

import (
	"net/http"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/platform/httputil"
)

// listTokenPatterns are the routes that accept a list token. Every other one, also a new one, needs the admin token.
var listTokenPatterns = []string{"GET /v1/videos", "GET /v1/tombstones", "GET /v1/discovery"}

func (server server) requireToken(routes *http.ServeMux, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		isValid, tokenKinds := server.IsAdminToken, "an admin token"
		if _, pattern := routes.Handler(request); slices.Contains(listTokenPatterns, pattern) {
			isValid, tokenKinds = server.IsListToken, "a list or admin token"
		}
		if !isValid(httputil.GetBearerToken(request.Header.Get("Authorization"))) {
			if request.ContentLength != 0 {
				writer.Header().Set("Connection", "close") // Otherwise net/http first waits for the body, beyond the write deadline.
			}
			httputil.WriteProblem(writer, http.StatusUnauthorized,
				"missing or wrong token: this request of the admin API needs the header 'Authorization: Bearer TOKEN' with "+tokenKinds)
			return
		}
		// An import or a listing may take longer than anonymousTimeout. Only a test recorder lacks deadlines.
		controller := http.NewResponseController(writer)
		_, _ = controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{})
		next.ServeHTTP(writer, request)
	})
}
