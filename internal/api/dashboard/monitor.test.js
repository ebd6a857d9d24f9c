import assert from "node:assert/strict";
import test from "node:test";
import { createSnapshot } from "./static/monitor.js";

function createLatest(nodeCount, ageSeconds) {
  return { status: { nodes: Array(nodeCount), age_seconds: ageSeconds }, requestedAt: 1000, receivedAt: 4000 };
}

for (const [name, latest, failedAt, now, expectedAgeSeconds, isStale] of [
  ["a new status is current", createLatest(9, 1), undefined, 5000, 2, false],
  ["an earlier failure does not count", createLatest(9, 0), 500, 4000, 0, false],
  ["a failure during the request counts", createLatest(9, 0), 3000, 4000, 0, true],
  ["a status expires without a failure", createLatest(9, 0), undefined, 24_000, 20, true],
  ["a status that was old on arrival is stale", createLatest(9, 60), undefined, 4000, 60, true],
  ["a large cluster is polled less often", createLatest(2400, 0), undefined, 24_000, 20, false],
  ["a failure before the first status is reported", undefined, 500, 4000, Number.NaN, true],
]) {
  test(name, () => {
    const snapshot = createSnapshot(latest, failedAt && { reason: "timeout", failedAt }, now);
    assert.deepEqual([snapshot.ageSeconds, snapshot.staleReason !== undefined], [expectedAgeSeconds, isStale]);
  });
}
