package wire

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/coralreel/coralreel/internal/core/visibility"
)

// encodedRecord is a byte string. See visibility.AppendRecord.
type encodedRecord visibility.Record

// MarshalMsg implements msgp.Marshaler.
func (record *encodedRecord) MarshalMsg(encoded []byte) ([]byte, error) {
	return visibility.AppendRecord(msgp.AppendBytesHeader(encoded, visibility.RecordBytes), visibility.Record(*record)), nil
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (record *encodedRecord) UnmarshalMsg(encoded []byte) ([]byte, error) {
	data, encoded, err := msgp.ReadBytesZC(encoded)
	if err == nil {
		*(*visibility.Record)(record), err = visibility.DecodeRecord(data)
	}
	return encoded, err
}

// Msgsize implements msgp.Sizer.
func (*encodedRecord) Msgsize() int { return msgp.BytesPrefixSize + visibility.RecordBytes }
