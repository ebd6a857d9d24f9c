package protocol

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/utils"

	"github.com/coralreel/coralreel/internal/s3/index/model"
)

// plainGetKey stores the "BUCKET/KEY" of a request that needs no other action than s3:GetObject.
type plainGetKey struct{}

// addGetObjectShortcut lets a plain GetObject skip the library's other routes, each of which costs several nested calls.
// It then runs the library's own handler of that operation, with all its authentication and authorization.
func addGetObjectShortcut(app *fiber.App) {
	routes := slices.Clone(app.Stack()[slices.Index(app.Config().RequestMethods, http.MethodGet)])
	routes = slices.DeleteFunc(routes, func(route *fiber.Route) bool { return route.Path != "/:bucket/*" })
	// GetObject is the last route of an object, because it has no subresource.
	lastHandlers := routes[len(routes)-1].Handlers
	serveGetObject := lastHandlers[len(lastHandlers)-1]
	routeRequest := routes[0].Handlers[0]
	routes[0].Handlers[0] = func(c fiber.Ctx) error {
		if isPlainGetObject(c) {
			c.Locals(plainGetKey{}, getResource(c))
			return serveGetObject(c)
		}
		return routeRequest(c)
	}
}

func isPlainGetObject(c fiber.Ctx) bool {
	request := c.RequestCtx()
	for name := range request.QueryArgs().All() {
		if subresources.containsName(string(name)) {
			return false
		}
	}
	return request.IsGet() && c.Params("*") != "" && request.Request.Header.Peek("X-Amz-Copy-Source") == nil
}

// getResource derives the bucket and the key as the library's GetObject does.
func getResource(c fiber.Ctx) string {
	bucketName := c.Params("bucket")
	return bucketName + "/" + strings.TrimPrefix(c.Path(), "/"+bucketName+"/")
}

// authorizePlainGet spares the library from parsing the policy for an authenticated GetObject below a prefix that the
// policy allows without any condition or Deny. In that operation, IsRoot has no other effect than to skip the policy.
func (b *objectBackend) authorizePlainGet(ctx context.Context, bucket *model.Bucket) {
	resource, isPlainGet := ctx.Value(plainGetKey{}).(string)
	accessKey := getAccessKey(ctx)
	if !isPlainGet || accessKey == "" || accessKey == b.RootAccessKey || len(bucket.Policy) == 0 {
		return
	}
	for _, prefix := range b.selectPolicy(ctx, bucket).AllowedPrefixes {
		if strings.HasPrefix(resource, prefix) {
			getRequest(ctx).SetUserValue(string(utils.ContextKeyIsRoot), true)
		}
	}
}
