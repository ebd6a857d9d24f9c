// Package access has the credentials of the S3 gateway: access keys, the policy statements that give them rights,
// and signed read paths.
package access

import (
	"context"
	"errors"
	"net/http"

	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3err"

	"github.com/coralreel/coralreel/internal/s3/index"
	"github.com/coralreel/coralreel/internal/s3/index/model"
)

// Accounts presents the access keys of the index to versitygw, which authenticates the root key itself.
type Accounts struct {
	auth.IAMServiceSingle
	Index         *index.Index
	RootAccessKey string
}

// GetUserAccount returns an account that has no rights until a bucket policy names it.
func (a Accounts) GetUserAccount(accessKeyID string) (auth.Account, error) {
	key, err := a.Index.GetAccessKey(context.Background(), accessKeyID)
	if errors.Is(err, model.ErrNoSuchAccessKey) {
		return auth.Account{}, auth.ErrNoSuchUser
	}
	if err != nil {
		return auth.Account{}, NewUnavailableError("index")
	}
	return auth.Account{Access: key.ID, Secret: key.Secret, Role: auth.RoleUser}, nil
}

// ResolveAccounts returns those principals of a policy that do not exist.
func (a Accounts) ResolveAccounts(accessKeyIDs []string) (missingIDs []string, err error) {
	for _, id := range accessKeyIDs {
		switch _, err := a.GetUserAccount(id); {
		case err == nil || id == a.RootAccessKey:
		case errors.Is(err, auth.ErrNoSuchUser):
			missingIDs = append(missingIDs, id)
		default:
			return nil, err
		}
	}
	return missingIDs, nil
}

// NewUnavailableError returns the 503 for a failure of component. S3 clients repeat such a request.
func NewUnavailableError(component string) error {
	return s3err.APIError{
		HTTPStatusCode: http.StatusServiceUnavailable,
		Code:           "ServiceUnavailable",
		Description:    "The " + component + " is unavailable; the gateway's log has the cause. A write may still take effect.",
	}
}
