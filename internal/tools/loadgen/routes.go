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
		var urls []string
		for _, e := range region.endpoints {
			urls = append(urls, e.url)
		}
		region.router = routing.NewRouter(table, urls)
	}
	return nil
}
