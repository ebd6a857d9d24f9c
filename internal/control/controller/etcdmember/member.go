// Package etcdmember runs one embedded etcd member that stores the cluster map.
//
// It uses etcdserver directly: package embed overwrites the source address of
// peer connections, and needs a client listener. Clients are in-process only.
//
// The store has two keys, always written in one transaction:
//
//	epoch  the map's epoch, in decimal
//	map    clustermap.Map.Encode
package etcdmember

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	etcdconfig "go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/features"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/endpointurl"
	"github.com/coralreel/coralreel/internal/platform/secrets"
)

const (
	// Heartbeats are most of an idle controller's cost, and no read or upload waits for an
	// election (journal/control-plane.md).
	tickMilliseconds = 250
	electionTicks    = int(protocol.RaftElectionTimeout / (tickMilliseconds * time.Millisecond))

	// MaxMapBytes is the largest encoded map.
	MaxMapBytes = 9 << 20
	// Every Raft entry holds a complete map, so few are kept.
	snapshotEntryCount = 32
	retainedEntryCount = 16
	retainedFileCount  = 2
	// A negative quota disables etcd's NOSPACE alarm, which refuses every write. CompactHistory bounds the database instead.
	quotaBytes = -1

	// The WAL makes every entry durable, so the database may commit rarely.
	backendCommitInterval = time.Second
)

// ErrUnusable wraps a failure to start that a retry does not resolve.
var ErrUnusable = errors.New("cannot run etcd")

// Options describe the local member.
type Options struct {
	Name          string
	Directory     string
	ListenAddress string
	SourceAddress string // local IP address of peer connections; may be empty
	// Controllers are all controllers of the cluster, whether or not they are members.
	Controllers []clustermap.Controller
	// IsController reports whether the named process may connect now. Unlike Controllers, it follows the map.
	// A connection that the member dials accepts only Controllers, because etcd fixes that list at its start.
	IsController func(name string) bool
	Credentials  secrets.Paths
	// OnMapChange runs soon after the member has applied a new map, best effort. It must not block.
	OnMapChange func()
	// OnPanic runs before a panic inside etcd ends the process.
	OnPanic func()
	// FlushLog, if set, runs last before etcd ends the process.
	FlushLog func()
	Logger   *slog.Logger
}

// Member is a running etcd member. It is safe for concurrent use.
type Member struct {
	server      *etcdserver.EtcdServer
	client      *clientv3.Client
	peerServer  *http.Server
	hasJoined   bool     // started as a learner
	dialedNames []string // the process names that its own connections accept
	// reconfigurationMutex serializes member changes: Raft drops a second one silently.
	reconfigurationMutex sync.Mutex
	// probeStartedAt is the start of the first probe since the last successful one, or nil.
	probeStartedAt atomic.Pointer[time.Time]
	probes         sync.WaitGroup
}

// Bootstrap starts a member of a new etcd cluster whose voters are founders. token identifies that cluster.
func Bootstrap(options Options, token string, founders []clustermap.Controller) (*Member, error) {
	configuration, err := newServerConfig(options)
	if err != nil {
		return nil, err
	}
	configuration.NewCluster, configuration.InitialClusterToken = true, token
	for _, founder := range founders {
		if configuration.InitialPeerURLsMap[founder.Name], err = parsePeerURL(founder); err != nil {
			return nil, err
		}
	}
	return startMember(options, configuration, 0)
}

// Resume starts the member whose log is in options.Directory.
func Resume(options Options) (*Member, error) {
	configuration, err := newServerConfig(options)
	if err != nil {
		return nil, err
	}
	return startMember(options, configuration, 0)
}

func newServerConfig(options Options) (etcdconfig.ServerConfig, error) {
	index := slices.IndexFunc(options.Controllers, func(controller clustermap.Controller) bool { return controller.Name == options.Name })
	if index < 0 {
		return etcdconfig.ServerConfig{}, fmt.Errorf("%w: name=%q is not a controller", ErrUnusable, options.Name)
	}
	peerURLs, err := parsePeerURL(options.Controllers[index])
	if err != nil {
		return etcdconfig.ServerConfig{}, err
	}
	logger := newZapLogger(options)
	return etcdconfig.ServerConfig{
		Name:     options.Name,
		DataDir:  options.Directory,
		PeerURLs: peerURLs,
		// Nothing serves clients there, but etcd takes a member without client URLs for one that never started.
		ClientURLs:         peerURLs,
		InitialPeerURLsMap: types.URLsMap{},
		PeerTLSInfo:        newTLSInfo(options),

		TickMs:                     tickMilliseconds,
		ElectionTicks:              electionTicks,
		InitialElectionTickAdvance: true,
		PreVote:                    true,
		// StrictReconfigCheck stays off: only members that the quorum does not need are removed and only
		// learners are added, and the check would delay each change by five seconds.
		// Every member applies MaxLearners to the log, so it must not depend on the map at a member's start.
		MaxLearners: math.MaxInt,

		SnapshotCount:          snapshotEntryCount,
		SnapshotCatchUpEntries: retainedEntryCount,
		MaxSnapFiles:           retainedFileCount,
		MaxWALFiles:            retainedFileCount,
		QuotaBackendBytes:      quotaBytes,
		BackendBatchInterval:   backendCommitInterval,
		BackendFreelistType:    "hashmap",
		MaxTxnOps:              embed.DefaultMaxTxnOps,
		MaxRequestBytes:        MaxMapBytes + 1<<10,

		WarningApplyDuration:        time.Second,
		WarningUnaryRequestDuration: time.Second,
		DowngradeCheckTime:          embed.DefaultDowngradeCheckTime,
		V2Deprecation:               etcdconfig.V2DeprDefault,
		ServerFeatureGate:           features.NewDefaultServerFeatureGate(options.Name, logger),
		Logger:                      logger,
	}, nil
}

// ValidatePeerURL fails unless other members can connect to peerURL.
func ValidatePeerURL(peerURL string) error {
	address, hasScheme := strings.CutPrefix(peerURL, "https://")
	_, parseErr := types.NewURLs([]string{peerURL})
	if !hasScheme || parseErr != nil || endpointurl.ValidateAddress("peer_url", address) != nil {
		return fmt.Errorf("peer_url %q: expected https://HOST:PORT", peerURL)
	}
	return nil
}

func parsePeerURL(controller clustermap.Controller) (types.URLs, error) {
	urls, err := types.NewURLs([]string{controller.PeerURL})
	if err != nil || urls[0].Scheme != "https" {
		return nil, fmt.Errorf("%w: controller=%s has peerURL=%q, expected https://HOST:PORT", ErrUnusable, controller.Name, controller.PeerURL)
	}
	return urls, nil
}

func newTLSInfo(options Options) transport.TLSInfo {
	info := transport.TLSInfo{
		CertFile:       options.Credentials.Certificate,
		KeyFile:        options.Credentials.Key,
		TrustedCAFile:  options.Credentials.CACertificate,
		ClientCertAuth: true,
		MinVersion:     tls.VersionTLS13,
		ServerName:     secrets.ClusterServerName,
		LocalAddr:      options.SourceAddress,
	}
	for _, controller := range options.Controllers {
		info.AllowedCNs = append(info.AllowedCNs, controller.Name)
	}
	if address := net.ParseIP(info.LocalAddr); address != nil && address.To4() == nil {
		info.LocalAddr = "[" + info.LocalAddr + "]" // etcd appends ":0".
	}
	return info
}

// startMember starts the server. If expectedID is not 0, it must be the member's ID.
func startMember(options Options, configuration etcdconfig.ServerConfig, expectedID uint64) (*Member, error) {
	server, err := etcdserver.NewServer(configuration)
	if err != nil {
		return nil, fmt.Errorf("start etcd: directory=%q: %w", options.Directory, err)
	}
	if actualID := uint64(server.MemberID()); expectedID != 0 && actualID != expectedID {
		// A lagging peer began to answer after waitForAdmission, so the caller may join again. Only a started
		// server releases its log and its connections, and it must send nothing under the ID of an earlier member.
		server.PauseSending()
		server.Start()
		server.HardStop()
		return nil, fmt.Errorf("join etcd: a lagging peer assigned memberID=%x instead of expectedID=%x", actualID, expectedID)
	}
	// The port opens only now, because starting peers would wait on one that accepts but does not answer.
	listener, err := openPeerListener(options, configuration.PeerTLSInfo)
	if err != nil {
		server.Cleanup()
		return nil, fmt.Errorf("%w: controller.peer_listen_address=%q: %w", ErrUnusable, options.ListenAddress, err)
	}
	server.Start()
	member := &Member{server: server, client: v3client.New(server), hasJoined: expectedID != 0, peerServer: &http.Server{
		Handler:     etcdhttp.NewPeerHandler(configuration.Logger, server),
		ReadTimeout: 5 * time.Minute,
		ErrorLog:    slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
	}}
	member.dialedNames = configuration.PeerTLSInfo.AllowedCNs
	go func() {
		if err := member.peerServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			options.Logger.Error("the etcd peer listener failed", "error", err)
		}
	}()
	go func() {
		// The channel closes with the client.
		for range member.client.Watch(member.client.Ctx(), epochKey) {
			options.OnMapChange()
		}
	}()
	member.probes.Go(member.runProbes)
	member.probes.Go(member.excludeLeaderlessTime)
	return member, nil
}

// Stop ends the member without a transfer of leadership, which would block while the others stop too.
// A leader's stop waits for its check of the members' versions, which asks each silent one in turn for several seconds.
func (m *Member) Stop(timeout time.Duration) error {
	_ = m.peerServer.Close() // It only reports a listener that is closed already.
	_ = m.client.Close()     // It always returns context.Canceled.
	go func() {
		m.probes.Wait() // A read must not meet a closed database.
		m.server.HardStop()
	}()
	select {
	case <-m.server.StopNotify():
		return nil
	case <-time.After(timeout):
		return fmt.Errorf("stop etcd: still running after timeout=%s", timeout)
	}
}

// CanDial reports whether the named controller was in Options.Controllers. Only a restart adds one.
func (m *Member) CanDial(name string) bool { return slices.Contains(m.dialedNames, name) }

// NotifyStopped returns a channel that is closed once the member has stopped.
// Without Stop, that happens only if the member was removed from its cluster.
func (m *Member) NotifyStopped() <-chan struct{} { return m.server.StopNotify() }

// Status is a member's local view of Raft.
type Status struct {
	IsLeader, IsLearner bool
	Leader              string // empty if there is none
	Term                uint64
	CommittedIndex      uint64
	AppliedIndex        uint64
	// IsStalled is true if etcd names a leader, but answers no read. Leader is then empty, and IsLeader false.
	IsStalled bool
}

// GetStatus uses no network.
func (m *Member) GetStatus() Status {
	status := Status{Term: m.server.Term(), CommittedIndex: m.server.CommittedIndex(), AppliedIndex: m.server.AppliedIndex(), IsLearner: true}
	leaderID := m.server.Leader()
	for _, member := range m.server.Cluster().Members() {
		if member.ID == leaderID {
			status.Leader = member.Name
		}
		if member.ID == m.server.MemberID() {
			status.IsLeader, status.IsLearner = member.ID == leaderID, member.IsLearner
		}
	}
	if status.Leader != "" && m.isProbeOverdue() {
		status.Leader, status.IsLeader, status.IsStalled = "", false, true
	}
	select {
	case <-m.server.ReadyNotify():
	default: // Until it has applied the log, etcd lists a joining member as a voter.
		status.IsLearner = status.IsLearner || m.hasJoined
	}
	return status
}
