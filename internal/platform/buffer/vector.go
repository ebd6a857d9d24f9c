package buffer

// Vector is a message in parts: short fields that it holds itself, and payloads that it refers to. It is
// written first, and then read once. The zero value is empty. It is not safe for concurrent use.
type Vector struct {
	// Fields is all bytes but the payloads. The writer appends to it.
	Fields       []byte
	payloads     []payload
	payloadBytes int

	// The position of the reader.
	fieldOffset, payloadIndex int
}

type payload struct {
	fieldOffset int // the bytes of Fields that precede it
	unread      []byte
	owner       *Buffer
}

// AppendPayload appends data without copying it, and retains owner, which may be nil, until Reset.
func (vector *Vector) AppendPayload(data []byte, owner *Buffer) {
	if len(data) > 0 {
		vector.payloads = append(vector.payloads, payload{fieldOffset: len(vector.Fields), unread: data, owner: owner.Retain()})
		vector.payloadBytes += len(data)
	}
}

// GetSizeBytes returns the length of the whole message.
func (vector *Vector) GetSizeBytes() int { return len(vector.Fields) + vector.payloadBytes }

// ReadPart returns the next contiguous bytes, at most maxBytes, which are valid until Reset. They are empty only at the end.
func (vector *Vector) ReadPart(maxBytes int) []byte {
	fieldEnd := len(vector.Fields)
	if vector.payloadIndex < len(vector.payloads) {
		next := &vector.payloads[vector.payloadIndex]
		if fieldEnd = next.fieldOffset; fieldEnd == vector.fieldOffset {
			part := next.unread[:min(len(next.unread), maxBytes)]
			if next.unread = next.unread[len(part):]; len(next.unread) == 0 {
				vector.payloadIndex++
			}
			return part
		}
	}
	part := vector.Fields[vector.fieldOffset:min(fieldEnd, vector.fieldOffset+maxBytes)]
	vector.fieldOffset += len(part)
	return part
}

// ReadFull copies the next len(destination) bytes, which must exist.
func (vector *Vector) ReadFull(destination []byte) {
	for len(destination) > 0 {
		destination = destination[copy(destination, vector.ReadPart(len(destination))):]
	}
}

// Reset releases the payloads, and empties the vector for reuse.
func (vector *Vector) Reset() {
	for _, sent := range vector.payloads {
		sent.owner.Release()
	}
	clear(vector.payloads)
	*vector = Vector{Fields: vector.Fields[:0], payloads: vector.payloads[:0]}
}
