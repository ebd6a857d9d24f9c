import assert from "node:assert/strict";
import test from "node:test";
import { getTierFraction } from "./static/overview.js";

test("a tier without a working disk is not full", () => {
  assert.equal(getTierFraction({ fast_bytes: 0, fast_available_bytes: 0, fast_limit_bytes: 0 }, "fast"), Number.NaN);
  assert.equal(getTierFraction({ fast_bytes: 0, fast_available_bytes: 0, fast_limit_bytes: 100 }, "fast"), 1);
  assert.equal(getTierFraction({ capacity_bytes: 20, capacity_available_bytes: 60, capacity_limit_bytes: 100 }, "capacity"), 0.25);
});
