package devcluster

import (
	"context"

	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/platform/config"
)

// startCells starts the nodes one cell at a time, and does not wait for the last one to serve.
// Hundreds of processes per core that all connect at once would starve each other into timeouts.
func (c *Cluster) startCells(ctx context.Context, m *manifest) error {
	cells, err := c.groupByCell(selectKind(selectMembers(m.Processes), kindNode))
	if err != nil {
		return err
	}
	for index, nodes := range cells {
		if err := c.startProcesses(ctx, m, nodes); err != nil || index == len(cells)-1 {
			return err
		}
		if err := c.waitUntilSynced(ctx, nodes); err != nil {
			return err
		}
	}
	return nil
}

// groupByCell reads the cells from the bootstrap map of the newest node, which lists all the others.
func (c *Cluster) groupByCell(nodes []*process) ([][]*process, error) {
	configuration, err := config.Load(c.layout.getConfigPath(nodes[len(nodes)-1]), nil)
	if err != nil {
		return nil, err
	}
	bootstrap, err := mapstore.ReadMapFile(configuration.MapFile)
	if err != nil {
		return nil, err
	}
	cells := make([][]*process, bootstrap.GetCellCount())
	for _, node := range nodes {
		cell := 0
		if index, isListed := bootstrap.FindNode(node.Name); isListed {
			cell = bootstrap.Nodes[index].Cell
		}
		cells[cell] = append(cells[cell], node)
	}
	return cells, nil
}
