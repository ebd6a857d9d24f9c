package summary

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/coralreel/coralreel/internal/core/routing"
)

func (service *Service) registerMetrics() {
	factory, region := promauto.With(service.Registerer), service.Network.GetView().Region
	service.callCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "coralreel_summary_calls_total", Help: "Calls that this node has made to collect and deliver summaries.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "coralreel_summary_age_seconds", Help: "Time since this node last received a summary of its region, or -1 if it has none.",
	}, func() float64 {
		if summary := service.summaries[region].Load(); summary != nil {
			return time.Since(summary.receivedAt).Seconds()
		}
		return -1
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "coralreel_summary_popular_videos", Help: "Videos whose play URLs lead to several nodes of this node's region.",
	}, func() float64 { return float64(len(service.getSummary(region).Videos)) })
	for condition := routing.Slow; condition <= routing.Unreachable; condition++ {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "coralreel_summary_avoided", Help: "1 if the summary of its region makes play URLs avoid this node, by condition.",
			ConstLabels: prometheus.Labels{"condition": condition.String()},
		}, func() float64 {
			if findCondition(new(service.getSummary(region)), service.GetOwnNode()) == condition {
				return 1
			}
			return 0
		})
	}
}
