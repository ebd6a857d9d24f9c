package main

import (
	"os"
	"path/filepath"
)

// resolveParentDirectory returns the absolute form of path, with no symbolic link before its last element.
// It avoids filepath.Abs and filepath.Dir, which remove "LINK/.." lexically.
func resolveParentDirectory(path string) (string, error) {
	directory, name := filepath.Split(path)
	if !filepath.IsAbs(path) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		directory = workingDirectory + string(filepath.Separator) + directory
	}
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return "", err
	}
	return filepath.Join(directory, name), nil
}
