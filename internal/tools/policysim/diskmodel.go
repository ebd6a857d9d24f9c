package policysim

// The model of a capacity disk. It has no queue and no cache.
const (
	seekSeconds        = 0.008
	diskBytesPerSecond = 200e6
	// extraSeeksPerRebuild is the seeks of a rebuild beyond one per data fragment.
	// A cluster of width 9 on modelled hard disks takes 15 per rebuild, although its page cache serves a few fragments.
	// Other widths are assumed to add as many.
	extraSeeksPerRebuild = 1
)

// diskLoad is the work of all capacity disks: rebuilds, including those of promotions, and stripe writes.
type diskLoad struct {
	seekCount        int64
	transferredBytes float64
}

func (load diskLoad) computeBusySeconds() float64 {
	return float64(load.seekCount)*seekSeconds + load.transferredBytes/diskBytesPerSecond
}
