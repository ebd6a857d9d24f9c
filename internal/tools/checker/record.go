// Package checker checks a running cluster against the promises in docs/guarantees.md.
//
// Run records what HTTP clients send and receive while a seeded schedule injects faults. Check validates
// such a record. It does no I/O and shares no code with the servers, so it can also validate a saved one.
//
// Invariant: the schedule impairs at most one region plus two machines, and then nothing more until status reports
// that the fault budget is whole again. Every violation is therefore a defect of the cluster.
package checker

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"
)

// formatVersion identifies the record format: one line of JSON for the Header, and one per Event.
// Each version added operations, so a record of an earlier one is also valid.
const formatVersion = 4

// Header describes a run.
type Header struct {
	Version int               `json:"version"`
	Seed    uint64            `json:"seed"`
	Regions map[string]string `json:"regions"` // By node name. OperationAdd names further nodes.
	// Retention is the cluster's delete.retention.
	Retention time.Duration `json:"retention_ns,omitempty"`
}

// Operation is what a client or the schedule did.
type Operation string

// The operations of clients.
const (
	OperationUpload  Operation = "upload"
	OperationGet     Operation = "get"
	OperationHead    Operation = "head"
	OperationDelete  Operation = "delete" // A purge.
	OperationRetain  Operation = "retain" // A delete with the cluster's retention.
	OperationRestore Operation = "restore"
	OperationBlock   Operation = "block"
	OperationUnblock Operation = "unblock"
	OperationDemote  Operation = "demote"
	OperationList    Operation = "list" // All pages.
	// OperationHealth asks for /healthz of a node that was removed at least deleteTimeout before.
	OperationHealth Operation = "health"
)

// The operations of the schedule. Their targets are those of `coralreel dev`.
const (
	OperationKill    Operation = "kill"
	OperationWipe    Operation = "wipe"
	OperationRestart Operation = "restart"
	OperationPause   Operation = "pause"
	OperationResume  Operation = "resume"
	OperationCut     Operation = "cut"
	OperationHeal    Operation = "heal"
	OperationDisk    Operation = "disk"  // Sets Event.DiskFault.
	OperationLimit   Operation = "limit" // Limits the bandwidth of every link between regions.
	OperationUnlimit Operation = "unlimit"
	OperationAdd     Operation = "add" // Adds Event.Node to a region.
	OperationRemove  Operation = "remove"
	// OperationRepair is the wait for degraded_videos to reach 0. It has an Error if that timed out.
	OperationRepair Operation = "repair"
	// OperationVerdict is a status that a video's placement contradicts. Its Error says how.
	OperationVerdict Operation = "verdict"
)

// Event is one completed operation. Its times are monotonic, and count from the start of the run.
type Event struct {
	Operation Operation     `json:"operation"`
	Start     time.Duration `json:"start_ns"`
	End       time.Duration `json:"end_ns"`
	Targets   []string      `json:"targets,omitempty"`
	DiskFault string        `json:"disk_fault,omitempty"`
	DiskClass string        `json:"disk_class,omitempty"` // Empty: all disks.
	// IsLasting marks a disk fault that stays in place after its repair, while later rounds use the whole budget.
	IsLasting bool `json:"lasting,omitempty"`

	Node  string `json:"node,omitempty"`
	Video int    `json:"video,omitempty"` // From 1. With the seed, it determines the content.
	// RangeOffset and RangeBytes are the requested range; RangeBytes is 0 for a whole read.
	RangeOffset int `json:"range_offset,omitempty"`
	RangeBytes  int `json:"range_bytes,omitempty"`
	// IsAudit marks the last attempt of a request that was retried at connected nodes, and must succeed.
	IsAudit bool `json:"audit,omitempty"`
	// HasPrecondition marks a change of visibility that is conditional on ETag, which its client has read.
	HasPrecondition bool `json:"precondition,omitempty"`

	Status        int    `json:"status,omitempty"` // 0: no response.
	Error         string `json:"error,omitempty"`  // A transport error, or the body of an error response.
	HasRetryAfter bool   `json:"retry_after,omitempty"`
	ID            string `json:"id,omitempty"`         // Of an acknowledged upload.
	SizeBytes     int    `json:"size_bytes,omitempty"` // Sent by an upload.
	ETag          string `json:"etag,omitempty"`
	ContentLength int    `json:"content_length,omitempty"`
	ContentRange  string `json:"content_range,omitempty"`
	// ReceivedBytes and Digest describe the body as far as it arrived, also if the read then failed.
	ReceivedBytes int    `json:"received_bytes,omitempty"`
	Digest        string `json:"digest,omitempty"`
	Listed        []int  `json:"listed,omitempty"` // The listed videos that this run uploaded.
}

// isRefused reports whether the response says that the video is deleted or blocked.
func (event Event) isRefused() bool {
	return event.Status == http.StatusGone || event.Status == http.StatusUnavailableForLegalReasons
}

// Record is the history of a run.
type Record struct {
	Header
	Events []Event
}

// ReadRecord decodes a record that Run wrote.
func ReadRecord(reader io.Reader) (Record, error) {
	var record Record
	decoder := json.NewDecoder(bufio.NewReader(reader))
	if err := decoder.Decode(&record.Header); err != nil {
		return Record{}, fmt.Errorf("decode the record's header: %w", err)
	}
	if record.Version < 1 || record.Version > formatVersion {
		return Record{}, fmt.Errorf("decode the record's header: version=%d, expected 1 to %d", record.Version, formatVersion)
	}
	for decoder.More() {
		var event Event
		if err := decoder.Decode(&event); err != nil {
			return Record{}, fmt.Errorf("decode the record: line=%d: %w", len(record.Events)+2, err)
		}
		if event.SizeBytes < 0 || event.SizeBytes > maxVideoBytes {
			return Record{}, fmt.Errorf("decode the record: line=%d: size_bytes=%d, expected 0 to %d", len(record.Events)+2, event.SizeBytes,
				maxVideoBytes)
		}
		record.Events = append(record.Events, event)
	}
	return record, nil
}

// GenerateContent returns the incompressible bytes of a video.
func GenerateContent(seed uint64, video, sizeBytes int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	binary.LittleEndian.PutUint64(key[8:], uint64(video))
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8(key).Read(content) // It never fails.
	return content
}

// computeDigest returns the first 8 bytes of the SHA-256 of data, in hexadecimal.
func computeDigest(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:8])
}
