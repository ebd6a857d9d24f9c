package admission

import (
	"net/netip"
	"sync"
)

// minDominantReadCount is more uncached reads at one gateway than a player has.
const minDominantReadCount = 4

// minRecentRefusedCount is one refusal after 9 s of decay. A crawler that waits for each response fills the links with
// too few refusals for an overload.
const minRecentRefusedCount = 1e-4

// clientTable counts a gateway's uncached reads in progress by the address of their client. The zero value is empty.
type clientTable struct {
	mutex      sync.Mutex
	readCounts map[netip.Addr]int
	totalCount int
	heaviest   netip.Addr // As of its latest read.
}

// addRead reports whether another client has half of all reads, and over twice as many as address.
func (table *clientTable) addRead(address netip.Addr) (isBelowShare bool) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.readCounts == nil {
		table.readCounts = map[netip.Addr]int{}
	}
	ownCount, heaviestCount := table.readCounts[address], table.readCounts[table.heaviest]
	isBelowShare = heaviestCount >= minDominantReadCount && 2*heaviestCount >= table.totalCount && 2*ownCount < heaviestCount
	table.readCounts[address]++
	table.totalCount++
	if ownCount >= heaviestCount {
		table.heaviest = address
	}
	return isBelowShare
}

func (table *clientTable) removeRead(address netip.Addr) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.totalCount--
	if table.readCounts[address]--; table.readCounts[address] == 0 {
		delete(table.readCounts, address)
	}
}

// BeginUncachedRead counts a read of the client at address, until EndUncachedRead. It reports whether that read is
// admitted without asking any node, because another client causes refusals at this gateway. Such reads displace that
// client's new views until it has only half of all, and it still gets whatever the others leave.
func (gate *Gate) BeginUncachedRead(address netip.Addr) (isAdmitted bool) {
	if isBelowShare := gate.clients.addRead(address); !isBelowShare {
		return false
	}
	limiter := gate.lockLimiter()
	defer gate.unlockLimiter()
	return limiter.isOverloaded() || limiter.refusedCount >= minRecentRefusedCount
}

// EndUncachedRead follows BeginUncachedRead.
func (gate *Gate) EndUncachedRead(address netip.Addr) { gate.clients.removeRead(address) }
