package resumable

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	labelLength = 8
	// stepTimeout covers the fsync of a whole video on a hard disk. A silent node fails a step sooner.
	stepTimeout = 30 * time.Second
)

var keyPattern = regexp.MustCompile(`^[A-Z2-7]{26,64}$`)

// NewKey returns the random name of an upload, which is also its credential.
func NewKey() string { return cryptorand.Text() }

// IsKey reports whether text has the form of a key, which is safe as the name of a file.
func IsKey(text string) bool { return keyPattern.MatchString(text) }

// GetLabel returns the part of a key that a log may have.
func GetLabel(key string) string { return key[:min(len(key), labelLength)] }

// Router sends the steps of an upload to the node that keeps it.
type Router struct {
	*Service
	network *peer.Network
}

// NewRouter lets the nodes of network reach service.
func NewRouter(network *peer.Network, service *Service) Router {
	peer.Handle(network, wire.ServeResumable, func(_ context.Context, _ peer.Origin, request *wire.ResumableRequest) (*wire.ResumableResponse, error) {
		return service.ServeStep(request), nil
	})
	return Router{service, network}
}

// CheckEnabled fails while a node may run a release without resumable uploads.
func (router Router) CheckEnabled() error {
	return router.network.GetView().RequireFormat(clustermap.FormatVersion4)
}

// SelectNode returns the node for a new upload, at random among the working ones of region. If that is empty, it is this
// node's, and prefersSelf selects this node unless it drains. It reports false for an unknown region.
func (router Router) SelectNode(region string, prefersSelf bool) (name string, isKnown bool) {
	view := router.network.GetView()
	regionIndex := view.Region
	if region != "" {
		regionIndex = slices.Index(view.Regions[:], region)
	}
	chosen, candidateCount := view.Self, 0
	if !prefersSelf || view.Nodes[view.Self].State != clustermap.StateActive {
		for _, node := range view.ListMembers() {
			member := &view.Nodes[node]
			if member.Region != regionIndex || member.State != clustermap.StateActive || member.IsJoining || !view.IsResponsive(node) {
				continue
			}
			if candidateCount++; rand.IntN(candidateCount) == 0 {
				chosen = node
			}
		}
	}
	return view.Nodes[chosen].Name, regionIndex >= 0
}

// SendStep returns an error only if the outcome is unknown. A node that the map has given up counts as lost, so that its
// clients start again.
func (router Router) SendStep(ctx context.Context, nodeName string, request *wire.ResumableRequest) (*wire.ResumableResponse, error) {
	view := router.network.GetView()
	lost := &wire.ResumableResponse{ErrorStatus: http.StatusNotFound, ErrorDetail: "the node of the upload is unknown or lost: start a new upload"}
	node, isKnown := view.FindNode(nodeName)
	if !isKnown || view.Nodes[node].State == clustermap.StateRemoved || !view.AllowsFormat(clustermap.FormatVersion4) {
		return lost, nil
	}
	response, err := peer.Call(ctx, view, node, wire.ServeResumable, request, peer.Options{Class: rpc.ClassBulk, Timeout: stepTimeout})
	if err != nil && view.Nodes[node].State == clustermap.StateDown {
		return lost, nil
	} else if err != nil {
		return nil, fmt.Errorf("the node of the upload is out of reach: %w", err)
	}
	return response, nil
}
