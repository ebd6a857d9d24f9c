package simulation

import (
	"errors"
	"fmt"
	"sync"

	"github.com/coralreel/coralreel/internal/datapath/deletion"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// isCached reports whether a read gets the first chunk from the gateway's cache at once, which a stale chunk rules out.
func (cluster *cluster) isCached(gateway *node, subject *video) bool {
	chunk, isCached := cluster.getProcess(gateway).dataPath.GetCachedChunk(subject.id, 0)
	chunk.Release()
	return isCached
}

// hasChunkInMemory is isCached for a chunk that may be stale.
func (cluster *cluster) hasChunkInMemory(gateway *node, subject *video) bool {
	return cluster.getProcess(gateway).dataPath.Cache.Contains(subject.id, 0)
}

func (cluster *cluster) cacheFirstChunk(gateway *node, subject *video) {
	dataPath := cluster.getProcess(gateway).dataPath
	dataPath.Cache.Add(subject.id, 0, subject.content[:subject.id.GetChunkBytes(0)], dataPath.Freshness.GetGeneration())
}

// readFirstChunk reads as the gateway's HTTP handler does. Unlike readVideo it leaves the verdict to its caller.
func (cluster *cluster) readFirstChunk(gateway *node, subject *video) error {
	if cluster.isCached(gateway, subject) {
		return nil
	}
	running := cluster.getProcess(gateway)
	stream := running.dataPath.OpenStream(subject.id, 0, false)
	defer stream.Close()
	chunk, err := stream.ReadChunk(running.ctx, 0)
	chunk.Release()
	return err
}

// checkConcurrently starts check for every element at the same instant, so that one deadline applies to all.
func checkConcurrently[Element any](elements []Element, check func(Element) error) error {
	errs := make([]error, len(elements))
	var checks sync.WaitGroup
	for index, element := range elements {
		checks.Go(func() { errs[index] = check(element) })
	}
	checks.Wait()
	return errors.Join(errs...)
}

// checkNoGatewayServes returns an error if a read that starts now at one of gateways gets bytes of subject.
func (cluster *cluster) checkNoGatewayServes(subject *video, gateways ...*node) error {
	return checkConcurrently(gateways, func(gateway *node) error {
		if cluster.readFirstChunk(gateway, subject) == nil {
			return fmt.Errorf("gateway=%s served the deleted video", gateway.name)
		}
		return nil
	})
}

// requireNoNodeServes applies checkNoGatewayServes to every running node.
func (cluster *cluster) requireNoNodeServes(subject *video) {
	if err := cluster.checkNoGatewayServes(subject, cluster.listRunningNodes()...); err != nil {
		cluster.fail(subject, "%v", err)
	}
}

// requireLookupBeforeRead requires gateways to refuse a video that is not deleted while their lookups fail, and to
// serve it once those succeed. It replaces the interceptor.
func (cluster *cluster) requireLookupBeforeRead(subject *video, gateways ...*node) {
	cluster.failSteps(func(current step) bool { return isRequest(current, wire.ReadTombstones) })
	if err := checkConcurrently(gateways, func(gateway *node) error {
		if err := cluster.readFirstChunk(gateway, subject); !errors.Is(err, deletion.ErrNoEvidence) {
			return errors.Join(fmt.Errorf("gateway=%s did not wait for a lookup", gateway.name), err)
		}
		return nil
	}); err != nil {
		cluster.fail(subject, "%v", err)
	}
	cluster.setInterceptor(nil)
	cluster.requireSuccess(checkConcurrently(gateways, func(gateway *node) error { return cluster.readVideo(gateway, subject) }))
}
