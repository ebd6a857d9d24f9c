package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/diskfault"
	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// birthTimesName is the value in which release 0.2.0 keeps the birth time of each volume's identity file, as
// big-endian 64-bit integers.
const birthTimesName = "birth-times-1"

// openStore formats what options allow, and opens the store. An empty directory is never formatted
// unasked: it may be an unmounted disk, and a node must not vote with records that it has lost.
func (process *process) openStore(options RunOptions) (*diskstore.DiskStore, error) {
	configuration := process.configuration
	bootstrapMap, err := readMap(configuration.MapFile)
	if err != nil {
		return nil, err
	}
	wrapFileSystem, err := process.openDiskFaults()
	if err != nil {
		return nil, err
	}
	storeOptions := diskstore.Options{
		FastDirectories: configuration.Storage.FastDirectories, CapacityDirectories: configuration.Storage.CapacityDirectories,
		FastLimitBytes: configuration.Storage.FastLimitBytes, CapacityLimitBytes: configuration.Storage.CapacityLimitBytes,
		ClusterID: bootstrapMap.ClusterID, NodeName: configuration.Name, Logger: process.logger, Registerer: process.metrics,
		EraseWithin: configuration.Delete.EraseWithin, MaxStallDuration: configuration.Repair.Delay, WrapFileSystem: wrapFileSystem,
		FormatVersion:       bootstrapMap.FormatVersion,
		MaxStartDelay:       diskmonitor.StallTimeout,
		AllowsAnyFileSystem: os.Getenv(diskfault.ControlFileVariable) != "", // Only a local cluster sets it.
		HasViewers: func() bool {
			dataPath := process.dataPath.Load()
			return dataPath != nil && dataPath.Gate.HasViewers()
		},
		OnVolumeChange: process.storeEvents.reportVolumeChange, OnLoss: process.storeEvents.reportLoss,
	}
	raiseThreadLimit(len(storeOptions.FastDirectories) + len(storeOptions.CapacityDirectories))
	if os.Getenv("GOGC") == "" {
		storeOptions.SetGCPercent = debug.SetGCPercent
	}
	if options.FormatEmpty {
		options.Replace, err = process.formatEmptyDirectories(storeOptions)
	} else {
		err = formatStore(storeOptions, options)
	}
	if err != nil {
		return nil, err
	}
	store, err := diskstore.Open(storeOptions)
	if errors.Is(err, blobstore.ErrUnformatted) {
		return nil, fmt.Errorf("%w\nMount the node's disks. If they are lost, start once with --replace; "+
			"if the node is new, with --initialize. With --format-permit, issue a permit instead", err)
	}
	if err != nil {
		return nil, err
	}
	if err := process.recordOrigin(store, options); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	process.metrics.MustRegister(diskstore.NewDiskCollector(store))
	go store.RunProbes()
	return store, nil
}

// sumLiveBytes includes the fast tier, because replicas move with their slots too, and overflow to the capacity tier.
func sumLiveBytes(usage blobstore.Usage) int64 {
	return usage.Fast.LiveBytes + usage.Capacity.LiveBytes
}

// raiseThreadLimit keeps Go from ending the process when many disks stall together, as behind one controller.
func raiseThreadLimit(volumeCount int) {
	const defaultThreadLimit, operationClassCount = 10_000, 3 // reads, writes and fsyncs
	debug.SetMaxThreads(defaultThreadLimit + volumeCount*operationClassCount*diskmonitor.MaxPendingCount)
}

// recordOrigin records what this machine knows about lost writes: the operator's flag, and whether
// the volumes are copies. What it cannot know, its peers detect (localstore.SequenceTable).
func (process *process) recordOrigin(store *diskstore.DiskStore, options RunOptions) error {
	recordedBirthTimes, err := store.GetValue(birthTimesName)
	copyMark, _ := store.GetValue(blobstore.CopiedValueName) // Only a closed store fails.
	switch {
	case err != nil:
	case options.Initialize:
		err = localstore.MarkNew(store)
	case options.Replace: // Even with a formatted disk: that may have come from a machine which keeps its others.
		err = localstore.MarkReplaced(store)
	case copyMark != nil || store.HasCopiedVolume() || !hasBirthTimes(store.ListHealthyDirectories(), recordedBirthTimes):
		process.logger.Warn("the storage directories are copies, so this node catches up before it counts")
		err = localstore.MarkCopied(store)
	}
	for name, value := range map[string][]byte{birthTimesName: recordedBirthTimes, blobstore.CopiedValueName: copyMark} {
		if err == nil && value != nil {
			// A node with full disks must start. The next start tries again.
			if err := store.SetValue(name, nil); err != nil {
				process.logger.Warn("cannot remove the evidence of the volumes' origin", "name", name, "error", err)
			}
		}
	}
	return err
}

// hasBirthTimes reports whether each of encodedBirthTimes belongs to one of directories.
func hasBirthTimes(directories []string, encodedBirthTimes []byte) bool {
	for encoded := range slices.Chunk(encodedBirthTimes, 8) {
		birthTime := int64(binary.BigEndian.Uint64(encoded))
		if !slices.ContainsFunc(directories, func(directory string) bool { return volumedir.GetBirthTime(directory) == birthTime }) {
			return false
		}
	}
	return true
}

// formatEmptyDirectories reports whether it has formatted one. A dead disk must not keep the node from starting on
// its others, so a directory that cannot be formatted stays a failed volume.
func (process *process) formatEmptyDirectories(storeOptions diskstore.Options) (hasFormatted bool, err error) {
	if err := diskstore.CheckDirectories(storeOptions); err != nil {
		return false, err
	}
	formattedCount, err := diskstore.Format(storeOptions)
	if err != nil {
		process.logger.Error("cannot format a directory", "error", err)
	}
	if formattedCount > 0 {
		process.logger.Warn("formatted empty directories, so this node catches up before it counts", "directory_count", formattedCount)
	}
	return formattedCount > 0, nil
}

func formatStore(storeOptions diskstore.Options, options RunOptions) error {
	if options.Initialize {
		formattedCount, err := diskstore.CountFormatted(storeOptions)
		if err != nil {
			return err
		}
		if formattedCount > 0 {
			return errors.New("--initialize is for the first start only, and this node's directories are already formatted: start without it")
		}
	}
	if options.Initialize || options.Replace {
		if err := diskstore.CheckDirectories(storeOptions); err != nil {
			return err
		}
		_, err := diskstore.Format(storeOptions)
		return err
	}
	return nil
}

func readMap(path string) (*clustermap.Map, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read map_file: %w", err)
	}
	decoded, err := clustermap.Decode(encoded)
	if err != nil {
		return nil, fmt.Errorf("read map_file=%q: %w", path, err)
	}
	return decoded, nil
}
