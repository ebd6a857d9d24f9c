package peer

import (
	"errors"
	"strings"

	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// IsUnknownMethod reports whether err is the answer of Network.HandleRPC in a release that lacks the called method.
func IsUnknownMethod(err error) bool {
	remoteError, isRemote := errors.AsType[*rpc.RemoteError](err)
	return isRemote && strings.HasPrefix(remoteError.Message, "unknown method")
}
