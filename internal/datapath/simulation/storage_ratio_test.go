package simulation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// Stripes of width 3 take 3.0 bytes per byte. The reads warrant replicas that take about 3.8 more.
func TestReplicasTakeWhatTheStorageRatioLeaves(t *testing.T) {
	const videoCount, readCount, readsPerSample = 150, 8000, 100
	for _, maxRatio := range []float64{3.8, 4.6} {
		t.Run(fmt.Sprint(maxRatio), func(t *testing.T) {
			t.Parallel()
			settings := getScenarioSettings()
			settings.machinesPerRegion, settings.groupCount = 3, 36
			settings.halfLife, settings.maxStorageRatio = 4*time.Second, maxRatio
			runSimulation(t, settings, func(cluster *cluster) {
				videos, gateways := make([]*video, videoCount), cluster.listNodes()
				for index := range videos {
					var err error
					videos[index], err = cluster.uploadVideo(gateways[0], uint64(index), smallVideoBytes)
					cluster.requireSuccess(err)
				}
				random := rand.New(rand.NewPCG(*seedFlag, 0))
				popularity := rand.NewZipf(random, 1.01, 10, videoCount-1)
				var ratioSum, sampleCount float64
				for index := range readCount {
					cluster.requireSuccess(cluster.readVideo(chooseElement(random, gateways), videos[popularity.Uint64()]))
					time.Sleep(8 * time.Millisecond)
					if index >= readCount/2 && index%readsPerSample == 0 {
						ratioSum += cluster.collectStatus(gateways[0]).StorageRatio
						sampleCount++
					}
				}
				if meanRatio := ratioSum / sampleCount; math.Abs(meanRatio-maxRatio) > 0.2*(maxRatio-3) {
					cluster.fail(nil, "meanRatio=%.3f maxStorageRatio=%g", meanRatio, maxRatio)
				}
			})
		})
	}
}
