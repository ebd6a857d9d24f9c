package controller

import (
	"fmt"
	"strconv"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// listSettingChanges describes the settings in which next differs from current.
func listSettingChanges(current, next *clustermap.Map) (changes []protocol.SettingChange) {
	if oldWidth, newWidth := current.UploadWidth, next.UploadWidth; newWidth != oldWidth {
		changes = append(changes, protocol.SettingChange{
			Key: protocol.KeyStripeWidth, OldValue: strconv.Itoa(oldWidth), NewValue: strconv.Itoa(newWidth),
			Effects: []string{
				"New placement groups take all later uploads. Stored videos keep their width and their IDs.",
				fmt.Sprintf("A new cold video takes %.2f bytes per byte instead of %.2f, plus start shards and headers.",
					clustermap.ComputeCodeRatio(newWidth), clustermap.ComputeCodeRatio(oldWidth)),
				fmt.Sprintf("Its rebuild reads %d disks instead of %d. Larger fast disks and a longer heat.half_life make rebuilds rarer: "+
					"see docs/scaling.md.", clustermap.CountDataFragments(newWidth), clustermap.CountDataFragments(oldWidth)),
				fmt.Sprintf("This is permanent: each cell must keep %d machines in every region.", newWidth),
			},
		})
	}
	return changes
}
