package admission

import (
	"context"
	"io"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// uploadCostFactor charges an uploaded byte for its six replicas, each of which is sent and written.
const uploadCostFactor = 12

// pacedBody is an upload's body that waits for a Pacer after each chunk.
type pacedBody struct {
	ctx          context.Context
	pacer        *Pacer
	body         io.Reader
	unpacedBytes int64
}

// PaceUpload returns body, slowed while the process waits for cores. A video of one chunk never waits.
func (pacer *Pacer) PaceUpload(ctx context.Context, body io.Reader) io.Reader {
	return &pacedBody{ctx: ctx, pacer: pacer, body: body}
}

func (paced *pacedBody) Read(buffer []byte) (int, error) {
	if paced.unpacedBytes > videoid.ChunkBytes {
		paced.pacer.Wait(paced.ctx, 0, uploadCostFactor*paced.unpacedBytes)
		paced.unpacedBytes = 0
	}
	byteCount, err := paced.body.Read(buffer)
	paced.unpacedBytes += int64(byteCount)
	return byteCount, err
}
