// Package wire defines the messages of the data path.
//
// A message is a MessagePack array of its fields in declaration order. A receiver ignores trailing
// fields that it does not know and zeroes those that are absent, so fields are only ever appended.
// Decoded byte slices alias the received buffer.
package wire

import (
	"errors"
	"fmt"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// Method binds an RPC method number to its request and response types.
type Method[Request, Response any] uint8

// The methods of the data path. The control plane uses the numbers from 100.
const (
	Ping          Method[PingRequest, Empty]                    = 1
	ReadChunks    Method[ReadChunksRequest, ReadChunksResponse] = 2
	ReadCells     Method[ReadCellsRequest, ReadCellsResponse]   = 3
	GatherCells   Method[GatherCellsRequest, GatherResponse]    = 4
	ReportBadCell Method[BadCellReport, Empty]                  = 5
	WriteReplica  Method[WriteReplicaRequest, WriteResponse]    = 6
	Restore       Method[RestoreRequest, StatusList]            = 7
	PutFragments  Method[PutFragmentsRequest, StatusList]       = 8
	PutMarks      Method[IDList, StatusList]                    = 9
	PutTombstones Method[IDList, StatusList]                    = 10
	Inspect       Method[InspectRequest, InspectResponse]       = 11
	Encode        Method[IDList, EncodeResponse]                = 12
	Commit        Method[IDList, CommitResponse]                = 13
	Release       Method[ReleaseRequest, StatusList]            = 14
	ReportHeat    Method[HeatReport, Empty]                     = 15
	Pin           Method[PinRequest, StatusList]                = 16
	Explain       Method[IDList, Document]                      = 17
	Summarize     Method[SummarizeRequest, SummarizeResponse]   = 18
	ListRecords   Method[ListRecordsRequest, RecordList]        = 19
	DigestBuckets Method[DigestBucketsRequest, DigestList]      = 20
	ListVideos    Method[ListVideosRequest, ListVideosResponse] = 21
	Announce      Method[Announcement, Empty]                   = 22
	DescribeNode  Method[Empty, Document]                       = 23
)

// Status is the outcome of an operation on one video.
type Status uint8

const (
	// StatusFailed is the zero value, so that an absent answer is never a success.
	StatusFailed Status = iota
	// StatusOK on a write means fsynced, under the version of the slot list that the caller used.
	StatusOK
	// StatusMissing means that the node lacks the record.
	StatusMissing
	// StatusCommitted means that the node lacks the replica and has the committed mark.
	StatusCommitted
	// StatusDeleted means that the node has a tombstone.
	StatusDeleted
	// StatusNotReady means that the node has not yet synchronized the group's tombstones.
	StatusNotReady
	// StatusStale means that the group's slot list changed after the caller's map epoch.
	StatusStale
	// StatusOverloaded means that admission control shed the request.
	StatusOverloaded
	// StatusRedirect names a peer that already has the chunks.
	StatusRedirect
)

// The errors that correspond to statuses.
var (
	ErrFailed     = errors.New("the holders are unreachable or failed")
	ErrMissing    = errors.New("the holder lacks the record")
	ErrCommitted  = errors.New("the holder has released its replica")
	ErrNotReady   = errors.New("the holder is catching up after a restart")
	ErrStale      = errors.New("the slot list has changed")
	ErrOverloaded = errors.New("the node is overloaded, and is shedding cold reads and uploads")
)

func getStatusErrors() [StatusRedirect]error {
	return [...]error{ErrFailed, nil, ErrMissing, ErrCommitted, videoid.ErrDeleted, ErrNotReady, ErrStale, ErrOverloaded}
}

// GetError returns nil for StatusOK, and otherwise the error that GetStatus maps to the status.
func (status Status) GetError() error {
	if statusErrors := getStatusErrors(); int(status) < len(statusErrors) {
		return statusErrors[status]
	}
	return fmt.Errorf("unexpected status=%d: %w", status, ErrFailed)
}

// GetStatus returns the status that reports err to a peer.
func GetStatus(err error) Status {
	if err == nil {
		return StatusOK
	}
	for status, statusError := range getStatusErrors() {
		if errors.Is(err, statusError) {
			return Status(status)
		}
	}
	return StatusFailed
}
