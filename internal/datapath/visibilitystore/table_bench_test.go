package visibilitystore

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/levels"
)

const benchmarkGroupCount = 64

// newFilledStore returns a store that has only a table, with recordCount deleted videos.
func newFilledStore(recordCount int) (*Store, []visibility.Record) {
	store, records := &Store{table: newTable()}, make([]visibility.Record, recordCount)
	signer, random := videotest.NewSigner(), rand.New(rand.NewPCG(1, 2))
	for index := range records {
		fields := videoid.Fields{Group: uint32(index % benchmarkGroupCount), SizeBytes: 1}
		binary.LittleEndian.PutUint64(fields.Key[:], random.Uint64())
		binary.LittleEndian.PutUint64(fields.Key[8:], random.Uint64())
		records[index] = visibility.NewProposal(signer.Issue(fields), 1, visibility.Value{RetainedUntilUnixMillis: int64(index + 1)})
		store.table.mergeRecord(records[index])
	}
	return store, records
}

// BenchmarkRecordCount measures the work in memory that can depend on the number of a node's records.
func BenchmarkRecordCount(b *testing.B) {
	for _, recordCount := range []int{1 << 10, 1 << 20} {
		store, records := newFilledStore(recordCount)
		changeCount := 0
		for _, operation := range []struct {
			name string
			run  func()
		}{
			{"change", func() {
				changed := &records[changeCount%recordCount]
				changed.AcceptedBallot++
				changeCount++
				store.table.mergeRecord(*changed)
			}},
			{"group_digest", func() { store.GetDigest(0) }},
			{"listing_page", func() { store.ListRecords(0, videoid.ID{}, 1000) }},
			{"cleanup_scan", func() {
				for _, group := range store.listGroups() {
					store.listIDs(group)
				}
			}},
			{"last_level", func() {
				for _, part := range store.listFileContents(levels.Last, nil) {
					visibility.EncodeList(1, part)
				}
			}},
		} {
			b.Run(fmt.Sprintf("records=%d/%s", recordCount, operation.name), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					operation.run()
				}
			})
		}
	}
}
