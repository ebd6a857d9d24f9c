package localrun

import (
	"context"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

// selectionPeriod is the time after which other nodes become the slow ones.
const selectionPeriod = 15 * time.Second

// starver makes a changing share of each region's nodes slow, as a host does that withholds their cores.
type starver struct {
	share  float64
	random *rand.Rand
	signal func(name string, signal syscall.Signal)

	mutex      sync.Mutex
	failedName string // of the node that the other fault has killed or paused
}

// newStarver signals the processes of state, and never another one that has taken the ID of a killed node.
func newStarver(state devcluster.State, share float64, seed uint64) *starver {
	processes := map[string]*os.Process{}
	for _, node := range state.Nodes {
		if node.PID != 0 {
			processes[node.Name], _ = os.FindProcess(node.PID) // It never fails on Unix.
		}
	}
	return &starver{share: share, random: rand.New(rand.NewPCG(seed, 0)), signal: func(name string, signal syscall.Signal) {
		_ = processes[name].Signal(signal) // A node that has exited shows in the result.
	}}
}

// excludeNode precedes the other fault, so that no later signal resumes a paused node.
func (s *starver) excludeNode(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failedName = name
}

func (s *starver) sendSignal(name string, signal syscall.Signal) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if name != s.failedName {
		s.signal(name, signal)
	}
}

// starveNodes returns after ctx has ended and every node that it stopped runs again.
func (s *starver) starveNodes(ctx context.Context, state devcluster.State) {
	for ctx.Err() == nil {
		periodContext, cancel := context.WithTimeout(ctx, selectionPeriod)
		var group sync.WaitGroup
		for _, name := range s.selectNodes(state) {
			random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
			group.Go(func() { s.starveNode(periodContext, name, random) })
		}
		<-periodContext.Done()
		group.Wait()
		cancel()
	}
}

func (s *starver) selectNodes(state devcluster.State) (names []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, region := range state.Regions {
		nodes := slices.DeleteFunc(slices.Clone(state.Nodes), func(node devcluster.NodeState) bool {
			return node.Region != region || node.PID == 0 || node.Name == s.failedName
		})
		for _, index := range s.random.Perm(len(nodes))[:int(math.Round(s.share*float64(len(nodes))))] {
			names = append(names, nodes[index].Name)
		}
	}
	return names
}

// starveNode lets a node run for 1 to 3 ms at a time. It stops it for 5 to 40 ms in between, and one time in ten for 40 to 200 ms.
func (s *starver) starveNode(ctx context.Context, name string, random *rand.Rand) {
	sleepBetween := func(minMilliseconds, maxMilliseconds float64) {
		wait.Sleep(ctx, time.Duration((minMilliseconds+random.Float64()*(maxMilliseconds-minMilliseconds))*float64(time.Millisecond)))
	}
	for ctx.Err() == nil {
		s.sendSignal(name, syscall.SIGSTOP)
		if random.IntN(10) == 0 {
			sleepBetween(40, 200)
		} else {
			sleepBetween(5, 40)
		}
		s.sendSignal(name, syscall.SIGCONT)
		sleepBetween(1, 3)
	}
}
