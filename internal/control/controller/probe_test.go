package controller

import (
	"os"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestDiskSampleReportsAFailedWrite(t *testing.T) {
	directory := &dataDirectory{path: t.TempDir()}
	testsupport.RequireSuccess(t, directory.format())
	defer directory.close()
	if disk := directory.sampleDisk(); disk.Failure != "" {
		t.Errorf("failure=%q, expected none", disk.Failure)
	}
	readOnly, err := os.Open(directory.lock.Name())
	testsupport.RequireSuccess(t, err)
	testsupport.RequireSuccess(t, directory.lock.Close())
	directory.lock.File = readOnly
	if disk := directory.sampleDisk(); disk.Failure == "" || disk.LimitBytes == 0 {
		t.Errorf("disk=%+v, expected a failure beside the space", disk)
	}
}
