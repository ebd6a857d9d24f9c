package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/tools/checker/visibilityhistory"
)

// The oracle's rules for blocks and for deletes with a retention:
//
//   - Only the expiry of a delete that no acknowledged restore has undone erases a video, and not before its time.
//   - A connected gateway follows the last acknowledged request after deletionDelay.
//   - Once the faults have ended, every due video gets a tombstone, and all candidates get the same record.
//
// Until its erasure, a hidden video has every other promise of a visible one.

func (cluster *cluster) getElapsed() time.Duration { return time.Since(cluster.startedAt) }

// isRefusal reports whether err says that a video is deleted or blocked.
func isRefusal(err error) bool {
	return errors.Is(err, videoid.ErrDeleted) || errors.Is(err, videoid.ErrRetained) || errors.Is(err, videoid.ErrBlocked)
}

// observeErasureLocked takes a sign that the video is being erased. Unless a purge or an expiry explains it, it is the given violation.
func (cluster *cluster) observeErasureLocked(subject *video, violation string) {
	switch {
	case subject.isDeleteRequested:
	case subject.changes.MayBeErased(cluster.getElapsed()):
		subject.isDeleteRequested, subject.expiredAt = true, cluster.getElapsed()
		cluster.counts["expiries"]++
		cluster.traceLocked(subject, "an expiry has won")
	default:
		cluster.failLocked(subject, "%s", violation)
	}
}

// checkAcknowledgedChangeLocked runs when request, which is in subject.changes, has been acknowledged.
func (cluster *cluster) checkAcknowledgedChangeLocked(subject *video, request visibilityhistory.Request) {
	switch hasExpired := subject.expiredAt != 0; {
	case request.Operation == visibilityhistory.Delete:
	case hasExpired && (subject.expiredAt < request.Start || !subject.changes.MayBeErased(subject.expiredAt)):
		cluster.failLocked(subject, "operation=%s and the expiry have both won", request.Operation)
	case !subject.deletedAt.IsZero() && !subject.hasPlainDelete && subject.deletedAt.Sub(cluster.startedAt) < request.Start:
		cluster.failLocked(subject, "operation=%s was acknowledged after a purge", request.Operation)
	}
}

// getReadWindowLocked returns which requests a read that ends now must reflect. A record erases no bytes, so a read during a
// disconnection need reflect none.
func (cluster *cluster) getReadWindowLocked(startedAt time.Time) visibilityhistory.Window {
	window := visibilityhistory.Window{End: cluster.getElapsed()}
	if !cluster.connectedSince.IsZero() && startedAt.Sub(cluster.connectedSince) > deletionDelay {
		window.SettledAt = startedAt.Sub(cluster.startedAt) - deletionDelay
	}
	return window
}

func (cluster *cluster) checkReadVisibilityLocked(gateway *node, subject *video, window visibilityhistory.Window, hasServedBytes bool, err error) {
	if !subject.changes.MayBeVisible(window) {
		if cluster.counts["read of a hidden video"]++; hasServedBytes {
			cluster.failLocked(subject, "gateway=%s served a hidden video", gateway.name)
		}
	}
	if errors.Is(err, videoid.ErrBlocked) && !subject.changes.MayShow(visibilityhistory.Block, window) ||
		errors.Is(err, videoid.ErrRetained) && !subject.changes.MayShow(visibilityhistory.Delete, window) {
		cluster.failLocked(subject, "gateway=%s refused a visible video: %v", gateway.name, err)
	}
}

// findVisibilityDeviation names a video whose candidates have different records, or that has yet to expire.
func (cluster *cluster) findVisibilityDeviation() string {
	var videos []*video
	cluster.withLock(func() {
		videos = slices.DeleteFunc(slices.Clone(cluster.acknowledged), func(subject *video) bool {
			return len(subject.changes) == 0 || cluster.mergeRecordsLocked(subject)&tombstoneRecord != 0
		})
	})
	for _, subject := range videos {
		records := cluster.readVisibilityRecords(subject)
		if len(slices.Compact(slices.Clone(records))) > 1 {
			return fmt.Sprintf("the candidates of video=%d have different records=%+v", subject.number, records)
		}
		isDue := false
		cluster.withLock(func() {
			now := cluster.getElapsed()
			isDeleted := !subject.changes.MayShow(visibilityhistory.Restore, visibilityhistory.Window{SettledAt: now, End: now}) ||
				slices.ContainsFunc(records, visibility.Value.IsDeleted)
			isDue = subject.expiredAt != 0 || isDeleted && subject.longestRetention < longRetention
		})
		if isDue {
			return fmt.Sprintf("video=%d has no tombstone after its retention", subject.number)
		}
	}
	return ""
}

// readVisibilityRecords returns the value that each running candidate has accepted.
func (cluster *cluster) readVisibilityRecords(subject *video) (values []visibility.Value) {
	current, group := cluster.getMap(), subject.id.GetGroup()
	for _, candidate := range cluster.selectNodes(func(member *node) bool {
		slot, isHolder := current.FindSlot(group, member.index)
		return isHolder && slot%current.GetWidth(group) < clustermap.CandidateCount
	}) {
		if running := cluster.getProcess(candidate); running != nil {
			values = append(values, running.dataPath.Visibility.GetRecord(subject.id).Value)
		}
	}
	return values
}
