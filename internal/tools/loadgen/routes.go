package loadgen

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/coralreel/coralreel/internal/core/routing"
)

// loadRoutes gives each region the routes of the first node that answers. They stay fixed for the run.
func (r *run) loadRoutes(ctx context.Context) (err error) {
	var body []byte
	for _, node := range r.Target.Nodes {
		if body, err = r.admin.sendRequest(ctx, http.MethodGet, node.URL, routing.Path, scrapeTimeout); !isConnectionError(err) {
			break
		}
	}
	var table routing.Table
	if err == nil {
		err = json.Unmarshal(body, &table)
	}
	if err != nil {
		return fmt.Errorf("load routes: %w", err)
	}
	for _, region := range r.client.regions {
		region.router = routing.NewRouter(table, r.Target.listEntryURLs(region.name))
	}
	return nil
}

// selectFirstEndpoint follows the route of a read, if its region has routes.
func (o *operation) selectFirstEndpoint() *endpoint {
	if !o.isUpload && !o.isViral {
		for _, index := range o.region.router.FindEndpoints(o.video.ID) {
			routed := o.region.endpoints[index]
			if !routed.isEjected.Load() {
				return routed
			}
			o.client.startProbe(routed, ejectedProbeInterval)
		}
	}
	return o.client.selectEndpoint(o.region, nil)
}
