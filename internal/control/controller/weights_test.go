package controller_test

import (
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/control/controller/controltest"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

func TestLeaderSendsUploadsAwayFromFullNode(t *testing.T) {
	t.Parallel()
	cluster := controltest.Start(t)
	full := cluster.Nodes["east-0"]
	full.FreeBytes.Store(0)
	cluster.WaitForMap("weight 1 in exactly the full node's groups", func(current *clustermap.Map) bool {
		node, _ := current.FindNode("east-0")
		for index, group := range current.Groups {
			if slices.Contains(current.GetNodeGroups(node), uint32(index)) != (group.UploadWeight == 1) {
				return false
			}
		}
		return true
	})
}
