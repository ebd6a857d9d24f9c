package main

import (
	"crypto/md5"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/dustin/go-humanize"
)

// offsetCount is the number of offsets in library.content at which an object can start.
const offsetCount = 64 << 20

// library defines the objects. Each is a range of one incompressible buffer, so that a check is a comparison.
type library struct {
	objectCount int
	// The sizes are from 2 to 60 times unitBytes, or fixedBytes if unitBytes is 0.
	unitBytes  int
	fixedBytes int
	content    []byte
}

func newLibrary(objectCount int, size string) (library, error) {
	l := library{objectCount: objectCount, unitBytes: map[string]int{"small": 1e3, "real": 1e6}[size]}
	if objectCount < 1 {
		return l, fmt.Errorf("-objects=%d is not positive", objectCount)
	}
	if l.unitBytes == 0 {
		sizeBytes, err := humanize.ParseBytes(size)
		if err != nil || sizeBytes > 5<<30 {
			return l, fmt.Errorf("-size=%q is neither small, real nor a size of at most 5GiB", size)
		}
		l.fixedBytes = int(sizeBytes)
	}
	l.content = make([]byte, offsetCount+60*l.unitBytes+l.fixedBytes)
	_, err := rand.NewChaCha8([32]byte{}).Read(l.content)
	return l, err
}

// formatKey spreads consecutive indexes over the key space, as the IDs of users do.
func formatKey(index int) string {
	return fmt.Sprintf("v/%04x/%d.mp4", uint16(index*40503), index)
}

func (l *library) parseKey(key string) (index int, err error) {
	var directory int
	_, err = fmt.Sscanf(key, "v/%x/%d.mp4", &directory, &index)
	if err != nil || index < 0 || index >= l.objectCount || key != formatKey(index) {
		return 0, fmt.Errorf("key=%q is not among objectCount=%d", key, l.objectCount)
	}
	return index, nil
}

func (l *library) getContent(index int) []byte {
	random := rand.New(rand.NewPCG(1, uint64(index)*0x9e3779b97f4a7c15))
	sizeBytes := l.fixedBytes + int(min(2+6.3*random.ExpFloat64(), 60)*float64(l.unitBytes))
	return l.content[random.IntN(offsetCount):][:sizeBytes]
}

// drawIndex approximates Zipf's law with the exponent 1.
func (l *library) drawIndex() int {
	rank := math.Round(math.Pow(float64(2*l.objectCount+1), rand.Float64()) / 2)
	return min(int(rank), l.objectCount) - 1
}

func computeETag(content []byte, suffix string) string {
	return fmt.Sprintf(`"%x%s"`, md5.Sum(content), suffix)
}

func checkETag(actual *string, expected string) error {
	if actual == nil || *actual != expected {
		return fmt.Errorf("the ETag differs from expectedETag=%s", expected)
	}
	return nil
}
