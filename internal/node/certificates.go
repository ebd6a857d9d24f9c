package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

const certificateRenewalInterval = 10 * time.Second

// listenerCertificates are the TLS configurations of the HTTP listeners, which are nil for plain HTTP.
type listenerCertificates struct {
	publicTLS, adminTLS *tls.Config
	publicCertificate   *secrets.PublicCertificate // nil without http.public_certificate_file
}

func (process *process) loadListenerCertificates() (loaded listenerCertificates, err error) {
	credentials, public, admin := process.credentials, process.configuration.HTTP, process.configuration.Admin
	var adminErr error
	loaded.adminTLS, adminErr = credentials.LoadListenerTLSConfig(secrets.UseAdmin, admin.TLSCertificateFile, admin.TLSKeyFile)
	loaded.publicTLS, err = credentials.LoadListenerTLSConfig(secrets.UseHTTP, public.TLSCertificateFile, public.TLSKeyFile)
	switch {
	case err != nil || public.PublicCertificateFile == "":
	case loaded.publicTLS == nil:
		err = errors.New("http.public_certificate_file needs http.tls_certificate_file, for the clients that ask for another name")
	default:
		loaded.publicCertificate, err = credentials.AddPublicCertificate(loaded.publicTLS, public.PublicCertificateFile, public.PublicKeyFile)
	}
	return loaded, errors.Join(err, adminErr)
}

// renewPublicCertificate follows the files of certificate until ctx ends. It logs each distinct error once.
func (process *process) renewPublicCertificate(ctx context.Context, certificate *secrets.PublicCertificate) {
	var previousErr error
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, certificateRenewalInterval) {
		view := process.dataPath.Load().Network.GetView()
		isRenewed := false
		publicURL, err := url.Parse(view.Nodes[view.Self].URL)
		if err == nil {
			isRenewed, err = certificate.Renew(publicURL.Hostname())
		}
		if isRenewed {
			process.logger.Info("loaded the renewed public certificate")
		}
		if err != nil && err.Error() != fmt.Sprint(previousErr) {
			process.logger.Error("the files of the public certificate are unusable", "error", err)
		}
		previousErr = err
	}
}
