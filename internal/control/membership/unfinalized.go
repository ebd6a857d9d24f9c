package membership

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

const (
	obsoleteProbeTimeout = 2 * time.Second
	// maxProbedNodeCount bounds the handshakes of a cluster whose processes all start at once.
	maxProbedNodeCount = 32
)

// CheckRaisedMap fails if current was stored below clustermap.MinFormatVersion, and another member still runs at such a
// version. A start would finalize that cluster's upgrade without its checks, and disconnect the members of release 0.5.0.
// The process dials from sourceAddress unless that is empty.
func CheckRaisedMap(ctx context.Context, current *clustermap.Map, credentials *secrets.Credentials, sourceAddress string) error {
	if !current.WasRaised() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, obsoleteProbeTimeout)
	defer cancel()
	region := 0
	if index, isNode := current.FindNode(credentials.GetName()); isNode {
		region = current.Nodes[index].Region
	} else if index, isController := protocol.FindController(current, credentials.GetName()); isController {
		region = current.Controllers[index].Region
	}
	members := listMembers(current)
	nodes := members[len(current.Controllers):]
	rand.Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
	members = members[:len(current.Controllers)+min(len(nodes), maxProbedNodeCount)]
	members = slices.DeleteFunc(members, func(name string) bool { return name == credentials.GetName() })
	obsoleteMembers, _ := callMembers(members, func(name string) (struct{}, error) {
		route, _ := protocol.ResolveRoute(current, region, name)
		dialer := tls.Dialer{
			NetDialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(sourceAddress)}},
			Config:    credentials.NewClientTLSConfig(name),
		}
		dialer.Config.NextProtos = rpc.ListObsoleteProtocolNames()
		connection, err := dialer.DialContext(ctx, "tcp", route.Address)
		if err == nil {
			_ = connection.Close() // The handshake is the answer.
		}
		return struct{}{}, err
	})
	if len(obsoleteMembers) == 0 {
		return nil
	}
	return fmt.Errorf("this release needs formatVersion=%d, and these members run below it: %s: "+
		"start this process with its previous release, upgrade every member to release 0.6.0 and run its `coralreel cluster upgrade --yes`; "+
		"or stop every node and controller, and then start each with this release",
		clustermap.MinFormatVersion, formatMemberNames(obsoleteMembers))
}
