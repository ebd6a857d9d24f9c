package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
)

// writeOutputFile replaces path atomically once write has succeeded. A device, a pipe
// or an open descriptor cannot be replaced, and is written directly.
func writeOutputFile(path string, write func(io.Writer) error) error {
	existing, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case existing.IsDir():
		return newUsageError("--output %q is a directory: name a file", path)
	}
	targetPath, descriptor, err := followOutputLinks(path)
	switch {
	case err != nil:
		return fmt.Errorf("create %q: %w", path, err)
	case descriptor >= 0:
		return writeDescriptor(descriptor, path, write)
	case existing != nil && !existing.Mode().IsRegular():
		return writeSpecialFile(path, write)
	}
	return replaceFile(targetPath, existing, write)
}

// followOutputLinks follows the symbolic links from path, which has no loop. They end at targetPath, which
// may be missing, or at a descriptor of this process, as /dev/stdout does. Otherwise descriptor is -1.
func followOutputLinks(path string) (targetPath string, descriptor int, err error) {
	if path, err = resolveParentDirectory(path); err != nil {
		return "", -1, err
	}
	directory, name := filepath.Split(path)
	if descriptorPath, _ := resolveParentDirectory("/dev/fd/" + name); path == descriptorPath {
		descriptor, err = strconv.Atoi(name)
		return "", descriptor, err
	}
	link, err := os.Readlink(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EINVAL) {
		return path, -1, nil
	} else if err != nil {
		return "", -1, err
	}
	if !filepath.IsAbs(link) {
		link = directory + link
	}
	return followOutputLinks(link)
}

// writeDescriptor writes at the offset of descriptor, which opening its path would not share.
func writeDescriptor(descriptor int, name string, write func(io.Writer) error) error {
	duplicate, err := syscall.Dup(descriptor)
	if err != nil {
		return fmt.Errorf("open %q: %w", name, err)
	}
	file := os.NewFile(uintptr(duplicate), name)
	return errors.Join(write(file), file.Close())
}

func writeSpecialFile(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

// replaceFile keeps the permissions of existing, unless it is nil. The temporary name does not derive from
// path, as that of package renameio does, because the name of path may have the maximum length.
func replaceFile(path string, existing fs.FileInfo, write func(io.Writer) error) error {
	file, err := os.OpenFile(filepath.Join(filepath.Dir(path), ".coralreel-"+rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return fmt.Errorf("create %q: %w", path, err)
	}
	if existing != nil {
		err = file.Chmod(existing.Mode().Perm())
	}
	if err == nil {
		err = write(file)
	}
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return nil
}
