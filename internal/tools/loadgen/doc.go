// Package loadgen is the open-loop load generator behind `coralreel bench`.
//
// A schedule (schedule.go) decides when each request is due, which video it names and whether that
// video is hot. It never looks at a response or at the server's tiers. A client (client.go) sends
// each request as the Go client would, and compares every byte with a function of the seed
// (content.go). A Result (result.go) holds raw histograms, so results of several instances merge
// exactly, and Summarize derives every reported figure from them.
//
// Invariants:
//   - A slow server never delays the schedule. Latency runs from the scheduled time, so lag in the
//     generator counts against the result; it is also reported separately.
//   - Every request scheduled inside the measured interval is recorded exactly once. One that fails,
//     times out or cannot be sent has infinite latency.
//   - A run ends at most one request timeout after its last scheduled request.
package loadgen
