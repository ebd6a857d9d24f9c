package wire

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/readtrace"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/platform/buffer"
)

//go:generate go tool msgp -io=false -tests=false -o messages_gen.go

//msgp:limit arrays:1048576
//msgp:replace videoid.ID with:[78]byte
//msgp:replace videoid.Digest with:[32]byte
//msgp:replace clustermap.SlotSet with:uint64
//msgp:replace clustermap.NodeIndex with:int32
//msgp:replace readtrace.Trace with:encodedTrace
//msgp:replace visibility.Record with:encodedRecord
//msgp:replace Status with:uint8
//msgp:replace Freshness with:uint8
//msgp:vartuple Empty PingRequest PingResponse IDList StatusList Document ChunkRange ReadChunksRequest ReadChunksResponse
//msgp:vartuple ShardRange ShardResult ReadShardsRequest ReadShardsResponse BadShardReport
//msgp:vartuple WriteReplicaRequest NodeStatus WriteResponse AwaitWriteRequest RenewUploadRequest RestoreRequest Fragment PutFragmentsRequest
//msgp:vartuple RenewUploadResponse ReadStagedChunkRequest StagedChunk FindUploadRequest FindUploadResponse
//msgp:vartuple InspectRequest Holding InspectResponse Encoding EncodeResponse Vote CommitResponse
//msgp:vartuple VerifiedFragments ReleaseRequest Heat HeatReport PinRequest Digest DigestList Summary
//msgp:vartuple RepairBytes SummarizeRequest SummarizeResponse DigestBucketsRequest ListRecordsRequest
//msgp:vartuple RecordList ListVideosRequest ListedVideo ListVideosResponse Announcement
//msgp:vartuple PullDeletionsRequest PulledDeletions CrossCheckRequest DiskSequence CrossCheckResponse

// Empty is a message with no content.
type Empty struct{ Reserved uint8 }

// PingRequest probes a peer.
type PingRequest struct {
	RequestsSync bool // The sender could not reach the peer for a while, so the peer may have missed writes.
	ChecksDisks  bool // Asks for PingResponse.DiskStatus.
}

// PingResponse answers Ping.
type PingResponse struct {
	Reserved   uint8
	DiskStatus Status // StatusDiskFailed or StatusDiskStalled if the peer has no writable volume, or StatusUncommitted.
}

// FindUploadRequest names an upload by the key that its client chose.
type FindUploadRequest struct{ AttemptKey string }

// FindUploadResponse says whether the node has that upload, and it waits for the cluster.
type FindUploadResponse struct{ IsWaiting bool }

// IDList is a batch of videos. A response to a batch has one element per video, in the same order.
type IDList struct{ IDs []videoid.ID }

// StatusList is the response to a batch of writes.
type StatusList struct{ Statuses []Status }

// Document is a JSON document for the admin API.
type Document struct{ JSON []byte }

// ChunkRange is a run of chunks. A Count of zero stands for the manifest alone.
type ChunkRange struct {
	ID           videoid.ID
	First, Count int
}

// ReadMode limits the sources from which a node answers ReadChunks.
type ReadMode uint8

const (
	// ReadModeReplica uses the node's own replica only, so it is never forwarded.
	ReadModeReplica ReadMode = iota
	// ReadModeResolve makes the node resolve the range for its region: it uses any source.
	ReadModeResolve
	// ReadModeParent uses only what the node has cached or is fetching as a gateway.
	ReadModeParent
)

// Priority orders the fetches that wait for a full link.
type Priority uint8

const (
	// PriorityNew is a read that has sent nothing to its client, and so may still be refused.
	PriorityNew Priority = iota
	// PriorityStarted is a read that has been admitted, and must finish.
	PriorityStarted
	// PriorityBackground is repair and demotion.
	PriorityBackground

	// PriorityCount is the number of priorities.
	PriorityCount = 3
)

// ReadChunksRequest asks for verified chunks.
type ReadChunksRequest struct {
	Range           ChunkRange
	Mode            ReadMode
	CanJoinTree     bool // The sender caches the chunks for others, and follows a redirect.
	Priority        Priority
	IsCommitted     bool // A candidate has answered StatusCommitted, so the resolver rebuilds at once.
	NeedsResolver   bool // The sender is a gateway: it verifies the chunks, and needs the resolver of a cold video.
	FollowingChunks int  // The chunks that the sender's client has requested after Range.
	IsHot           bool // The video is popular, so its rebuild must not queue behind those of cold videos.
	IsHedge         bool // Another resolver is late with Range. This one reads nothing ahead, and refuses if it is congested too.

	// WaitTime is how long the sender has waited for the nodes that it asked before the receiver.
	WaitTime time.Duration
	// RemainingTime is how much longer the sender waits for the response, or 0 if that is unknown.
	RemainingTime time.Duration
	WantsTrace    bool
	// IsBatch says that only batch reads wait for Range. Release 0.6.0 ignores it.
	IsBatch bool
}

// ReadChunksResponse carries the chunks and the manifest that verifies them.
type ReadChunksResponse struct {
	Status   Status
	Manifest []byte   `msg:",zerocopy,limit=536870912"`
	Chunks   [][]byte `msg:",zerocopy,limit=536870912"`
	// Target is the node to ask next: the parent with StatusRedirect, and the resolver with HasResolver.
	Target              clustermap.NodeIndex
	HasResolver         bool
	RepeatedEnd         int              // With HasResolver: the chunks before this index were requested recently.
	IsStripeUnreachable bool             // With HasResolver: fewer holders respond than a rebuild needs.
	IsPopular           bool             // With HasResolver: the region reads the video so often that no read of it may be shed.
	Freshness           Freshness        // With StatusOK.
	Trace               *readtrace.Trace // Nil unless the request has WantsTrace.

	Owners []*buffer.Buffer `msg:"-"` // Empty, or one per chunk.
}

// ShardRange is the part of one fragment that encodes a range of chunks. For chunk 0 of a fragment of another
// region, a holder answers with its start shard.
type ShardRange struct {
	Range    ChunkRange
	Fragment int
}

// ReadShardsRequest asks a holder for parts of its fragments.
type ReadShardsRequest struct {
	Ranges     []ShardRange
	IsPrefetch bool // The client's range ends inside the first chunk.
	WantsTrace bool
	Priority   Priority
	// IsHead asks for a head. Ranges then has two elements, for its chunks and for its manifest. It needs format version 4.
	IsHead bool
	// MaxDiskWait, if positive, makes the holder load all ranges together. If that takes longer, each has StatusOverloaded.
	MaxDiskWait time.Duration
}

// ShardResult carries the shards of one ShardRange.
type ShardResult struct {
	Status    Status
	Shards    []byte `msg:",zerocopy,limit=536870912"`
	Freshness Freshness

	Owner *buffer.Buffer `msg:"-"`
}

// ReadShardsResponse answers a ReadShardsRequest.
type ReadShardsResponse struct {
	Results []ShardResult
	Trace   *readtrace.Trace // Nil unless the request has WantsTrace.
	// DiskBacklog is the disk time of the clients' requests that wait for one of the holder's capacity disks.
	DiskBacklog time.Duration
	// DiskTime is how long this request has waited for the holder's disks. It is 0 if that was negligible.
	DiskTime time.Duration
}

// BadShardReport tells a holder what one of its shards must hash to. The report of a head has only ID and Fragment.
type BadShardReport struct {
	ID              videoid.ID
	Fragment, Chunk int
	ExpectedDigest  videoid.Digest
}

// WriteStep selects what a WriteReplicaRequest does.
type WriteStep uint8

const (
	// WriteStepWhole stores Data as the replica of ID.
	WriteStepWhole WriteStep = iota
	// WriteStepAppend stages Data as chunk ChunkIndex of the upload.
	WriteStepAppend
	// WriteStepSeal stores the staged chunks as the replica of ID.
	WriteStepSeal
	// WriteStepCancel discards the staged chunks.
	WriteStepCancel
)

// WriteReplicaRequest is one step of an upload.
type WriteReplicaRequest struct {
	Step       WriteStep
	UploadKey  [16]byte
	ID         videoid.ID
	ChunkIndex int
	Data       []byte                 `msg:",zerocopy,limit=536870912"`
	Forward    []clustermap.NodeIndex // Nodes of the receiver's region that perform the step too.
	// These two fields are unused, and keep the positions of the later ones.
	ReservedList []clustermap.NodeIndex
	ReservedByte uint8
	// IsNewVideo has a target refuse the replica if a demotion has overtaken it.
	IsNewVideo bool
	// IsS3Journal lets an append, which has no ID, use a part of the disk's reserve.
	IsS3Journal bool

	Owner *buffer.Buffer `msg:"-"`
}

// NodeStatus is the outcome of a step on one node.
type NodeStatus struct {
	Node   clustermap.NodeIndex
	Status Status
}

// WriteResponse reports a step on the receiver, and on the nodes that it forwarded to.
type WriteResponse struct {
	Nodes    []clustermap.NodeIndex // The step succeeded on these.
	Failures []NodeStatus
	Pending  []clustermap.NodeIndex // The step is still running on these. AwaitWrite returns each outcome.
}

// AwaitWriteRequest asks a forwarder for the outcome of a step on a node that it reported as pending.
type AwaitWriteRequest struct {
	UploadKey  [16]byte
	ChunkIndex int
	Node       clustermap.NodeIndex
}

// RenewUploadRequest extends the lease of an upload's staged chunks.
type RenewUploadRequest struct {
	UploadKey     [16]byte
	HasFirstChunk bool // The receiver has acknowledged chunk 0.
}

// RenewUploadResponse answers RenewUpload.
type RenewUploadResponse struct {
	Reserved      uint8
	HasLostChunks bool
}

// ReadStagedChunkRequest asks a target for a chunk of an unfinished upload.
type ReadStagedChunkRequest struct {
	UploadKey  [16]byte
	ChunkIndex int
}

// StagedChunk is a chunk that the receiver must verify.
type StagedChunk struct {
	Data []byte `msg:",limit=262144"`
}

// RestoreRequest asks a node to hold verified replicas, fetching those that it lacks.
type RestoreRequest struct {
	IDs         []videoid.ID
	Source      clustermap.NodeIndex // A node that has the replicas, or NoNode.
	IsPromotion bool                 // Only a promotion adds a replica to a committed video.
	// EndsWithCall stops the copies once the caller no longer waits. Without it, a copy may outlast the call's timeout.
	EndsWithCall bool
	// DemotionVersions has, for each video of a promotion, the highest version of a demotion that precedes the promotion.
	// A later one supersedes it.
	DemotionVersions []int64
}

// Fragment is the payload of one fragment.
type Fragment struct {
	ID       videoid.ID
	Index    int
	Checksum uint32
	Payload  []byte `msg:",zerocopy,limit=536870912"`
	// Head is optional, and its receiver verifies it against ID. Before format version 4 it is a start shard instead.
	Head []byte `msg:",zerocopy,limit=536870912"`

	Owner     *buffer.Buffer `msg:"-"`
	HeadOwner *buffer.Buffer `msg:"-"`
}

// PutFragmentsRequest stores fragments on the node that holds their slots.
type PutFragmentsRequest struct {
	Profile   uint32 // Of the first fragment. The others differ only by the width of their groups.
	Fragments []Fragment
}

// InspectRequest asks what a node has on disk.
type InspectRequest struct {
	IDs             []videoid.ID
	VerifyFragments bool // Count only fragments that read back correctly.
}

// Holding is what one node has on disk for one video.
type Holding struct {
	Status                  Status
	HasReplica, IsCommitted bool
	Fragments               clustermap.SlotSet
}

// InspectResponse answers an InspectRequest.
type InspectResponse struct{ Holdings []Holding }

// Encoding is the outcome of encoding one video in one region.
type Encoding struct {
	Status       Status
	Stored       clustermap.SlotSet
	Fingerprint  uint64       // Covers all fragments of the stripe.
	Failures     []NodeStatus // The holders that did not store their fragments.
	LacksReplica bool         // See EncodeRequest.RequiresReplica. Status is then StatusMissing.
}

// EncodeResponse answers an Encode request.
type EncodeResponse struct{ Encodings []Encoding }

// Vote is a replica candidate's answer to a commit.
type Vote struct {
	Status       Status
	HasReplica   bool
	KeepsReplica bool  // The node's policy still needs the replica.
	IsReleased   bool  // The node has recently dropped its replica for a request with IsLastRelease.
	AgeMillis    int64 // Of the replica, or of that release.
	IsPinned     bool  // In any region.
	IsCounted    bool  // With IsReleased: the node has counted the demotion.
}

// CommitResponse answers a Commit request.
type CommitResponse struct {
	Votes []Vote
	Lease uint64 // A release must present it, which bounds the age of the verification.
}

// VerifiedFragments lists the slots whose fragments were verified after the lease was issued.
type VerifiedFragments struct {
	ID             videoid.ID
	Slots          clustermap.SlotSet
	IsLastRelease  bool // No region keeps its replicas.
	Reserved       int64
	PinVersion     int64 // With ResetsHeat: the pin.Entry.Version of the demotion.
	ReservedFlag   bool
	CountsDemotion bool // The receiver counts a demotion if it drops the replica.
}

// ReleaseRequest asks a holder to drop replicas.
type ReleaseRequest struct {
	Lease      uint64
	Verified   []VerifiedFragments
	ResetsHeat bool
}

// Heat is the demand for one video since the previous report.
type Heat struct {
	ID        videoid.ID
	ReadCount uint32 // Unused. It keeps the positions of the later fields.
	Views     float32
	AgeMillis uint32 // Time since the first of the reads.
}

// HeatReport carries demand toward the replica candidates.
type HeatReport struct {
	Entries []Heat
	IsFinal bool // The receiver is a candidate. Otherwise it aggregates and forwards.
}

// PinRequest asks a region to hold replicas ahead of demand.
type PinRequest struct {
	IDs []videoid.ID
	// These two fields are unused, and keep the position of List.
	ReservedDuration int64
	ReservedVersion  int64
	List             []byte // The videos' durable records. See pin.EncodeList.
}

// Inventory selects one set of a node's records in a group.
type Inventory uint8

const (
	// InventoryTombstones is the deleted videos.
	InventoryTombstones Inventory = iota
	// InventoryCommitMarkers is the videos with a commit marker.
	InventoryCommitMarkers
	// InventoryFragments is the videos with a fragment.
	InventoryFragments
	// InventoryHot is the videos with a replica and no commit marker.
	InventoryHot
)

// Digest is an order-independent fingerprint of a set of videos.
type Digest struct {
	Count uint32
	Sum   uint64
}

// DigestList holds one digest per bucket.
type DigestList struct{ Digests []Digest }

// NodeList names the nodes to ping, or those of them that answered.
type NodeList struct{ Nodes []clustermap.NodeIndex }

// Summary describes a node's inventories of one group.
type Summary struct {
	IsSynced                             bool // The node has every tombstone that was acknowledged from its slot.
	Tombstones, CommitMarkers, Fragments Digest
	Hot                                  Digest // Leaves out uploads that may be in flight at the request's time.
	HotCount                             uint32
	IsStale                              bool   // The group's slot list changed after the caller's map epoch.
	DiskSequence                         uint64 // The node's own. IsSynced is void if any node has seen a higher one.
	HasRecentLoss                        bool   // A replica of an upload that may be in flight can be lost, and not merely late.
	// FragmentIndexes is a superset of the indexes of the node's fragments, or empty if they are unknown.
	FragmentIndexes clustermap.SlotSet
	HasAllVolumes   bool // No volume that has failed or is still opening may hold a record of the group.
	LacksVideos     bool // The node may have no record of a video that was acknowledged from its slot.
	// IsVerified is always true. Release 0.6.0 counts false as LacksVideos.
	IsVerified bool
	Reserved   bool
	Pins       Digest // Of the pin records.
	// AbortMarkerCount is the number of aborted uploads, each of which has two of the Tombstones.
	AbortMarkerCount uint32
	Visibility       Digest // Of the visibility records, with their promises.
}

// SummarizeRequest asks for summaries.
type SummarizeRequest struct {
	Groups     []uint32
	UnixMillis int64
}

// SummarizeResponse holds one summary per requested group.
type SummarizeResponse struct {
	Summaries       []Summary
	HasUnsavedState bool // A restart may make the node unsynced.
	// CallerSequence is the highest disk sequence of the caller that the node has seen.
	CallerSequence uint64
}

// RepairBytes is a size that a handoff has written to the receiver. The response is the part that its rate limit has admitted.
type RepairBytes struct{ SizeBytes int64 }

// DigestBucketsRequest asks for the bucket digests of an inventory.
type DigestBucketsRequest struct {
	Group     uint32
	Inventory Inventory
}

// ListRecordsRequest asks for the videos of an inventory in the buckets whose bits are set.
type ListRecordsRequest struct {
	Group     uint32
	Inventory Inventory
	Buckets   uint64
	// IncludesPromoted adds the replicas of committed videos to InventoryHot.
	IncludesPromoted bool
}

// RecordList answers a ListRecordsRequest.
type RecordList struct {
	IDs              []videoid.ID
	RemainingBuckets uint64 // Requested buckets that did not fit into this response.
}

// ListVideosRequest asks for the first Limit videos of a group that sort after After.
type ListVideosRequest struct {
	Group       uint32
	After       videoid.ID
	Limit       int
	NeedsRecord bool // Selects the videos of which the node has a visibility record, whether or not it stores them.
}

// ListedVideo is a video that a replica candidate knows.
type ListedVideo struct {
	ID        videoid.ID
	IsDeleted bool
}

// ListVideosResponse answers a ListVideosRequest.
type ListVideosResponse struct {
	IsSynced     bool // The node alone has a record of every video that was acknowledged from its slot.
	Videos       []ListedVideo
	IsIntact     bool // The node has lost none of those records, but may share them with the other holder of a moving slot.
	Reserved     bool
	IsVerified   bool // As in Summary.
	ReservedFlag bool // Release 0.6.0 sends it.
	// Records are the node's first Limit visibility records after After. They end with Videos if that has Limit elements.
	Records []visibility.Record
}

// Announcement spreads deletions to every cache.
type Announcement struct {
	IDs      []videoid.ID
	HasGap   bool // Earlier deletions were discarded before the receiver got them.
	Reserved bool
	// HopCounts has, for each of IDs, the number of nodes that it has passed.
	HopCounts []byte
	// Hidden has accepted records that hide their videos. They are no deletions, and release 0.6.0 ignores them.
	Hidden []visibility.Record
	// HiddenHopCounts is HopCounts for Hidden.
	HiddenHopCounts []byte
}

// PullDeletionsRequest asks for the deletions that the responder has logged within AgeMillis, from Cursor on.
type PullDeletionsRequest struct {
	Reserved     uint8
	AgeMillis    int64
	Cursor       uint64 // Of the responder's previous answer.
	IsForHistory bool   // Asks instead for every deletion that the responder remembers.
}

// PulledDeletions answers PullDeletions.
type PulledDeletions struct {
	Pending      Announcement
	UptimeMillis int64 // How far back the responder's log is complete.
	Cursor       uint64
	IsBehind     bool   // The responder has not confirmed lately that it has every deletion.
	HistoryCount uint32 // How many deletions the responder remembers.
	// RegionalUptimeMillis has, for each of the responder's senders in its own region, how far back the responder has just
	// pulled that sender's whole log. It is empty if that is unknown.
	RegionalUptimeMillis []int64
	UnconfirmedMillis    int64 // The time since the responder's last confirmation.
}

// CrossCheckRequest asks whether the caller's map, or any node's disk, is outdated.
type CrossCheckRequest struct {
	Groups       []uint32
	DiskSequence uint64 // The caller's own, for the receiver to persist.
}

// DiskSequence is the highest sequence number that one node's disks are known to have reached.
type DiskSequence struct {
	Node     clustermap.NodeIndex
	Sequence uint64
}

// CrossCheckResponse answers a CrossCheckRequest.
type CrossCheckResponse struct {
	StaleGroups   []uint32 // The requested groups whose slot list changed after the caller's map epoch.
	DiskSequences []DiskSequence
}
