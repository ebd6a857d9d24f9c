package policy

import "time"

// IsInDemand reports whether a pin or the heat of video justifies replicas. Unlike ShouldRelease, it ignores the ages of
// the replica and of the engine.
func (e *Engine) IsInDemand(video Video, now time.Time) bool {
	return video.isPinned(now) || e.decideByHeat(video, true, now).needsReplicas()
}

// AppendHeat appends the heat of video to data, for MergeHeat on another node.
func (e *Engine) AppendHeat(data []byte, video Video, now time.Time) []byte {
	return e.table.AppendEntry(data, video.Key, e.convertTime(now))
}

// MergeHeat takes each video's heat from data, unless the engine has counted more views. It is idempotent.
func (e *Engine) MergeHeat(data []byte, now time.Time) error {
	return e.table.RestoreEntries(data, e.convertTime(now))
}
