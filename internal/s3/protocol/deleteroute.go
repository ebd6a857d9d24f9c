package protocol

import (
	"encoding/xml"
	"net/http"
	"slices"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/metrics"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3response"
)

// replaceDeleteObjectsRoute lets the gateway encode the result of DeleteObjects. The library answers 500 if that
// exceeds maxResponseBytes, when the deletions have taken effect. The controller and its middlewares are the library's.
func (s *Server) replaceDeleteObjectsRoute(app *fiber.App, deleteObjects controllers.Controller, root middlewares.RootUserConfig) {
	encodeResult := func(c fiber.Ctx) (*controllers.Response, error) {
		response, err := deleteObjects(c)
		if err != nil {
			return response, err
		}
		s.backend.auditRefusedKeys(c, response.Data.(s3response.DeleteResult).Error)
		encoded, err := xml.Marshal(response.Data)
		response.Data = append([]byte(xml.Header), encoded...)
		c.Response().Header.SetContentType(fiber.MIMEApplicationXML)
		return response, err
	}
	routes := slices.Clone(app.Stack()[slices.Index(app.Config().RequestMethods, http.MethodPost)])
	routes = slices.DeleteFunc(routes, func(route *fiber.Route) bool { return route.Path != "/:bucket" })
	// Only the upload of a form, which has no subresource, follows DeleteObjects.
	handlers := routes[len(routes)-1].Handlers
	handlers[len(handlers)-2] = controllers.ProcessHandlers(
		encodeResult, metrics.ActionDeleteObjects, &controllers.Services{MetricsManager: s.metrics},
		middlewares.BucketObjectNameValidator(s.backend),
		middlewares.ApplyBucketCORS(s.backend, middlewares.BucketFromPath, ""),
		middlewares.AuthorizePublicBucketAccess(
			s.backend, metrics.ActionDeleteObjects, auth.DeleteObjectAction, auth.PermissionWrite, Region, false),
		middlewares.VerifyPresignedV4Signature(root, s.accounts, Region, false),
		middlewares.VerifyV4Signature(root, s.accounts, Region, false, true, false),
		middlewares.ReadRequestBody(middlewares.DeleteObjectsBodyLimit),
		middlewares.VerifyChecksums(false, true, true),
		middlewares.ParseAcl(s.backend))
}
