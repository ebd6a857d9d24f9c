package protocol

import (
	"net/http"
	"slices"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/auth"
)

// onlyActionKey stores the auth.Action of a request that is known to need no other.
type onlyActionKey struct{}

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
			c.Locals(onlyActionKey{}, auth.GetObjectAction)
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
