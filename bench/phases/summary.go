//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// The indexes of counters. Those up to diskSeconds belong to nodes, and the others are means over a set of cores.
const (
	workUnits = iota // the value of --progress
	userSeconds
	systemSeconds
	runQueueSeconds // summed over the threads
	diskSeconds     // in fdatasync, summed over the volumes
	serverIdleSeconds
	clientIdleSeconds
	ioWaitSeconds // only on separate machines, where serverIdleSeconds omits it
	stealSeconds  // only on separate machines
	counterCount
)

type counters [counterCount]float64

func (sum *counters) addScaled(other counters, factor float64) {
	for index := range sum {
		sum[index] += factor * other[index]
	}
}

func (sum *counters) getCPUSeconds() float64 { return sum[userSeconds] + sum[systemSeconds] }

type sample struct {
	time     time.Time
	counters counters
	isFinal  bool // taken after the phase
}

// interpolateCounters is linear between samples, and constant after the last. It is zero before the first,
// because a process without an earlier sample has started since.
func interpolateCounters(samples []sample, instant time.Time) (values counters) {
	nextIndex := slices.IndexFunc(samples, func(s sample) bool { return s.time.After(instant) })
	if nextIndex == 0 || len(samples) == 0 {
		return values
	} else if nextIndex < 0 {
		return samples[len(samples)-1].counters
	}
	previous, next := samples[nextIndex-1], samples[nextIndex]
	fraction := float64(instant.Sub(previous.time)) / float64(next.time.Sub(previous.time))
	values.addScaled(previous.counters, 1-fraction)
	values.addScaled(next.counters, fraction)
	return values
}

func measureIncrease(samples []sample, startTime, endTime time.Time) counters {
	increase := interpolateCounters(samples, endTime)
	increase.addScaled(interpolateCounters(samples, startTime), -1)
	return increase
}

// findFinishTime returns the time of the first sample from which the progress keeps its final value.
func findFinishTime(samples []sample) time.Time {
	index := len(samples) - 1
	for index > 0 && samples[index-1].counters[workUnits] == samples[index].counters[workUnits] {
		index--
	}
	return samples[index].time
}

// phaseSummary covers the nodes that ran until the phase's end.
type phaseSummary struct {
	nodeCount, downCount             int
	finishP50, finishP90, finishLast time.Duration
	lastName                         string
	// untilP90 is the mean node's increase until finishP90.
	untilP90 counters
	// slowest and others are the mean increases, until finishLast, of the last tenth of the nodes and of the rest.
	slowest, others counters
	// mostStolen is the mean increase, until finishP90, of the tenth of the nodes with the most steal time.
	mostStolen counters
	// maxCPURatio is the busiest node's CPU time over the mean, until finishP90.
	maxCPURatio float64
}

func summarizePhase(samplesByName map[string][]sample, startTime time.Time) (summary phaseSummary, err error) {
	type finish struct {
		name   string
		offset time.Duration
	}
	var finishes []finish
	for name, samples := range samplesByName {
		if samples[len(samples)-1].isFinal {
			finishes = append(finishes, finish{name, max(0, findFinishTime(samples).Sub(startTime))})
		}
	}
	count := len(finishes)
	if count < 2 {
		return summary, fmt.Errorf("nodeCount=%d answered after the phase: expected at least 2", count)
	}
	slices.SortFunc(finishes, func(left, right finish) int {
		return cmp.Or(cmp.Compare(left.offset, right.offset), cmp.Compare(left.name, right.name))
	})
	getPercentile := func(percent int) time.Duration { return finishes[(count*percent+99)/100-1].offset }
	summary = phaseSummary{
		nodeCount: count, downCount: len(samplesByName) - count, lastName: finishes[count-1].name,
		finishP50: getPercentile(50), finishP90: getPercentile(90), finishLast: getPercentile(100),
	}
	if summary.finishP90 == 0 {
		return summary, errors.New("the progress of 90% of the nodes did not change")
	}
	slowestCount, maxCPUSeconds := max(1, count/10), 0.0
	increases := make([]counters, count)
	for rank, node := range finishes {
		untilP90 := measureIncrease(samplesByName[node.name], startTime, startTime.Add(summary.finishP90))
		increases[rank] = untilP90
		summary.untilP90.addScaled(untilP90, 1/float64(count))
		maxCPUSeconds = max(maxCPUSeconds, untilP90.getCPUSeconds())
		whole := measureIncrease(samplesByName[node.name], startTime, startTime.Add(summary.finishLast))
		if rank < count-slowestCount {
			summary.others.addScaled(whole, 1/float64(count-slowestCount))
		} else {
			summary.slowest.addScaled(whole, 1/float64(slowestCount))
		}
	}
	slices.SortFunc(increases, func(left, right counters) int { return cmp.Compare(right[stealSeconds], left[stealSeconds]) })
	for _, increase := range increases[:slowestCount] {
		summary.mostStolen.addScaled(increase, 1/float64(slowestCount))
	}
	summary.maxCPURatio = maxCPUSeconds / summary.untilP90.getCPUSeconds()
	return summary, nil
}

func (summary phaseSummary) String() string {
	getPercent := func(index int) float64 { return 100 * summary.untilP90[index] / summary.finishP90.Seconds() }
	getRatio := func(index int) float64 { return summary.slowest[index] / summary.others[index] }
	return fmt.Sprintf("nodes=%d down=%d done=%.1f/%.1f/%.1fs user=%.1f%% sys=%.1f%% runq=%.0f%% sync=%.1f%% max_cpu=%.2f "+
		"last=%s work=%.2f cpu=%.2f runq=%.2f",
		summary.nodeCount, summary.downCount, summary.finishP50.Seconds(), summary.finishP90.Seconds(), summary.finishLast.Seconds(),
		getPercent(userSeconds), getPercent(systemSeconds), getPercent(runQueueSeconds), getPercent(diskSeconds), summary.maxCPURatio,
		summary.lastName, getRatio(workUnits), summary.slowest.getCPUSeconds()/summary.others.getCPUSeconds(), getRatio(runQueueSeconds))
}
