package httputil

// DirectQuery is the query parameter that keeps a node from redirecting a read.
const DirectQuery = "direct=1"
