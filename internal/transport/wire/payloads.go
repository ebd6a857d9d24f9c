package wire

import (
	"bytes"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/buffer"
)

// PayloadMessage is a message with video bytes. Each payload has an owner, which is nil for ordinary memory, and
// the message holds one reference per payload. No other message may have a zerocopy field.
//
// Whoever receives a message owns its references. A handler passes on those of its response, and a caller keeps
// those of its request.
type PayloadMessage interface {
	// AppendTo appends the bytes of MarshalMsg, without copying the payloads.
	AppendTo(vector *buffer.Vector)
	// SetOwner follows UnmarshalMsg, and gives each payload a new reference to the received buffer.
	SetOwner(received *buffer.Buffer)
	// Release drops one reference per payload. It does not change the message.
	Release()
}

// PayloadRequest is a request with video bytes.
type PayloadRequest interface {
	PayloadMessage
	// Retain adds one reference per payload.
	Retain()
}

func appendPayload(vector *buffer.Vector, data []byte, owner *buffer.Buffer) {
	vector.Fields = msgp.AppendBytesHeader(vector.Fields, uint32(len(data)))
	vector.AppendPayload(data, owner)
}

func appendArrayHeader(vector *buffer.Vector, elementCount int) {
	vector.Fields = msgp.AppendArrayHeader(vector.Fields, uint32(elementCount))
}

// AppendTo implements PayloadMessage.
func (response *ReadChunksResponse) AppendTo(vector *buffer.Vector) {
	appendArrayHeader(vector, 10)
	vector.Fields = msgp.AppendUint8(vector.Fields, uint8(response.Status))
	vector.Fields = msgp.AppendBytes(vector.Fields, response.Manifest)
	appendArrayHeader(vector, len(response.Chunks))
	for index, chunk := range response.Chunks {
		var owner *buffer.Buffer
		if len(response.Owners) > 0 {
			owner = response.Owners[index]
		}
		appendPayload(vector, chunk, owner)
	}
	vector.Fields = msgp.AppendInt32(vector.Fields, int32(response.Target))
	vector.Fields = msgp.AppendBool(vector.Fields, response.HasResolver)
	vector.Fields = msgp.AppendInt(vector.Fields, response.RepeatedEnd)
	vector.Fields = msgp.AppendBool(vector.Fields, response.IsStripeUnreachable)
	vector.Fields = msgp.AppendBool(vector.Fields, response.IsPopular)
	vector.Fields = msgp.AppendUint8(vector.Fields, uint8(response.Freshness))
	vector.Fields = appendTrace(vector.Fields, response.Trace)
}

// SetOwner implements PayloadMessage.
func (response *ReadChunksResponse) SetOwner(received *buffer.Buffer) {
	response.Manifest, response.Owners = bytes.Clone(response.Manifest), slices.Grow(response.Owners, len(response.Chunks))
	for range response.Chunks {
		response.Owners = append(response.Owners, received.Retain())
	}
}

// Release implements PayloadMessage.
func (response *ReadChunksResponse) Release() {
	for _, owner := range response.Owners {
		owner.Release()
	}
}

// AppendTo implements PayloadMessage.
func (response *ReadShardsResponse) AppendTo(vector *buffer.Vector) {
	appendArrayHeader(vector, 4)
	appendArrayHeader(vector, len(response.Results))
	for _, result := range response.Results {
		appendArrayHeader(vector, 3)
		vector.Fields = msgp.AppendUint8(vector.Fields, uint8(result.Status))
		appendPayload(vector, result.Shards, result.Owner)
		vector.Fields = msgp.AppendUint8(vector.Fields, uint8(result.Freshness))
	}
	vector.Fields = appendTrace(vector.Fields, response.Trace)
	vector.Fields = msgp.AppendDuration(vector.Fields, response.DiskBacklog)
	vector.Fields = msgp.AppendDuration(vector.Fields, response.DiskTime)
}

// SetOwner implements PayloadMessage.
func (response *ReadShardsResponse) SetOwner(received *buffer.Buffer) {
	for index := range response.Results {
		response.Results[index].Owner = retainUnlessEmpty(received, response.Results[index].Shards)
	}
}

// Release implements PayloadMessage.
func (response *ReadShardsResponse) Release() {
	for _, result := range response.Results {
		result.Owner.Release()
	}
}

// AppendTo implements PayloadMessage.
func (request *WriteReplicaRequest) AppendTo(vector *buffer.Vector) {
	appendArrayHeader(vector, 10)
	vector.Fields = msgp.AppendUint8(vector.Fields, uint8(request.Step))
	vector.Fields = msgp.AppendBytes(vector.Fields, request.UploadKey[:])
	vector.Fields = msgp.AppendBytes(vector.Fields, request.ID[:])
	vector.Fields = msgp.AppendInt(vector.Fields, request.ChunkIndex)
	appendPayload(vector, request.Data, request.Owner)
	for _, nodes := range [...][]clustermap.NodeIndex{request.Forward, request.ReservedList} {
		appendArrayHeader(vector, len(nodes))
		for _, node := range nodes {
			vector.Fields = msgp.AppendInt32(vector.Fields, int32(node))
		}
	}
	vector.Fields = msgp.AppendUint8(vector.Fields, request.ReservedByte)
	vector.Fields = msgp.AppendBool(vector.Fields, request.IsNewVideo)
	vector.Fields = msgp.AppendBool(vector.Fields, request.IsS3Journal)
}

// SetOwner implements PayloadMessage.
func (request *WriteReplicaRequest) SetOwner(received *buffer.Buffer) {
	request.Owner = retainUnlessEmpty(received, request.Data)
}

// Retain implements PayloadRequest.
func (request *WriteReplicaRequest) Retain() { request.Owner.Retain() }

// Release implements PayloadMessage.
func (request *WriteReplicaRequest) Release() { request.Owner.Release() }

// AppendTo implements PayloadMessage.
func (request *PutFragmentsRequest) AppendTo(vector *buffer.Vector) {
	appendArrayHeader(vector, 2)
	vector.Fields = msgp.AppendUint32(vector.Fields, request.Profile)
	appendArrayHeader(vector, len(request.Fragments))
	for index := range request.Fragments {
		fragment := &request.Fragments[index]
		appendArrayHeader(vector, 5)
		vector.Fields = msgp.AppendBytes(vector.Fields, fragment.ID[:])
		vector.Fields = msgp.AppendInt(vector.Fields, fragment.Index)
		vector.Fields = msgp.AppendUint32(vector.Fields, fragment.Checksum)
		appendPayload(vector, fragment.Payload, fragment.Owner)
		appendPayload(vector, fragment.Head, fragment.HeadOwner)
	}
}

// SetOwner implements PayloadMessage.
func (request *PutFragmentsRequest) SetOwner(received *buffer.Buffer) {
	for index := range request.Fragments {
		fragment := &request.Fragments[index]
		fragment.Owner = retainUnlessEmpty(received, fragment.Payload)
		fragment.HeadOwner = retainUnlessEmpty(received, fragment.Head)
	}
}

// Retain implements PayloadRequest.
func (request *PutFragmentsRequest) Retain() {
	for index := range request.Fragments {
		request.Fragments[index].Owner.Retain()
		request.Fragments[index].HeadOwner.Retain()
	}
}

// Release implements PayloadMessage.
func (request *PutFragmentsRequest) Release() {
	for index := range request.Fragments {
		request.Fragments[index].Owner.Release()
		request.Fragments[index].HeadOwner.Release()
	}
}

// retainUnlessEmpty spares a receiver the release of a failed result.
func retainUnlessEmpty(received *buffer.Buffer, payload []byte) *buffer.Buffer {
	if len(payload) == 0 {
		return nil
	}
	return received.Retain()
}
