package client

// ReadChunk is Read without a copy: it returns the next verified bytes, which end at a multiple of 256 KiB or with
// the range. They are valid until the next call of any method of r.
func (r *Reader) ReadChunk() ([]byte, error) {
	if err := r.fillBuffer(); err != nil {
		return nil, err
	}
	chunk := r.unread
	r.unread = nil
	return chunk, nil
}
