import assert from "node:assert/strict";
import test from "node:test";
import { formatBytes } from "./static/format.js";
import { computeSample } from "./static/rates.js";

function createNode(name, reads, latencyCounts, reachable = true) {
  const latency = { bounds_seconds: [0.01, 0.1], counts: latencyCounts };
  return { name, region: "east", reachable, reads, cross_region_sent_bytes: 10 * reads, read_latency: latency };
}

function createStatus(seconds, ...nodes) {
  return { collected_at: new Date(1000 * seconds).toISOString(), regions: [{ name: "east" }, { name: "west" }], nodes };
}

test("rates leave out restarted and returning nodes", () => {
  const sample = computeSample(
    createStatus(
      10,
      createNode("steady", 100, [100, 100, 100]),
      createNode("restarted", 900, [900, 900, 900]),
      createNode("returning", 0, [], false),
    ),
    createStatus(
      12,
      createNode("steady", 200, [150, 200, 200]),
      createNode("restarted", 5, [5, 5, 5]),
      createNode("returning", 700, [0, 0, 700]),
    ),
  );
  assert.deepEqual([...sample.nodes.keys()], ["steady"]);
  assert.equal(sample.total.reads, 50);
  assert.equal(sample.total.cross_region_sent_bytes, 500);
  assert.equal(sample.total.medianSeconds, 0.01);
  assert.equal(sample.total.p99Seconds.toFixed(4), "0.0982");
  assert.ok(Number.isNaN(sample.regions.get("west").reads));
  assert.ok(Number.isNaN(sample.regions.get("west").p99Seconds));
});

test("a latency beyond the last bound is that bound", () => {
  const sample = computeSample(createStatus(0, createNode("slow", 0, [0, 0, 0])), createStatus(1, createNode("slow", 4, [0, 0, 4])));
  assert.equal(sample.total.p99Seconds, 0.1);
});

test("bytes use decimal units", () => {
  assert.deepEqual([0, 999, 1500, 25e15, Number.NaN].map(formatBytes), ["0 B", "999 B", "1.5 kB", "25 PB", "–"]);
});
