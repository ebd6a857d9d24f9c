// Package wire defines the messages of the data path.
//
// A message is a MessagePack array of its fields in declaration order. A receiver ignores trailing
// fields that it does not know and zeroes those that are absent, so fields are only ever appended.
// The payloads of a decoded PayloadMessage alias the received buffer.
package wire

// Method binds an RPC method number to its request and response types.
type Method[Request, Response any] uint8

// The methods of the data path. The control plane uses the numbers from 100, and 4, 92 and 97 must not be reused.
const (
	Ping             Method[PingRequest, PingResponse]               = 1
	ReadChunks       Method[ReadChunksRequest, ReadChunksResponse]   = 2
	ReadShards       Method[ReadShardsRequest, ReadShardsResponse]   = 3
	ReportBadShard   Method[BadShardReport, Empty]                   = 5
	ReportBadHead    Method[BadShardReport, Empty]                   = 35
	FindHeads        Method[IDList, StatusList]                      = 36
	WriteReplica     Method[WriteReplicaRequest, WriteResponse]      = 6
	Restore          Method[RestoreRequest, StatusList]              = 7
	PutFragments     Method[PutFragmentsRequest, StatusList]         = 8
	PutCommitMarkers Method[IDList, StatusList]                      = 9
	PutTombstones    Method[IDList, StatusList]                      = 10
	Inspect          Method[InspectRequest, InspectResponse]         = 11
	Encode           Method[EncodeRequest, EncodeResponse]           = 12
	Commit           Method[IDList, CommitResponse]                  = 13
	Release          Method[ReleaseRequest, StatusList]              = 14
	ReportHeat       Method[HeatReport, Empty]                       = 15
	Pin              Method[PinRequest, StatusList]                  = 16
	Explain          Method[IDList, Document]                        = 17
	Summarize        Method[SummarizeRequest, SummarizeResponse]     = 18
	ListRecords      Method[ListRecordsRequest, RecordList]          = 19
	DigestBuckets    Method[DigestBucketsRequest, DigestList]        = 20
	ListVideos       Method[ListVideosRequest, ListVideosResponse]   = 21
	Announce         Method[Announcement, Empty]                     = 22
	DescribeNode     Method[Empty, Document]                         = 23
	PullDeletions    Method[PullDeletionsRequest, PulledDeletions]   = 24
	CrossCheck       Method[CrossCheckRequest, CrossCheckResponse]   = 25
	ShareDemand      Method[DemandRequest, DemandResponse]           = 29
	ProposeResolver  Method[ResolverProposal, ResolverVote]          = 64
	FindBytes        Method[IDList, StatusList]                      = 30 // StatusOK if a disk has bytes of the video, StatusMissing if none can.
	AwaitWrite       Method[AwaitWriteRequest, WriteResponse]        = 33
	RenewUpload      Method[RenewUploadRequest, RenewUploadResponse] = 34
	ReadStagedChunk  Method[ReadStagedChunkRequest, StagedChunk]     = 57
	FindUpload       Method[FindUploadRequest, FindUploadResponse]   = 71
	FindSlowRead     Method[Empty, FindUploadResponse]               = 77 // The same. IsWaiting means a client's read that has waited over 5 s.
	ProbeNodes       Method[NodeList, NodeList]                      = 43
	ConfirmCopy      Method[Empty, Empty]                            = 44
	SumShards        Method[SumShardsRequest, SumShardsResponse]     = 45

	ChargeRepair Method[RepairBytes, RepairBytes] = 87

	CompareGroups Method[CompareGroupsRequest, CompareGroupsResponse] = 83
	DescribeLog   Method[DescribeLogRequest, LogDescription]          = 91

	ReadPins  Method[IDList, PinStates]            = 93
	WritePins Method[WritePinsRequest, StatusList] = 94
	PullPins  Method[PullPinsRequest, PulledPins]  = 95

	ReadTombstones Method[IDList, TombstoneAnswers] = 60
	// RelayLookup makes the receiver ask a read quorum. It answers StatusDeleted, StatusOK, or StatusFailed without a quorum.
	RelayLookup Method[IDList, RelayedLookups] = 61
)
