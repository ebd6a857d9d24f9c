package localstore

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestUploadTable(t *testing.T) {
	// The action "append" must succeed, and "refused append" must fail. Uploads expire before each event.
	type event struct {
		at     time.Duration
		action string
	}
	const lease = UploadLeaseDuration
	testCases := map[string]struct {
		events              []event
		expectedActiveCount int
	}{
		"append extends the lease":  {[]event{{0, "append"}, {lease, "append"}, {2 * lease, "append"}}, 1},
		"renewal extends the lease": {[]event{{0, "append"}, {lease, "renew"}, {2 * lease, "append"}}, 1},
		"lease ends":                {[]event{{0, "append"}, {lease + 1, "renew"}, {lease + 1, "refused append"}}, 0},
		"append after the end":      {[]event{{0, "append"}, {1, "end"}, {endedUploadRetention, "refused append"}}, 0},
		"cancel before the append":  {[]event{{0, "end"}, {1, "refused append"}}, 0},
		"renewal starts nothing":    {[]event{{0, "renew"}}, 0},
		"ended key is forgotten":    {[]event{{0, "end"}, {endedUploadRetention + 1, "append"}}, 1},
	}
	for name, testCase := range testCases {
		table, key := newUploadTable(), UploadKey{1}
		for _, current := range testCase.events {
			now := time.Unix(0, 0).Add(current.at)
			table.expireUploads(now)
			switch current.action {
			case "renew":
				table.renewUpload(key, now.Add(lease))
			case "end":
				table.endUpload(key, now)
			default:
				if _, err := table.openUpload(key, now.Add(lease), nil); (err == nil) != (current.action == "append") {
					t.Errorf("%s: event=%v err=%v", name, current, err)
				}
			}
		}
		if len(table.active) != testCase.expectedActiveCount {
			t.Errorf("%s: activeCount=%d, expectedActiveCount=%d", name, len(table.active), testCase.expectedActiveCount)
		}
	}
}

func TestUploadTableIsBounded(t *testing.T) {
	table := newUploadTable()
	for index := range maxStagedUploads + 1 {
		_, err := table.openUpload(UploadKey{byte(index), byte(index >> 8)}, time.Time{}, nil)
		if errors.Is(err, wire.ErrOverloaded) != (index == maxStagedUploads) {
			t.Fatalf("index=%d err=%v", index, err)
		}
	}
}

func TestStoreErrorsKeepTheirCause(t *testing.T) {
	for storeErr, expected := range map[error]wire.Status{
		blobstore.ErrFull: wire.StatusDiskFull, blobstore.ErrUnavailable: wire.StatusDiskFailed, blobstore.ErrDeleted: wire.StatusDeleted,
		blobstore.ErrNotFound: wire.StatusMissing, blobstore.ErrCorrupt: wire.StatusMissing, blobstore.ErrInvalid: wire.StatusFailed,
	} {
		if actual := wire.GetStatus(translateError(fmt.Errorf("wrapped: %w", storeErr))); actual != expected {
			t.Errorf("storeErr=%v: actual=%s, expected=%s", storeErr, actual, expected)
		}
	}
}
