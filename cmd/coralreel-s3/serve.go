package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/platform/fsutil"
	"github.com/coralreel/coralreel/internal/platform/logging"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/s3/extents"
	"github.com/coralreel/coralreel/internal/s3/index"
	"github.com/coralreel/coralreel/internal/s3/protocol"
	"github.com/coralreel/coralreel/internal/s3/settings"
)

const metricsTimeout = 10 * time.Second

func newServeCommand(flags *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "serve",
		Short: "Run a gateway",
		Long: `Run a gateway until SIGINT or SIGTERM. It then fails its health check for drain_period,
and gives its requests shutdown_timeout to end. SIGHUP reloads its TLS certificate, ca_file,
gateway.tokens, read-url.keys and root.secret.`,
		Example: "  coralreel-s3 serve --config s3.toml",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runGateway(command, flags) },
	}
}

// gatewayProcess is the state of `coralreel-s3 serve`.
type gatewayProcess struct {
	settings    *settings.Settings
	logger      *slog.Logger
	registry    *prometheus.Registry
	storeClient *client.Client
	hangups     chan os.Signal
	certificate atomic.Pointer[tls.Certificate]
	readURLKey  atomic.Pointer[string]
}

func runGateway(command *cobra.Command, flags *globalFlags) error {
	loaded, err := flags.loadSettings()
	if err != nil {
		return err
	}
	options, err := flags.buildIndexOptions(command, loaded)
	if err != nil {
		return err
	}
	logOutput := &fsutil.LogWriter{Output: command.ErrOrStderr()}
	defer logOutput.Flush()
	options.Logger = logging.NewLogger(logOutput, slog.LevelInfo)
	p := &gatewayProcess{
		settings:    loaded,
		logger:      options.Logger,
		registry:    prometheus.NewRegistry(),
		storeClient: options.Store.(index.ClientStore).Client,
		hangups:     make(chan os.Signal, 1),
	}
	signal.Notify(p.hangups, syscall.SIGHUP)
	defer signal.Stop(p.hangups)
	if err := p.loadReloadableFiles(); err != nil {
		return err
	}
	p.registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	if err := options.Store.(index.ClientStore).CheckUploadLimit(command.Context(), int64(loaded.ExtentBytes)); err != nil {
		return err
	}
	options.IsGateway = true
	options.Standby = loaded.StandbyDatabase
	options.Registerer = p.registry
	names, err := index.Open(command.Context(), options)
	if err != nil {
		return err
	}
	server, err := p.newServer(names)
	if err == nil {
		err = p.serveListeners(command.Context(), server)
	}
	return errors.Join(err, names.Close())
}

// loadReloadableFiles changes nothing after an error.
func (p *gatewayProcess) loadReloadableFiles() error {
	// Without this file the gateway sends no redirects.
	readURLKey, err := p.settings.ReadSecret(secrets.ReadURLKeysFile)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if p.settings.TLSCertificateFile != "" {
		certificate, err := secrets.ReadKeyPair(p.settings.TLSCertificateFile, p.settings.TLSKeyFile)
		if err != nil {
			return err
		}
		p.certificate.Store(&certificate)
	}
	p.readURLKey.Store(&readURLKey)
	return nil
}

// reloadSecrets changes nothing unless it can read every file.
func (p *gatewayProcess) reloadSecrets(server *protocol.Server) error {
	token, tokenErr := p.settings.ReadSecret(secrets.GatewayTokensFile)
	rootSecret, rootErr := p.settings.ReadSecret(settings.RootSecretFile)
	rootCAs, caErr := p.settings.ReadRootCAs()
	if err := errors.Join(tokenErr, rootErr, caErr); err != nil {
		return err
	}
	if err := p.loadReloadableFiles(); err != nil {
		return err
	}
	return errors.Join(p.storeClient.SetToken(token), p.storeClient.SetRootCAs(rootCAs), server.SetRootSecret(rootSecret))
}

func (p *gatewayProcess) newServer(names *index.Index) (*protocol.Server, error) {
	rootSecret, err := p.settings.ReadSecret(settings.RootSecretFile)
	if err != nil {
		return nil, err
	}
	extentStore, err := extents.NewStore(extents.Options{
		Client:      p.storeClient,
		ExtentBytes: int64(p.settings.ExtentBytes),
		SpoolBytes:  int64(p.settings.SpoolBytes),
		CacheBytes:  int64(p.settings.VideoCacheBytes),
		Logger:      p.logger,
		Registerer:  p.registry,

		IsCollectionPaused: names.IsCollectionPaused,
	})
	if err != nil {
		return nil, err
	}
	options := protocol.Options{
		Index:          names,
		Extents:        extentStore,
		RootAccessKey:  p.settings.RootAccessKey,
		RootSecret:     rootSecret,
		MinPartBytes:   int64(p.settings.MinPartBytes),
		MaxConnections: p.settings.MaxConnections,
		Domain:         p.settings.Domain,
		TrustedProxies: p.settings.ListTrustedProxies(),
		GetReadURLKey:  func() string { return *p.readURLKey.Load() },
		Logger:         p.logger,
		Registerer:     p.registry,
	}
	if p.certificate.Load() != nil {
		options.TLSConfig = &tls.Config{
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return p.certificate.Load(), nil },
		}
	}
	return protocol.NewServer(options)
}

// serveListeners runs until ctx ends or a listener fails. /metrics answers only once the S3 listener is bound.
func (p *gatewayProcess) serveListeners(ctx context.Context, server *protocol.Server) error {
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(p.registry, promhttp.HandlerOpts{}))
	metricsServer := &http.Server{
		Addr:         p.settings.MetricsListenAddress,
		Handler:      routes,
		ReadTimeout:  metricsTimeout,
		WriteTimeout: metricsTimeout,
	}
	defer metricsServer.Close()
	listener, err := net.Listen("tcp", p.settings.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen_address: %w", err)
	}
	defer listener.Close()
	p.logger.Info("gateway is serving", "address", listener.Addr())
	go func() {
		if err := server.CheckPolicies(ctx); err != nil && ctx.Err() == nil {
			p.logger.Warn("the stored policies are checked only when a request needs them", "error", err)
		}
	}()
	go p.monitorStore(ctx, server.SetStoreReachable)
	failures := make(chan error, 2)
	go func() { failures <- fmt.Errorf("listen_address: %w", server.Serve(listener)) }()
	go func() { failures <- fmt.Errorf("metrics_listen_address: %w", metricsServer.ListenAndServe()) }()
	for {
		select {
		case err := <-failures:
			return err
		case <-ctx.Done():
			server.StartDrain()
			time.Sleep(p.settings.DrainPeriod.Duration)
			if err := server.Shutdown(p.settings.ShutdownTimeout.Duration); err != nil {
				p.logger.Warn("aborted the requests still in progress", "error", err)
			}
			return nil
		case <-p.hangups:
			if err := p.reloadSecrets(server); err != nil {
				p.logger.Error("reload failed; the previous files stay in use", "error", err)
			} else {
				p.logger.Info("reloaded the certificate and the secrets")
			}
		}
	}
}
