package gateway

import (
	"net/http"
	"sync"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/routing"
)

// routeTableCache holds the encoded routing.Table of one map, because anyone may request it.
type routeTableCache struct {
	mutex      sync.Mutex
	clusterMap *clustermap.Map
	encoded    response
}

func (server *Server) handleRouteTable(*http.Request) (response, error) {
	cached := &server.routeTable
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	if current := server.options.GetMap(); current != cached.clusterMap {
		encoded, err := newJSONResponse(http.StatusOK, routing.BuildTable(current))
		if err != nil {
			return response{}, err
		}
		cached.clusterMap, cached.encoded = current, encoded
	}
	return cached.encoded, nil
}
