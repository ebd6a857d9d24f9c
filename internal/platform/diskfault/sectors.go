package diskfault

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"syscall"
)

// DrawSectors returns MaxBadSectorCount random sectors of the files that directory has now, or none if
// it has no data. It leaves out files of one sector, such as the identity, whose loss is that of the disk.
func DrawSectors(directory string) (sectors []Sector, err error) {
	var files []fs.FileInfo
	err = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > SectorBytes {
			files = append(files, info)
		}
		if errors.Is(err, fs.ErrNotExist) { // The node has just removed the file.
			return nil
		}
		return err
	})
	for len(files) > 0 && len(sectors) < MaxBadSectorCount {
		info := files[rand.IntN(len(files))]
		sectors = append(sectors, Sector{Inode: info.Sys().(*syscall.Stat_t).Ino, Offset: rand.Int64N(info.Size()) / SectorBytes * SectorBytes})
	}
	return sectors, err
}
