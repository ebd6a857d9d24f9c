package controller_test

import (
	"testing"

	"github.com/coralreel/coralreel/internal/control/controller/controltest"
)

func TestControllerReportsDiskSpace(t *testing.T) {
	cluster := controltest.Start(t)
	cluster.WaitUntil("a controller reports the space of its data directory", func() bool {
		report := cluster.Nodes["east-0"].GetControllerStatus(t.Context()).Controllers[0]
		return report.Disk != nil && report.Disk.Directory == cluster.GetDataDirectory(report.Name) &&
			report.Disk.AvailableBytes > 0 && report.Disk.AvailableBytes <= report.Disk.LimitBytes
	})
}
