package wire

import (
	"testing"

	"github.com/tinylib/msgp/msgp"
)

// Release 0.6.0 ends the response with four flags, so Records must follow those.
func TestListingOfThePreviousReleaseDecodes(t *testing.T) {
	encoded := msgp.AppendArrayHeader(msgp.AppendBool(msgp.AppendArrayHeader(nil, 6), true), 0)
	for range 4 {
		encoded = msgp.AppendBool(encoded, true)
	}
	var response ListVideosResponse
	if _, err := response.UnmarshalMsg(encoded); err != nil || !response.IsVerified || len(response.Records) != 0 {
		t.Fatalf("response=%+v err=%v", response, err)
	}
}
