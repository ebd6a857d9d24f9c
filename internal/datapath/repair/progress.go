package repair

import (
	"sync"
	"time"
)

// progressPeriod is the least time over which a long repair's rate is averaged. It spans many pages and rounds.
const progressPeriod = 10 * time.Minute

type queueSample struct {
	takenAt     time.Time
	recordCount int
}

// progress extrapolates the decline of the repair queue. It is safe for concurrent use.
type progress struct {
	mutex sync.Mutex
	// older is between one and two periods old, unless the queue has grown since.
	older, newer queueSample
}

// estimateRemainingTime takes the present length of the queue. It returns 0 if that is 0, or has not declined.
func (progress *progress) estimateRemainingTime(recordCount int, now time.Time) time.Duration {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	current := queueSample{now, recordCount}
	if recordCount == 0 || recordCount >= progress.older.recordCount {
		progress.older, progress.newer = current, current
		return 0
	}
	if now.Sub(progress.newer.takenAt) >= progressPeriod {
		progress.older, progress.newer = progress.newer, current
	}
	doneCount := progress.older.recordCount - recordCount
	if doneCount <= 0 {
		return 0
	}
	const maxRemainingTime = 1000 * 24 * time.Hour
	return time.Duration(min(float64(now.Sub(progress.older.takenAt))*float64(recordCount)/float64(doneCount), float64(maxRemainingTime)))
}

func (repairer *Repairer) estimateRemainingTime() time.Duration {
	return repairer.progress.estimateRemainingTime(repairer.backlog.countMissingRecords(repairer.newOwnCounter()), time.Now())
}
