// Command s3 measures any S3 endpoint in a closed loop, and checks every answer. docs/s3.md has its results.
//
// The key, size and content of an object depend only on its index and -size, so workloads can run in
// separate calls: get, list and delete expect what put or multipart has stored.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const requestTimeout = 2 * time.Minute

type benchmark struct {
	endpoint        string
	bucket          string
	keys            aws.Credentials
	readKey         string
	keySuffix       string
	connectionCount int
	duration        time.Duration
	processIDs      string
	library         library
	http            *http.Client
	client          *s3.Client
}

var workloads = map[string]func(*benchmark, context.Context, *measurement) error{
	"create":        (*benchmark).createBucket,
	"put":           (*benchmark).putObjects,
	"multipart":     (*benchmark).uploadInParts,
	"get":           (*benchmark).getPresigned,
	"get-header":    (*benchmark).getWithSignedHeader,
	"get-read":      (*benchmark).getWithReadPath,
	"list":          (*benchmark).listObjects,
	"list-prefixes": (*benchmark).listPrefixes,
	"list-sample":   (*benchmark).listSample,
	"delete":        (*benchmark).deleteObjects,
}

func main() {
	b := &benchmark{
		keys: aws.Credentials{AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY")},
	}
	flag.StringVar(&b.endpoint, "endpoint", "", "`URL` of the server (required)")
	flag.StringVar(&b.bucket, "bucket", "benchmark", "`NAME` of a bucket that has no other objects")
	flag.StringVar(&b.readKey, "read-key", "", "for get-read, the `KEY` that coralreel-s3 bucket read-key prints")
	flag.StringVar(&b.keySuffix, "key-suffix", "", "for writes among the objects of an earlier run, `TEXT` after each key")
	flag.StringVar(&b.processIDs, "pids", "", "`LIST` of the processes whose CPU time counts, with their descendants'")
	flag.IntVar(&b.connectionCount, "connections", 32, "concurrent requests")
	flag.DurationVar(&b.duration, "duration", 10*time.Second, "of each get workload, after a warm-up of half as long")
	objectCount := flag.Int("objects", 10_000, "number of objects")
	size := flag.String("size", "small", "small (2 to 60 KB, mean 8.3), real (the same in MB), or a size such as 1GiB")
	database := flag.String("copy-rows", "", "instead of a workload, copy the rows in this `DATABASE` of coralreel-s3 to the remaining keys")
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "Usage: AWS_ACCESS_KEY_ID=... AWS_SECRET_ACCESS_KEY=... s3 -endpoint URL [FLAGS] WORKLOAD...\n"+
			"Workloads: create, put, multipart, get (presigned), get-header, get-read (follows redirects), "+
			"list, list-prefixes, list-sample, delete")
		flag.PrintDefaults()
	}
	flag.Parse()
	var err error
	b.library, err = newLibrary(*objectCount, *size)
	if err == nil && *database != "" {
		err = b.library.copyRows(context.Background(), *database)
	} else if err == nil {
		err = b.runWorkloads(context.Background(), flag.Args())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func (b *benchmark) runWorkloads(ctx context.Context, names []string) error {
	if b.endpoint == "" || !b.keys.HasKeys() || len(names) == 0 || b.connectionCount < 1 {
		return errors.New("expected -endpoint, both keys, a workload, and positive -connections: see -help")
	}
	for _, name := range names {
		if workloads[name] == nil {
			return fmt.Errorf("workload=%q is unknown: see -help", name)
		}
	}
	b.endpoint = strings.TrimSuffix(b.endpoint, "/")
	b.http = &http.Client{
		Timeout:   requestTimeout,
		Transport: &http.Transport{MaxIdleConnsPerHost: b.connectionCount, DisableCompression: true},
	}
	// This client loads no shared configuration, so it contacts no metadata service.
	b.client = s3.New(s3.Options{
		BaseEndpoint:     &b.endpoint,
		UsePathStyle:     true,
		Region:           region,
		Credentials:      credentials.StaticCredentialsProvider{Value: b.keys},
		HTTPClient:       b.http,
		RetryMaxAttempts: 1,
	})
	for _, name := range names {
		if strings.HasPrefix(name, "get") {
			warmUp := *b
			warmUp.duration /= 2
			if err := workloads[name](&warmUp, ctx, &measurement{}); err != nil {
				return fmt.Errorf("warm-up of workload=%s: %w", name, err)
			}
		}
		report, err := measureWorkload(b.processIDs, func(m *measurement) error { return workloads[name](b, ctx, m) })
		if err != nil {
			return fmt.Errorf("workload=%s: %w", name, err)
		}
		fmt.Println(name, report)
	}
	return nil
}
