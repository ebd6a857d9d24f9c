package erasure

import "sync/atomic"

// Codecs holds the codec of each width in use. The zero value is ready, and is safe for concurrent use.
type Codecs struct {
	byWidth [maxFragmentCount/3 + 1]atomic.Pointer[Codec]
}

// GetCodec returns the codec for width fragments per region, which it creates on first use.
func (codecs *Codecs) GetCodec(width int) *Codec {
	entry := &codecs.byWidth[width]
	if entry.Load() == nil {
		entry.CompareAndSwap(nil, NewCodec(width))
	}
	return entry.Load()
}
