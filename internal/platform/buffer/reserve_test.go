package buffer

import "testing"

func TestReserveReusesOnlyAFreeBufferWithinItsLimit(t *testing.T) {
	reserve := Reserve{MaxBytes: 4000}
	kept := reserve.Get(3000).Retain()
	kept.Release()
	if reserve.Get(1000) == kept {
		t.Fatal("a buffer with a reference was reused")
	}
	kept.Release()
	reserve.Get(reserve.MaxBytes + 1).Release()
	if reused := reserve.Get(1000); reused != kept || len(reused.Bytes()) != 1000 {
		t.Fatalf("isReused=%t length=%d", reused == kept, len(reused.Bytes()))
	}
}
