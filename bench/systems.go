//go:build linux

package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

// nginxConfiguration is tuned for static files; its arguments are the worker count, tcp_nopush, the
// certificate, its key and the listener.
const nginxConfiguration = `daemon off;
worker_processes %d;
worker_rlimit_nofile 16384;
pid nginx.pid;
events { worker_connections 10000; }
http {
  access_log off;
  sendfile on;
  tcp_nopush %s;
  keepalive_requests 1000000000;
  open_file_cache max=5000 inactive=1h;
  open_file_cache_valid 1h;
  default_type video/mp4;
  client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
  ssl_certificate "%s";
  ssl_certificate_key "%s";
  ssl_protocols TLSv1.3;
  ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
  server { listen %s reuseport backlog=4096; root videos; }
}
`

const minioPolicy = `{"Version": "2012-10-17", "Statement": [
  {"Effect": "Allow", "Principal": "*", "Action": ["s3:GetObject", "s3:PutObject"], "Resource": "arn:aws:s3:::videos/*"}]}`

const seaweedLostShardCount = 4 // all that its 10+4 code tolerates

// writeVideoFiles stores the library as one file per video in the subdirectory "videos".
func (p *peer) writeVideoFiles(portOffset int) error {
	p.setTarget(portOffset, pathProtocol{prefix: "/"})
	directory := filepath.Join(p.directory, "videos")
	if err := os.Mkdir(directory, 0o755); err != nil {
		return err
	}
	content := loadgen.NewContent(p.library.Seed, p.library.Size)
	for _, video := range p.library.Videos {
		data := make([]byte, content.GetSizeBytes(video.Index))
		content.Fill(data, video.Index, 0)
		if err := os.WriteFile(string(p.target.Protocol.AppendReadPath([]byte(directory), &video)), data, 0o644); err != nil {
			return err
		}
	}
	return nil
}

func (p *peer) startSendfile(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if err := p.writeVideoFiles(portSendfile); err != nil {
		return err
	}
	if err := p.startProcess([]int{portSendfile}, nil, executable, "sendfile", p.getAddress(portSendfile), "videos"); err != nil {
		return err
	}
	return p.waitUntilReadable(ctx)
}

func (p *peer) startNginx(ctx context.Context) error {
	if err := p.writeVideoFiles(portNginx); err != nil {
		return err
	}
	// tcp_nopush joins a small body to its header, and halves the bytes per CPU-second of a large one.
	noPush := "on"
	if p.library.Size == loadgen.SizeReal {
		noPush = "off"
	}
	listener := p.getAddress(portNginx)
	if p.usesTLS {
		listener += " ssl"
	}
	certificatePath, keyPath := p.getCertificatePaths()
	configuration := fmt.Appendf(nil, nginxConfiguration, len(p.serverCores), noPush, certificatePath, keyPath, listener)
	if err := os.WriteFile(filepath.Join(p.directory, "nginx.conf"), configuration, 0o644); err != nil {
		return err
	}
	if err := p.startProcess([]int{portNginx}, nil, "nginx", "-p", p.directory, "-c", "nginx.conf", "-e", "stderr"); err != nil {
		return err
	}
	return p.waitUntilReadable(ctx)
}

// startMinIO allows anonymous requests, which spares MinIO the cost of checking signatures.
func (p *peer) startMinIO(ctx context.Context) error {
	p.setTarget(portMinIO, pathProtocol{prefix: "/videos/"})
	password := rand.Text()
	environment := []string{"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off", "MINIO_ROOT_USER=benchmark", "MINIO_ROOT_PASSWORD=" + password}
	arguments := []string{"minio", "server", "--quiet", "--address", p.getAddress(portMinIO)}
	if p.usesTLS {
		arguments = append(arguments, "--certs-dir", p.getCertificateDirectory())
	}
	if err := p.startProcess([]int{portMinIO}, environment, append(arguments, filepath.Join(p.directory, "data"))...); err != nil {
		return err
	}
	if err := waitUntilOK(ctx, p.getURL(portMinIO)+"/minio/health/cluster"); err != nil {
		return err
	}
	certificatePath, _ := p.getCertificatePaths()
	for _, request := range []struct{ path, body string }{{"/videos", ""}, {"/videos?policy=", minioPolicy}} {
		if err := runProgram(exec.CommandContext(ctx, "curl", "--silent", "--show-error", "--fail-with-body", "--noproxy", "*",
			"--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "benchmark:"+password, "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
			"--cacert", certificatePath, "--request", "PUT", "--data", request.body, p.getURL(portMinIO)+request.path)); err != nil {
			return err
		}
	}
	return p.uploadLibrary(ctx)
}

// startSeaweedFS addresses the volume server directly, which spares SeaweedFS its master and its filer.
// The library of the cold workload is erasure coded, with all shards on that server.
func (p *peer) startSeaweedFS(ctx context.Context) error {
	p.setTarget(portSeaweedVolume, pathProtocol{prefix: "/1,", suffix: "00000001"}) // volume 1, cookie 1
	if p.usesTLS {
		certificatePath, keyPath := p.getCertificatePaths()
		configuration := fmt.Appendf(nil, "[https.volume]\ncert = %q\nkey = %q\n", certificatePath, keyPath)
		if err := os.WriteFile(filepath.Join(p.directory, "security.toml"), configuration, 0o644); err != nil {
			return err
		}
	}
	err := p.startProcess([]int{portSeaweedMaster, portSeaweedMasterRPC}, nil, "weed", "master", "-mdir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-peers=none", "-telemetry=false",
		"-port="+p.getPort(portSeaweedMaster), "-port.grpc="+p.getPort(portSeaweedMasterRPC))
	if err != nil {
		return err
	}
	if err := p.startSeaweedVolumeServer(); err != nil {
		return err
	}
	if err := waitUntilOK(ctx, p.getURL(portSeaweedMaster)+"/vol/grow?count=1"); err != nil {
		return err
	}
	if err := p.uploadLibrary(ctx); err != nil {
		return err
	}
	p.setTarget(portSeaweedVolume, pathProtocol{prefix: "/1,", suffix: "00000001", uploadQuery: "?fsync=true"}) // for measured uploads
	if p.pattern == loadgen.PatternCold {
		return p.encodeSeaweedVolume(ctx)
	}
	return nil
}

func (p *peer) getSeaweedMasterAddress() string {
	return p.getAddress(portSeaweedMaster) + "." + p.getPort(portSeaweedMasterRPC)
}

func (p *peer) startSeaweedVolumeServer() error {
	rpcPort := portSeaweedVolumeRPC
	if p.pattern == loadgen.PatternCold {
		rpcPort = portSeaweedDecodingRPC
	}
	return p.startProcess([]int{portSeaweedVolume, rpcPort}, nil, "weed", "volume", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-preStopSeconds=0",
		"-master="+p.getSeaweedMasterAddress(), "-port="+p.getPort(portSeaweedVolume), "-port.grpc="+p.getPort(rpcPort))
}

func (p *peer) encodeSeaweedVolume(ctx context.Context) error {
	shell := exec.CommandContext(ctx, "weed", "shell", "-master="+p.getSeaweedMasterAddress())
	shell.Dir, shell.Stdin = p.directory, strings.NewReader("lock; ec.encode -volumeId 1 -force; unlock\n")
	shell.Env = []string{"HOME=" + p.directory}
	if err := runProgram(shell); err != nil {
		return err
	}
	if p.systemName != systemSeaweedFSDegraded {
		return p.waitUntilReadable(ctx)
	}
	p.stopLastProcess()
	for shardIndex := range seaweedLostShardCount {
		if err := os.Remove(filepath.Join(p.directory, fmt.Sprintf("1.ec%02d", shardIndex))); err != nil {
			return err
		}
	}
	if err := p.startSeaweedVolumeServer(); err != nil {
		return err
	}
	return p.waitUntilReadable(ctx)
}
