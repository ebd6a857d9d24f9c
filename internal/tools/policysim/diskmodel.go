package policysim

// The model of a capacity disk. It has no queue and no cache.
const (
	seekSeconds        = 0.008
	diskBytesPerSecond = 200e6
	// extraSeeksPerRebuild is the seeks of a view beyond one per data fragment: that of its head.
	extraSeeksPerRebuild = 1
)

// diskLoad is the work of all capacity disks: prefetches, rebuilds, including those of promotions, and stripe writes.
type diskLoad struct {
	seekCount        int64
	transferredBytes float64
}

func (load diskLoad) computeBusySeconds() float64 {
	return float64(load.seekCount)*seekSeconds + load.transferredBytes/diskBytesPerSecond
}
