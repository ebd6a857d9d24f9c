package admin

import (
	"context"
	"net/http"
)

// Confirmation is the body of POST /v1/copies/confirm.
type Confirmation struct {
	UnreachableNodes []string `json:"unreachable_nodes"`
}

func (server server) serveConfirmation(writer http.ResponseWriter, request *http.Request) {
	writeJSON(writer, Confirmation{UnreachableNodes: append([]string{}, server.Node.Local.ConfirmCopies(request.Context())...)})
}

// ConfirmCopies states that the copied storage directories of the running nodes lack no write.
func (c *Client) ConfirmCopies(ctx context.Context) (confirmation Confirmation, err error) {
	err = c.callJSON(ctx, requestTimeout, http.MethodPost, "/v1/copies/confirm", nil, &confirmation)
	return confirmation, err
}
