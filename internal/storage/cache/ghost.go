package cache

// ghostTable remembers recently evicted keys in a direct-mapped table. Its clock is the number of evicted bytes.
type ghostTable struct {
	ghosts       []ghost // allocated at the first eviction
	windowBytes  int64
	evictedBytes int64
}

type ghost struct {
	fingerprint  uint32
	evictedAtKiB uint32 // wraps around
}

const (
	// bytesPerGhost is the cache capacity for each element of the ghost table.
	bytesPerGhost = 2 << 10
	// ghostOverheadBytes is the size of a ghost, doubled for the garbage collector's headroom.
	ghostOverheadBytes = 16
)

func (table *ghostTable) getGhostCount() int64 { return table.windowBytes/bytesPerGhost + 1 }

func (table *ghostTable) add(key uint64, sizeBytes int) {
	if table.ghosts == nil {
		table.ghosts = make([]ghost, table.getGhostCount())
	}
	table.evictedBytes += int64(sizeBytes)
	table.ghosts[key%uint64(len(table.ghosts))] = ghost{uint32(key >> 32), uint32(table.evictedBytes >> 10)}
}

func (table *ghostTable) contains(key uint64) bool {
	if table.ghosts == nil {
		return false
	}
	found := table.ghosts[key%uint64(len(table.ghosts))]
	ageBytes := int64(uint32(table.evictedBytes>>10)-found.evictedAtKiB) << 10
	return found.fingerprint == uint32(key>>32) && ageBytes < table.windowBytes
}
