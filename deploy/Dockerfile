# From the root of the checkout: docker build -f deploy/Dockerfile -t coralreel .
# docs/deployment.md shows how to use the image, and how it was tested.
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags='-s -w' -o /programs/ ./cmd/... && mkdir /data

FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /programs/ /usr/bin/
COPY --from=build --chown=65532:65532 /data /var/lib/coralreel
# Node: public, admin, RPC. Controller: RPC, etcd, metrics. S3 gateway (--entrypoint coralreel-s3): S3, metrics.
EXPOSE 7000 7001 7002 7003 7004 7005 7480 7481
ENTRYPOINT ["/usr/bin/coralreel"]
