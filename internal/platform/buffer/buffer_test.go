package buffer

import (
	"bytes"
	"testing"
)

func TestSizeClassesAreContiguousAndWasteAtMostAQuarter(t *testing.T) {
	previousCapacityBytes := 0
	for expectedIndex := range classCount {
		classIndex, capacityBytes := computeSizeClass(previousCapacityBytes + 1)
		lastIndex, lastCapacityBytes := computeSizeClass(capacityBytes)
		if classIndex != expectedIndex || lastIndex != expectedIndex || lastCapacityBytes != capacityBytes {
			t.Fatalf("capacityBytes=%d: classIndex=%d lastIndex=%d expectedIndex=%d", capacityBytes, classIndex, lastIndex, expectedIndex)
		}
		if capacityBytes <= previousCapacityBytes || expectedIndex > 0 && capacityBytes > previousCapacityBytes*5/4 {
			t.Fatalf("capacityBytes=%d follows previousCapacityBytes=%d", capacityBytes, previousCapacityBytes)
		}
		previousCapacityBytes = capacityBytes
	}
	if previousCapacityBytes != 1<<maxSizeBits {
		t.Fatalf("the largest class has capacityBytes=%d", previousCapacityBytes)
	}
}

func TestGetExposesExactlyTheRequestedSize(t *testing.T) {
	var pool Pool
	for _, sizeBytes := range []int{0, 512, 1, 513, 640, 256 << 10, 1<<maxSizeBits + 1} {
		buffer := pool.Get(sizeBytes)
		if data := buffer.Bytes(); len(data) != sizeBytes || cap(data) != sizeBytes {
			t.Errorf("sizeBytes=%d: length=%d capacity=%d", sizeBytes, len(data), cap(data))
		}
		buffer.Release()
	}
}

func TestOnlyTheLastReleasePoisons(t *testing.T) {
	var pool Pool
	expected := bytes.Repeat([]byte("video"), 200)
	buffer := pool.Get(len(expected))
	data := buffer.Bytes()
	copy(data, expected)
	buffer.Retain().Release()
	if !bytes.Equal(data, expected) {
		t.Fatal("the contents changed while a reference remained")
	}
	buffer.Release()
	if bytes.Equal(data[500:], expected[500:]) {
		t.Fatal("the freed buffer was not poisoned")
	}
}

func TestUseOfFreedBufferPanics(t *testing.T) {
	for name, use := range map[string]func(*Buffer){"Release": (*Buffer).Release, "Retain": func(buffer *Buffer) { buffer.Retain() }} {
		t.Run(name, func(t *testing.T) {
			buffer := new(Pool).Get(1)
			buffer.Release()
			defer func() {
				if recover() == nil {
					t.Error("expected a panic")
				}
			}()
			use(buffer)
		})
	}
}
