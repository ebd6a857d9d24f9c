package checker

import (
	"sync"

	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

// nodeTable holds the nodes at which clients enter. The schedule adds to it while they run.
type nodeTable struct {
	mutex sync.Mutex
	names []string // It only grows, so a copy stays valid.
	nodes map[string]devcluster.NodeState
}

func (t *nodeTable) addNode(node devcluster.NodeState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.nodes == nil {
		t.nodes = map[string]devcluster.NodeState{}
	}
	t.names, t.nodes[node.Name] = append(t.names, node.Name), node
}

func (t *nodeTable) getNode(name string) devcluster.NodeState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.nodes[name]
}

// listNames includes the nodes that this run has removed.
func (t *nodeTable) listNames() []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.names
}
